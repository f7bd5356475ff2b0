"""Runs the pods of the rendered Helm chart as processes, each in a network namespace.

A private /etc/hosts takes the role of the cluster's DNS, and directories that of the volumes.
"""

import asyncio
import os
import re
import subprocess
import sys
from pathlib import Path

import yaml

from rookfl.client import HttpTransport
from rookfl.cluster.local import LocalCluster
from testkit.deployment import DEVICE_COUNT, Training, run_rookfl
from testkit.jobs import Job, create_config, send_request
from testkit.network import Network, enter_private_namespaces
from testkit.waiting import wait_until

CHART_ARGUMENTS = [
    Path(__file__).parents[3] / "deploy/helm/rookfl",
    "--namespace=training",
    "--set=image=rookfl,minQuorum=1",
    "--set=aggregator.urls={https://fl-aggregator-0.test:8000,https://fl-aggregator-1.test:8000}",
    "--set=selector.replicas=1,selector.url=https://fl-selector-0.test:8100",
]
# Gives a pod its data volume, which is the first argument.
MOUNT_SCRIPT = (
    'mount -t tmpfs tmpfs /var/lib && mkdir /var/lib/rookfl && mount --bind "$0" /var/lib/rookfl'
    ' && exec "$@"'
)


def render_chart():
    """Return the inventory, and the StatefulSet's `spec` of each pod by name."""
    output = subprocess.check_output(["helm", "template", "fl", *CHART_ARGUMENTS])
    resources = list(yaml.safe_load_all(output))
    [inventory] = [item["data"] for item in resources if item["kind"] == "ConfigMap"]
    return inventory["inventory.toml"], {
        f"{item['metadata']['name']}-{index}": item["spec"]
        for item in resources
        if item["kind"] == "StatefulSet"
        for index in range(item["spec"]["replicas"])
    }


def project_secrets(cluster, volume, output_directory):
    """Each Secret has the files of one node's directory, as in docs/kubernetes.md."""
    for secret in (source["secret"] for source in volume["projected"]["sources"]):
        files = {path.name: path for path in (cluster.directory / secret["name"]).rglob("*")}
        for item in secret["items"]:
            if item["key"] in files or not secret.get("optional"):
                path = output_directory / item["path"]
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(files[item["key"]].read_bytes())


def start_copy_container(container, pod_name, directory):
    """Each volume is the subdirectory of `directory` with its name."""
    paths = {mount["mountPath"]: directory / mount["name"] for mount in container["volumeMounts"]}
    for path in paths.values():
        path.mkdir(parents=True, exist_ok=True)
    command = [
        re.sub(r"/etc/[\w-]+", lambda match: os.fspath(paths[match[0]]), argument)
        for argument in container["command"]
    ]
    return subprocess.Popen(command, env=os.environ | {"POD_NAME": pod_name})


class Pods:
    def __init__(self, directory, cluster, specs):
        self._directory, self._cluster, self._specs = directory, cluster, specs
        self._network = Network([*specs, "spare"])
        self._host_entries = {"localhost": "127.0.0.1 localhost"}
        self.processes, self.probe_urls = {}, {}
        (directory / "hosts").touch()
        subprocess.run(["mount", "--bind", directory / "hosts", "/etc/hosts"], check=True)

    def start_pod(self, name, namespace):
        host = f"{name}.{self._specs[name]['serviceName']}.training.svc.cluster.local"
        self._host_entries[name] = f"{self._network.addresses[namespace]} {host} {name}.test"
        (self._directory / "hosts").write_text("\n".join([*self._host_entries.values(), ""]))

        pod = self._specs[name]["template"]["spec"]
        [init_container], [container, _] = pod["initContainers"], pod["containers"]
        [volume] = [volume for volume in pod["volumes"] if "projected" in volume]
        mount_paths = {mount["name"]: mount["mountPath"] for mount in container["volumeMounts"]}
        assert mount_paths["data"] == "/var/lib/rookfl"
        config_directory, data_directory = (
            self._directory / name / v for v in ("node-files", "data")
        )
        project_secrets(self._cluster, volume, self._directory / name / volume["name"])
        assert start_copy_container(init_container, name, self._directory / name).wait() == 0
        data_directory.mkdir(exist_ok=True)
        command = [*self._network.get_command_prefix(namespace), "unshare", "--mount"]
        command += ["sh", "-c", MOUNT_SCRIPT, data_directory, sys.executable, "-m", "rookfl"]
        for argument in container["args"]:
            argument = argument.replace(mount_paths["node-files"], os.fspath(config_directory))
            command.append(argument.replace("$(POD_NAME)", name))
        self.processes[name] = subprocess.Popen(command)
        probe = container["readinessProbe"]["httpGet"]
        self.probe_urls[name] = f"{probe['scheme'].lower()}://{host}:{probe['port']}{probe['path']}"

    async def wait_until_ready(self, transport):
        def are_all_ready():
            assert all(process.poll() is None for process in self.processes.values())
            return all(map(self._cluster.is_node_ready, self.processes))

        await wait_until(are_all_ready)
        for url in self.probe_urls.values():
            assert (await send_request(transport, "GET", url, None)).status == 200


async def run_chart(directory, inventory, specs):
    inventory_file, cluster_directory = directory / "inventory.toml", directory / "cluster"
    inventory_file.write_text(inventory)
    await run_rookfl("deployment", "generate", inventory_file, f"--cluster={cluster_directory}")
    cluster = LocalCluster(cluster_directory)
    pods = Pods(directory, cluster, specs)
    for name in specs:
        pods.start_pod(name, namespace=name)
    async with HttpTransport(cluster.ca_file) as transport:
        await pods.wait_until_ready(transport)
        job = Job(cluster, transport)
        await job.create(create_config(DEVICE_COUNT, DEVICE_COUNT))
        async with Training(job) as training:
            pods.processes["fl-coordinator-2"].kill()
            await training.wait_for_rounds(2)
            pods.start_pod("fl-coordinator-2", namespace="spare")
            # The first transport may have the old address in its DNS cache.
            async with HttpTransport(cluster.ca_file) as new_transport:
                await pods.wait_until_ready(new_transport)
            # Every majority now includes the pod that has moved.
            pods.processes["fl-coordinator-1"].kill()
            await training.wait_for_rounds(3)
        assert await training.check_history() == 0


if __name__ == "__main__":
    enter_private_namespaces()
    asyncio.run(run_chart(Path(sys.argv[1]), *render_chart()))
