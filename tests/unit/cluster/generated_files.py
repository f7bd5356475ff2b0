"""Generates, reads and edits the files of a deployment."""

import tomllib

import tomli_w

from rookfl.cluster.directory import ClusterDirectory
from rookfl.cluster.inventory import Inventory, write_deployment
from rookfl.core.config import merge_tables
from rookfl.system.serialization.config_files import read_config

INVENTORY = {
    "coordinators": {f"c{index}": {"host": f"192.0.2.{index}"} for index in (1, 2, 3)},
    "aggregators": {
        "a1": {"host": "2001:db8::1"},
        "a2": {
            "host": "192.0.2.12",
            "settings": {"listener": {"host": "0.0.0.0", "port": 443, "url": "https://a.example"}},
        },
    },
}


def generate_files(directory, changes=None):
    path = directory / "inventory.toml"
    path.write_text(tomli_w.dumps(merge_tables(INVENTORY, changes or {})))
    write_deployment(read_config(path, Inventory), directory / "production")
    return ClusterDirectory(directory / "production")


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def edit_node_file(cluster, name, dotted_key, value):
    path = cluster.directory / name / "node.toml"
    root = table = tomllib.loads(path.read_text())
    *table_names, key = dotted_key.split(".")
    for table_name in table_names:
        table = table[table_name]
    table[key] = value
    path.write_text(tomli_w.dumps(root))
    return path
