"""Times a release through HTTP, the SDK and the CLI (journal/release-artifacts.md).

python -m experiments.release_times
"""

import hashlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from rookfl.client import BlockingOperatorClient, DeviceClient, issue_device_token
from rookfl.cluster.local import LocalCluster
from rookfl.core.config import JobConfig
from rookfl.simulator.model import create_model
from rookfl.tensors import encode_tensors
from testkit.cdn import run_cdn
from testkit.object_store import run_s3_server
from tests.programs import extend_search_path

SIZES = (2**10, 8 * 2**20, 256 * 2**20)


def time_releases(cluster, path):
    operator = BlockingOperatorClient(cluster.operator_urls, cluster.operator_token)
    device = DeviceClient(cluster.device_urls, "job", issue_device_token(cluster.device_key, "a"))
    url = f"{cluster.operator_urls[0]}/v1/jobs/job"
    curl = [
        "curl",
        "-sf",
        "--retry",
        "9",
        "-o",
        os.devnull,
        "--oauth2-bearer",
        cluster.operator_token,
    ]

    def release_by_http(content):
        digest = hashlib.sha256(content).hexdigest()
        subprocess.run([*curl, "-T", path, f"{url}/artifacts/{digest}"], check=True)
        body = json.dumps({"version": 0, "skip_gate": True, "artifacts": {"a": digest}})
        subprocess.run([*curl, "--json", body, f"{url}/releases"], check=True)

    def release_by_sdk(content):
        operator.release_version("job", 0, skip_gate=True, artifacts={"a": content})

    def release_by_cli(content):
        options = (
            "--version=0",
            "--skip-gate",
            f"--artifact=a={path}",
            f"--cluster={cluster.directory}",
        )
        command = sys.executable, "-m", "rookfl", "release", "create", "job", *options
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    with operator, device:
        operator.create_job("job", JobConfig(), encode_tensors(create_model("large", 0)))
        for size in SIZES:
            for release in (release_by_http, release_by_sdk, release_by_cli):
                path.write_bytes(content := os.urandom(size))
                start_time = time.monotonic()
                release(content)
                released_at = time.monotonic()
                assert device.download_file(device.get_release().artifacts["a"]) == content
                seconds = released_at - start_time, time.monotonic() - released_at
                print(
                    f"{size:9} {release.__name__} {seconds[0]:.2f} s, download {seconds[1]:.2f} s"
                )


def main():
    extend_search_path()
    with tempfile.TemporaryDirectory() as name, pytest.MonkeyPatch.context() as monkeypatch:
        directory = Path(name)
        with LocalCluster.create(directory / "local") as cluster:
            time_releases(cluster, directory / "artifact")
        print("With a store and a CDN:")
        with run_s3_server(directory) as server:
            server.set_environment(monkeypatch)
            cluster = LocalCluster.create(directory / "stored")
            with run_cdn(cluster, store_url=f"s3://{server.bucket}/times"), cluster:
                time_releases(cluster, directory / "artifact")


if __name__ == "__main__":
    main()
