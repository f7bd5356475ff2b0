"""A running node's view of a node file that changes."""

import asyncio

import pytest

from rookfl.node import reload
from rookfl.system.serialization.config_files import ConfigError
from testkit.waiting import wait_until
from tests.unit.cluster.generated_files import generate_files


async def test_invalid_file_is_ignored_until_it_is_valid(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(reload, "_RELOAD_SECONDS", 0.01)
    cluster = generate_files(tmp_path)
    config, path = cluster.read_node_config("a1"), cluster.directory / "a1/node.toml"
    endpoints = config.etcd_endpoints
    path.write_text("etcd_endpoints = [")
    task = asyncio.create_task(reload.reload_addresses(config, path))
    await wait_until(lambda: "keeping the loaded addresses" in caplog.text)
    assert len(endpoints) == 3
    generate_files(tmp_path, {"coordinators": {"c4": {"host": "c4.example"}}})
    await wait_until(lambda: endpoints[3:] == ["https://c4.example:7002"])
    task.cancel()


def test_running_coordinator_does_not_adopt_its_own_new_address(tmp_path):
    config = generate_files(tmp_path).read_node_config("c1")
    moved = generate_files(tmp_path, {"coordinators": {"c1": {"host": "192.0.2.9"}}})
    with pytest.raises(ConfigError, match="needs a restart"):
        reload.copy_addresses(moved.read_node_config("c1"), config)
    assert config.coordinators["c1"] == "https://192.0.2.1:7001"
