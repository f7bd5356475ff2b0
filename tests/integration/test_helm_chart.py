"""The Helm chart: its linter, and its rendered pods as processes."""

import subprocess
import sys

import yaml

from rookfl.cluster.directory import ClusterDirectory
from rookfl.cluster.inventory import Inventory, write_deployment
from rookfl.system.serialization.config_files import read_config
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.integration.chart_pods import CHART_ARGUMENTS
from tests.programs import require_program


def test_chart_passes_the_linter():
    result = subprocess.run(["helm", "lint", "--strict", *CHART_ARGUMENTS], capture_output=True)
    assert result.returncode == 0, result.stdout


def test_one_aggregator_is_refused():
    command = ["helm", "template", *CHART_ARGUMENTS, "--set=aggregator.urls={https://a.test}"]
    assert b"at least 2 URLs" in subprocess.run(command, capture_output=True).stderr


def test_rendered_pods_train_while_a_pod_changes_its_address(tmp_path, pytestconfig):
    require_program("ip")
    command = [sys.executable, "-m", "tests.integration.chart_pods", tmp_path]
    assert subprocess.run(command, cwd=pytestconfig.rootpath).returncode == 0


def render_coordinator_pod(*options):
    output = subprocess.check_output(["helm", "template", "fl", *CHART_ARGUMENTS, *options])
    items = {(item["kind"], item["metadata"]["name"]): item for item in yaml.safe_load_all(output)}
    return items["StatefulSet", "fl-coordinator"]["spec"]["template"]


def test_changed_values_reach_the_running_pods():
    [container] = render_coordinator_pod("--set=minQuorum=3000")["spec"]["containers"]
    assert "--min-quorum=3000" in container["args"]
    assert render_coordinator_pod() == render_coordinator_pod()
    assert render_coordinator_pod("--set=bindAddress=::") != render_coordinator_pod()


def test_pods_get_the_tokens_of_the_inventorys_key_holders(tmp_path):
    holders = {
        f"k{index}": {"holderIndex": index, "host": f"k{index}.test", "publicKeys": [key * 64]}
        for index, key in enumerate("abcd")
    }
    values = {"keyHolders": holders, "enrollmentKeys": ["e" * 64], "requireSecureAggregation": True}
    (tmp_path / "values.yaml").write_text(yaml.safe_dump(values))
    option = f"--values={tmp_path / 'values.yaml'}"
    command = ["helm", "template", "fl", *CHART_ARGUMENTS, option]
    output = subprocess.check_output([*command, "--show-only=templates/inventory.yaml"])
    (tmp_path / "inventory.toml").write_text(yaml.safe_load(output)["data"]["inventory.toml"])
    write_deployment(read_config(tmp_path / "inventory.toml", Inventory), tmp_path / "files")
    config = ClusterDirectory(tmp_path / "files").read_node_config("fl-coordinator-0")
    assert config.require_secure_aggregation
    items = render_coordinator_pod(option)["spec"]["volumes"][1]["projected"]["sources"][0]
    paths = {tmp_path / "files" / item["path"] for item in items["secret"]["items"]}
    assert len({holder.token_file for holder in config.key_holders} & paths) == 4


@mark_known_bug("pods-read-other-tls-keys")
def test_pod_mounts_only_its_own_tls_key():
    pod = render_coordinator_pod()["spec"]
    [mount] = [m for m in pod["containers"][0]["volumeMounts"] if m["name"] == "node-files"]
    sources = pod["volumes"][1]["projected"]["sources"]
    keys = [item["key"] for source in sources for item in source["secret"]["items"]]
    with expect_bug():
        assert keys.count("node.key") == 1 or "subPathExpr" in mount
