"""An `[artifact_store]` on SeaweedFS behind nginx, and the guide in docs/artifacts.md."""

import asyncio
import contextlib
import os
import shutil
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import pytest

from rookfl.aggregator.downloads import bucket
from rookfl.aggregator.downloads.cdn import CdnOrigin, FileId
from rookfl.client import HttpTransport, OperatorClient, RetryableError, decode_quantized
from rookfl.cluster.local import LocalCluster
from rookfl.core.records.releases import Release, ReleasedModel
from rookfl.protocol.cdn import FILE_CACHE_CONTROL, create_file_cipher
from rookfl.storage.objects import ObjectStore
from rookfl.storage.state.local_status import LocalStatus
from rookfl.system.errors import ObjectStoreError
from rookfl.tensors import compute_digest, decode_tensors
from testkit.cdn import run_cdn
from testkit.compilation import compile_nodes
from testkit.guides import run_guide
from testkit.jobs import Device, Job, create_config, send_request
from testkit.object_store import S3Proxy
from testkit.operations import run_command
from testkit.waiting import poll_until, wait_until
from tests.integration.aggregator.invitations import invite_cohort, open_round
from tests.integration.aggregator.test_cdn import RecordingTransport, draw_values
from tests.programs import build_kotlin_client

ROOT_DIRECTORY = Path(__file__).parents[3]


@pytest.fixture(scope="module")
def deployment(tmp_path_factory, s3_server):
    """Yields the cluster, its proxy to the store, and a client that bypasses the proxy."""
    compile_nodes()
    options = {"coordinator_count": 1, "aggregator_count": 2, "use_tls": True}
    cluster = LocalCluster.create(tmp_path_factory.mktemp("cluster"), **options)
    url = f"s3://{s3_server.bucket}/artifacts"
    with S3Proxy(s3_server.address) as proxy, pytest.MonkeyPatch.context() as monkeypatch:
        s3_server.set_environment(monkeypatch)
        store = ObjectStore(url)
        s3_server._replace(address=proxy.address).set_environment(monkeypatch)
        # S3's name has eight addresses.
        with run_cdn(cluster, store_url=url, store_address_count=8), cluster:
            yield cluster, proxy, store
            # The nodes must exit while their requests are stalled.
            proxy.select_fault = lambda method, path: "stall"


@pytest.fixture
async def job(deployment):
    cluster, proxy, _ = deployment
    async with HttpTransport(cluster.ca_file) as transport:
        job = Job(cluster, RecordingTransport(transport))
        config = create_config(4, 4, download_encoding="int8", close_tail_fraction=0.2)
        await job.create(config, draw_values(1))
        yield job
    proxy.select_fault = lambda method, path: None


def get_key(file):
    return file.cdn.url.split("/", 3)[3]


def has_file(store, file):
    stored = store.read_object(get_key(file))
    cipher = create_file_cipher(bytes.fromhex(file.cdn.key))
    return stored is not None and compute_digest(cipher.update(stored.content)) == file.digest


async def run_round(job):
    """Publish a version, and return the difference that the next cohort downloads."""
    await open_round(job, await invite_cohort(job, "first"))
    second = await invite_cohort(job, "second")
    await job.report_updates(*[(draw_values(0.1), 1)] * 4)
    await open_round(job, second)
    file = second[0].assignment.download
    assert compute_digest(await second[0].client.download_model(file)) == file.digest
    return file.difference


async def test_store_has_a_release_at_its_announcement_and_the_files_of_rounds(job, deployment):
    store = deployment[2]
    await job.operator.release_version(job.job_id, 0, skip_gate=True, artifacts={"a": b"words"})
    client = Device(job, "phone").client
    reply = await client.get_release()
    file = reply.artifacts["a"]
    assert has_file(store, reply.model) and has_file(store, file)
    difference = await run_round(job)
    await wait_until(lambda: has_file(store, difference))
    assert set(job.transport.list_downloads()) == {("cdn", False)}

    # The CDN caches the wrong bytes, unless the repair precedes its request.
    store.write_object(get_key(file), b"wrong")
    assert await client.download_model(file) == b"words"
    store.delete_objects([get_key(reply.model)])
    await wait_until(lambda: has_file(store, file) and has_file(store, reply.model))


async def test_cdn_serves_the_file_whatever_the_bucket_answers(job, deployment, s3_server):
    _, proxy, store = deployment
    faults = {
        "query": None,
        "redirect": 301,
        "encrypted": 400,
        "insufficient": 507,
        "slow": "stall",
    }
    artifacts = {name: name.encode() for name in faults}
    await job.operator.release_version(job.job_id, 0, skip_gate=True, artifacts=artifacts)
    files = (await Device(job, "phone").client.get_release()).artifacts
    for name, fault in faults.items():
        key, url = get_key(files[name]), files[name].cdn.url
        proxy.select_fault = lambda method, path, key=key, fault=fault: (
            fault if key in path else None
        )
        proxy.requests.clear()
        for target in (f"{url}?tagging", url):
            response = await send_request(job.transport, "GET", target, "")
            assert (response.status, response.body) == (200, store.read_object(key).content), name
        # An aggregator's check of the object can add one.
        assert len([path for _, path in proxy.requests if key in path]) <= 2
    url = f"http://{s3_server.address}/{s3_server.bucket}/artifacts/{get_key(files['query'])}"
    async with aiohttp.request("GET", url) as response:
        assert response.headers["Cache-Control"] == FILE_CACHE_CONTROL


@pytest.mark.parametrize("fault", ["wrong_bytes", "unavailable", "stall"])
async def test_failing_store_is_named_and_delays_only_new_releases(job, deployment, fault):
    cluster, proxy, store = deployment
    await job.operator.release_version(job.job_id, 0, skip_gate=True)
    proxy.select_fault = lambda method, path: fault
    arguments = cluster.operator_urls, cluster.operator_token, job.transport
    operator = OperatorClient(*arguments, retry_timeout_seconds=0)
    release = operator.release_version(job.job_id, 0, skip_gate=True, artifacts={"a": b"words"})
    error, difference = await asyncio.gather(release, run_round(job), return_exceptions=True)
    assert difference.base_digest
    assert isinstance(error, RetryableError) and f"object store {store.url}" in str(error)
    assert (await Device(job, "phone").client.get_release()).release == 1
    # Each aggregator notices a stall only with its next probe.
    names = set(cluster.aggregator_names)
    await poll_until(
        operator.get_cluster, lambda item: item.artifact_store_problems.keys() == names
    )
    assert store.url in await run_command(job, "job", "status", job.job_id)
    assert (await operator.withdraw_release(job.job_id, 1)).releases[-1].model is None


async def test_damaged_release_is_repaired_and_only_old_own_objects_without_a_release_expire(
    s3_url, s3_server, monkeypatch
):
    monkeypatch.setattr(bucket, "_CHECK_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr("rookfl.storage.objects.RETRY_SECONDS", 0)
    model = ReleasedModel("job", 0, compute_digest(b"model"), 5)
    node = SimpleNamespace(name="aggregator")
    job = SimpleNamespace(job_id="job", releases=[Release(1, model)])
    snapshot = SimpleNamespace(jobs={"job": job}, unreadable_jobs={})
    snapshot.get_store_aggregators = lambda: {s3_url: [node]}
    view = SimpleNamespace(node=node, snapshot=snapshot, status=LocalStatus())
    cdn, other_cdn, store = CdnOrigin(b"key"), CdnOrigin(b"other"), ObjectStore(s3_url)
    released_key, round_key, foreign_key = (
        f"v1/cdn/files/{origin.format_name(FileId('job', digest))}"
        for origin, digest in [
            (cdn, model.digest),
            (cdn, "0" * 64),
            (other_cdn, "0" * 64),
        ]
    )
    for key in (round_key, foreign_key):
        store.write_object(key, b"content")
    store.write_object(released_key, content := os.urandom(32))
    s3_server.flip_bit(content)

    def is_repaired():
        with contextlib.suppress(ObjectStoreError):
            return store.read_object(released_key)

    async def load_file(file):
        return b"model"

    task = asyncio.create_task(bucket.ArtifactBucket(view, cdn, s3_url).run(load_file))
    try:
        await wait_until(is_repaired)
        objects = store.list_objects("v1")
        assert objects.pop(round_key)
        monkeypatch.setattr(bucket, "_OBJECT_LIFETIME_SECONDS", -10)
        await wait_until(lambda: store.read_object(round_key) is None)
        assert store.list_objects("v1") == objects and len(objects) == 2
    finally:
        task.cancel()


def test_guide_gives_each_client_its_language_from_the_store(
    tmp_path, s3_url, s3_proxy, monkeypatch
):
    directory = shutil.copytree(ROOT_DIRECTORY / "examples", tmp_path / "examples") / "languages"
    java, *_, class_path = build_kotlin_client()
    monkeypatch.setenv("PATH", str(Path(java).parent), prepend=":")
    monkeypatch.setenv("CLASSPATH", class_path)
    monkeypatch.setenv("STORE_URL", s3_url)
    # The CDN's second origin never starts, so it serves only what the store has.
    origin = LocalCluster.create(tmp_path / "origin", coordinator_count=1, aggregator_count=2)
    with run_cdn(origin, store_url=s3_url) as cdn:
        monkeypatch.setenv("CDN_URL", cdn.url)
        result = run_guide(ROOT_DIRECTORY / "docs/artifacts.md", directory)
    assert len([path for path in cdn.cache_directory.iterdir() if path.is_file()]) == 9

    graph = (ROOT_DIRECTORY / "examples/litert/lstm.tflite").read_bytes()
    for locale in ("en-US", "de-AT", "fr-CA"):
        assert f"{locale}: release 1 of job {locale[:2]}" in result.stdout
        model = decode_tensors((directory / f"{locale[:2]}.safetensors").read_bytes())
        for output_directory in (directory / f"python-{locale}", directory / f"kotlin-{locale}"):
            assert (output_directory / "android").read_bytes() == graph
            words = (directory / f"{locale[:2]}.txt").read_bytes()
            assert (output_directory / "vocabulary").read_bytes() == words
            copy = decode_quantized((output_directory / "int8").read_bytes())
            for name, values in model.items():
                assert abs(copy[name] - values).max() <= abs(values).max() / 100
    assert len({path.read_bytes() for path in directory.glob("*-*/int8")}) == 3
