"""The Helm chart: its linter, and its rendered pods as processes."""

import contextlib
import subprocess
import sys
from functools import partial

import pytest
import yaml

from rookfl.cluster.directory import ClusterDirectory
from rookfl.cluster.inventory import Inventory, write_deployment
from rookfl.system.serialization.config_files import read_config
from testkit.waiting import wait_until
from tests.integration.cluster.chart_pods import CHART_ARGUMENTS, start_copy_container
from tests.programs import require_program


def test_chart_passes_the_linter():
    result = subprocess.run(["helm", "lint", "--strict", *CHART_ARGUMENTS], capture_output=True)
    assert result.returncode == 0, result.stdout


def test_one_aggregator_is_refused():
    command = ["helm", "template", *CHART_ARGUMENTS, "--set=aggregator.urls={https://a.test}"]
    assert b"at least 2 URLs" in subprocess.run(command, capture_output=True).stderr


def test_default_selectors_require_an_entry_url():
    command = [
        "helm",
        "template",
        *(item for item in CHART_ARGUMENTS if "selector" not in str(item)),
    ]
    assert b"selector.url" in subprocess.run(command, capture_output=True).stderr
    output = subprocess.check_output([*command, "--set=selector.url=https://fl.test"])
    assert output.count(b"[selectors.") == 2
    assert b"[selectors." not in subprocess.check_output([*command, "--set=selector.replicas=0"])


@pytest.mark.parametrize("name", ["a" * 41, "keyboard.eu", "1st"])
def test_release_name_that_kubernetes_would_refuse_is_refused(name):
    result = subprocess.run(["helm", "template", name, *CHART_ARGUMENTS], capture_output=True)
    assert b"at most 40 characters" in result.stderr


def test_longest_release_name_renders_dual_stack_services():
    command = ["helm", "template", "a" * 40, *CHART_ARGUMENTS, "--set=bindAddress=::"]
    items = list(yaml.safe_load_all(subprocess.check_output(command)))
    assert max(len(item["metadata"]["name"]) for item in items) == 52
    specs = [item["spec"] for item in items if item.get("spec", {}).get("type") == "LoadBalancer"]
    assert [spec["ipFamilyPolicy"] for spec in specs] == ["PreferDualStack"] * 3


def test_rendered_pods_train_while_a_pod_changes_its_address(tmp_path, pytestconfig):
    require_program("ip")
    command = [sys.executable, "-m", "tests.integration.cluster.chart_pods", tmp_path]
    assert subprocess.run(command, cwd=pytestconfig.rootpath).returncode == 0


def render_pod(*options, name="fl-coordinator"):
    output = subprocess.check_output(["helm", "template", "fl", *CHART_ARGUMENTS, *options])
    items = {(item["kind"], item["metadata"]["name"]): item for item in yaml.safe_load_all(output)}
    return items["StatefulSet", name]["spec"]["template"]


def test_changed_values_reach_the_running_pods():
    [container, _] = render_pod("--set=minQuorum=3000")["spec"]["containers"]
    assert "--min-quorum=3000" in container["args"]
    assert render_pod() == render_pod()
    assert render_pod("--set=bindAddress=::") != render_pod()


def test_pods_get_the_inventorys_key_holder_tokens_and_store(tmp_path):
    holders = {
        f"k{index}": {"holderIndex": index, "host": f"k{index}.test", "publicKeys": [key * 64]}
        for index, key in enumerate("abcd")
    }
    values = {"keyHolders": holders, "enrollmentKeys": ["e" * 64], "requireSecureAggregation": True}
    values["artifactStore"] = {"url": "s3://bucket/prefix", "secretName": "store"}
    values["downloadUrl"] = "https://cdn.test"
    (tmp_path / "values.yaml").write_text(yaml.safe_dump(values))
    option = f"--values={tmp_path / 'values.yaml'}"
    command = ["helm", "template", "fl", *CHART_ARGUMENTS, option]
    output = subprocess.check_output([*command, "--show-only=templates/inventory.yaml"])
    (tmp_path / "inventory.toml").write_text(yaml.safe_load(output)["data"]["inventory.toml"])
    write_deployment(read_config(tmp_path / "inventory.toml", Inventory), tmp_path / "files")
    config = ClusterDirectory(tmp_path / "files").read_node_config("fl-coordinator-0")
    assert config.require_secure_aggregation
    items = render_pod(option)["spec"]["volumes"][1]["projected"]["sources"][0]
    paths = {tmp_path / "files" / item["path"] for item in items["secret"]["items"]}
    assert len({holder.token_file for holder in config.key_holders} & paths) == 4

    config = ClusterDirectory(tmp_path / "files").read_node_config("fl-aggregator-0")
    assert (config.artifact_store.url, config.download_url) == (
        "s3://bucket/prefix",
        "https://cdn.test",
    )
    for name, expected in [
        ("fl-aggregator", [{"secretRef": {"name": "store"}}]),
        ("fl-coordinator", None),
    ]:
        assert render_pod(option, name=name)["spec"]["containers"][0].get("envFrom") == expected


async def test_pod_mounts_only_its_own_tls_key(tmp_path):
    pod = render_pod("--set=coordinator.tlsSecretName=public")["spec"]
    [init_container], [container, watch_container] = pod["initContainers"], pod["containers"]
    [volume] = [volume for volume in pod["volumes"] if "emptyDir" not in volume]
    assert volume["name"] not in [mount["name"] for mount in container["volumeMounts"]]
    sources, name = volume["projected"]["sources"], "fl-coordinator-1"
    paths = {item["path"] for source in sources for item in source["secret"]["items"]}
    own_paths = {path for path in paths if path.startswith((f"{name}/", "public/"))}
    assert f"{name}/secrets/node.key" in own_paths

    def project_files(version, paths):
        """As the kubelet does."""
        root = tmp_path / volume["name"]
        for path in paths:
            (root / version / path).parent.mkdir(parents=True, exist_ok=True)
            (root / version / path).write_text(version + path)
            if not (link := root / path.partition("/")[0]).is_symlink():
                link.symlink_to(f"..data/{link.name}")
        (root / "..next").symlink_to(version)
        (root / "..next").replace(root / "..data")

    def has_only_files(version, paths):
        root, expected = tmp_path / "node-files", [version + path for path in sorted(paths)]
        with contextlib.suppress(FileNotFoundError):
            contents = {path.read_text() for path in root.rglob("*") if path.is_file()}
            return sorted(contents) == expected == [(root / p).read_text() for p in sorted(paths)]

    project_files("..1", paths)
    assert start_copy_container(init_container, name, tmp_path).wait() == 0
    assert has_only_files("..1", own_paths)
    with start_copy_container(watch_container, name, tmp_path) as process:
        try:
            retired_paths = {f"{name}/secrets/peer.token.accepted"}
            for version in ("..2", "..3"):
                project_files(version, paths - retired_paths)
                await wait_until(partial(has_only_files, version, own_paths - retired_paths))
        finally:
            process.terminate()
