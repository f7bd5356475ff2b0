"""The manual against the code: links, configuration keys, commands and error codes."""

import re
import subprocess
from pathlib import Path

import pytest
import typer
from msgspec import inspect

from rookfl.cli.main import app
from rookfl.cluster.inventory import Inventory
from rookfl.core.config import MANAGED_KEYS, JobConfig
from rookfl.core.records.manifest import Manifest
from rookfl.node.config import AggregatorConfig, CoordinatorConfig
from rookfl.node.key_holders.config import KeyHolderConfig
from rookfl.protocol.errors import HTTP_STATUSES
from rookfl.protocol.operator import ClusterStatus, JobStatus
from rookfl.simulator.scenario import Scenario

ROOT_DIRECTORY = Path(__file__).parents[3]
DOCS_DIRECTORY = ROOT_DIRECTORY / "docs"
MANUAL_PAGES = [ROOT_DIRECTORY / "README.md", *DOCS_DIRECTORY.glob("*.md")]


def read_prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def collect_keys(info, opaque_keys=()):
    """Return the keys of the table that `info` describes, and of the tables within it."""
    match info:
        case inspect.StructType(fields=fields):
            nested = [
                collect_keys(f.type, opaque_keys) for f in fields if f.name not in opaque_keys
            ]
            return {field.name for field in fields}.union(*nested)
        case inspect.UnionType(types=types):
            return {key for member in types for key in collect_keys(member, opaque_keys)}
        case inspect.CollectionType(item_type=item) | inspect.DictType(value_type=item):
            return collect_keys(item, opaque_keys)
    return set()


def test_relative_links_and_anchors_resolve():
    patterns = ("CHANGELOG.md", "examples/*/*.md", "journal/**/*.md")
    pages = MANUAL_PAGES + [page for pattern in patterns for page in ROOT_DIRECTORY.glob(pattern)]
    broken_links = []
    for page in pages:
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page)):
            path, _, anchor = link.partition("#")
            target = page.parent / (path or page.name)
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.relative_to(ROOT_DIRECTORY)}: {link}")
    assert not broken_links, "\n".join(broken_links)


@pytest.mark.parametrize(
    ("config_type", "page_names"),
    [
        (
            JobConfig,
            ["configuration.md", "optimizers.md", "privacy.md", "queries.md", "targeting.md"],
        ),
        (AggregatorConfig, ["operations.md"]),
        (CoordinatorConfig, ["operations.md"]),
        (KeyHolderConfig, ["key-holders.md"]),
        (Inventory, ["operations.md"]),
        (Scenario, ["simulator.md"]),
    ],
)
def test_every_configuration_key_is_documented(config_type, page_names):
    prose = "".join(read_prose(DOCS_DIRECTORY / name) for name in page_names)
    documented_keys = set(re.findall(r"\w+", " ".join(re.findall(r"`([^`\n]+)`", prose))))
    assert collect_keys(inspect.type_info(config_type)) - documented_keys - {*MANAGED_KEYS} == set()


@pytest.mark.parametrize("record_type", [JobStatus, ClusterStatus, Manifest])
def test_every_field_of_a_reply_or_manifest_is_documented(record_type):
    documented_keys = set(re.findall(r"`(\w+)`", read_prose(DOCS_DIRECTORY / "records.md")))
    other_pages = "config", "next_config", "pending_evaluations", "regression", "releases"
    # `gate_baselines` has the type of `releases`.
    keys = collect_keys(inspect.type_info(record_type), (*other_pages, "gate_baselines"))
    assert keys - documented_keys - {*MANAGED_KEYS} == set()


def test_documented_commands_and_options_exist():
    root_command = typer.main.get_command(app)
    # A match is a fenced block or an inline code span.
    code_spans = [
        code
        for page in MANUAL_PAGES
        for _, code in re.findall(r"(```|`)(.+?)\1", page.read_text(), re.DOTALL)
    ]
    lines = re.findall(r"(?:^|\$[ (]|&& )rookfl ([a-z][^|&#)\n]*)", "\n".join(code_spans), re.M)
    assert "job status" in lines
    for line in lines:
        command, words = root_command, line.split()
        while words and hasattr(command, "commands"):
            assert words[0] in command.commands, line
            command = command.commands[words.pop(0)]
        options = {option for parameter in command.params for option in parameter.opts}
        assert set(re.findall(r"--[a-z-]+", line)) <= options, line


def test_error_table_has_every_code_with_its_status():
    rows = re.findall(
        r"^\| (`.*`) \| ([45]\d\d) \|", read_prose(DOCS_DIRECTORY / "protocol.md"), re.M
    )
    statuses = {code: int(status) for codes, status in rows for code in re.findall(r"\w+", codes)}
    assert statuses == HTTP_STATUSES


@pytest.mark.parametrize("role", ["coordinator", "aggregator", "selector"])
def test_installation_starts_each_role_with_its_own_unit(role):
    function = re.search(r"^get_unit\(\).*", (DOCS_DIRECTORY / "operations.md").read_text(), re.M)[
        0
    ]
    unit = subprocess.check_output(["bash", "-c", f"{function}; get_unit {role[0]}1"], text=True)
    service = (
        ROOT_DIRECTORY / "deploy/systemd" / unit.replace(f"{role[0]}1\n", ".service")
    ).read_text()
    assert re.search(r"^ExecStart=\S+ (\S+)", service, re.M)[1] == role
