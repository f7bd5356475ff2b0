"""Which aggregator derives a file, and which files it keeps and serves."""

import asyncio
import gc
from collections import Counter
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
import pytest
from msgspec import structs

from rookfl.aggregator.artifacts import ArtifactStore
from rookfl.aggregator.downloads import derivation, nearby_peers
from rookfl.aggregator.downloads.cdn import FileId
from rookfl.aggregator.downloads.derivation import FAR, NEAR, VARIANTS, DerivedBytes, FileDeriver
from rookfl.aggregator.downloads.differences import DifferenceService
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds import transitions
from rookfl.node.peers.decoding import decode_request
from rookfl.node.peers.downloads import MeasureRoundTrip
from rookfl.protocol.errors import RefusalError, UnavailableError
from rookfl.tensors import compute_digest, encode_tensors

VALUE_COUNT = 4096


class FakeCluster:
    """The state and the network of one job, whose versions differ by steps of `step_deviation`."""

    def __init__(self, step_deviation=0.1, aggregator_count=1):
        self.events = SimpleNamespace(job_listeners=[])
        self.job = transitions.create_job("job", "salt", JobConfig(), create_record(0), 0)
        self.step_deviation, self.distant_names = step_deviation, set()
        self.aggregators = [FakeAggregator(self, str(index)) for index in range(aggregator_count)]
        self.service = self.aggregators[0].service

    def get_active_aggregators(self, job_id):
        return {item.node.name: item.node for item in self.aggregators}

    def is_assigned(self, job_id, node):
        return True

    def get_job(self, job_id):
        return self.job

    async def call(self, peer_url, request):
        if isinstance(request, MeasureRoundTrip):
            return await asyncio.sleep(0.05 * (peer_url in self.distant_names), b"")
        assert peer_url not in self.distant_names
        request = decode_request(msgspec.msgpack.encode(request))
        return await self.aggregators[int(peer_url)].deriver.serve_peer(request)

    def stage_version(self):
        record = structs.replace(create_record(self.job.latest.version + 1), copy_spacing=2.0)
        return transitions.add_version(self.job, record)

    def publish_version(self):
        before, self.job = self.job, self.stage_version()
        for listener in self.events.job_listeners:
            listener("job", before, self.job)


class FakeAggregator:
    """Its own view and caches."""

    def __init__(self, cluster, name):
        self.snapshot, self.events = cluster, cluster.events
        self.node = SimpleNamespace(name=name, url="", peer_url=name, failure_domain=name)
        self.deriver = FileDeriver(self, cluster, self)
        self.artifacts = ArtifactStore(self, None, bytes(32), "https://cdn")
        self.service = DifferenceService(self, self, self.artifacts, self.deriver)

    async def get_job(self, job_id):
        return self.snapshot.job

    read_job = get_job

    def get_job_key(self, job):
        return bytes(32)

    async def load_model(self, job_id, record):
        steps = np.random.default_rng(0).normal(size=(record.version + 1, VALUE_COUNT))
        values = steps[0] + self.snapshot.step_deviation * steps[1:].sum(axis=0)
        return encode_tensors({"w": values.astype(np.float32)})

    async def load_plain_copy(self, job_id, record, settings):
        return None


def create_record(version):
    return VersionRecord(version, version, f"m{version}", f"d{version}", 1, None, None)


def identify_file(file):
    source, digest = file.url.split("/")[-2:]
    return FileId("job", digest, source)


async def count_derived_files():
    # A shared call keeps its result for one iteration of the event loop.
    await asyncio.sleep(0.01)
    gc.collect()
    return sum(type(item) is DerivedBytes for item in gc.get_objects())


@pytest.fixture
def derivation_counts(monkeypatch):
    """By digest: how often a file has been derived."""
    counts = Counter()
    for name in ("_encode_copy", "_encode_difference"):

        def count_call(*arguments, encode=getattr(derivation, name)):  # noqa: B008
            counts[(file := encode(*arguments)).digest] += 1
            return file

        monkeypatch.setattr(derivation, name, count_call)
    return counts


async def run_rounds(cluster, round_count):
    """Return each aggregator's descriptions of the last version's variants."""
    services = [item.service for item in cluster.aggregators]
    for _ in range(round_count):
        await asyncio.gather(*(item.prepare_previews(cluster.job) for item in services))
        preview = await cluster.service.describe_copy(cluster.job, NEAR, None)
        await asyncio.gather(*(item.prepare_files(cluster.stage_version()) for item in services))
        cluster.publish_version()
    job, descriptions = cluster.job, []
    for service in services:
        base = await service.find_copy(job, preview.digest)
        descriptions.append([await service.describe_copy(job, kind, base) for kind in VARIANTS])
    return descriptions


@pytest.mark.parametrize(("step_deviation", "digest_count"), [(0.1, len(VARIANTS)), (1e-4, 1)])
async def test_file_count_does_not_grow_with_the_versions(step_deviation, digest_count):
    cluster, file_counts = FakeCluster(step_deviation), []
    for _ in range(2):
        for _ in range(6):
            cluster.publish_version()
            describe_copy = cluster.service.describe_copy
            files = [await describe_copy(cluster.job, kind, None) for kind in VARIANTS]
        file_counts.append(await count_derived_files())
    assert len({file.digest for file in files}) == digest_count
    assert file_counts[1] <= file_counts[0]


async def test_evicted_file_is_derived_again(monkeypatch, derivation_counts):
    monkeypatch.setattr(derivation, "_MIN_CACHE_SIZE", 2 * VALUE_COUNT)
    cluster = FakeCluster()
    cluster.publish_version()
    files = [await cluster.service.describe_copy(cluster.job, kind, None) for kind in VARIANTS]
    content = await cluster.service.load_file(identify_file(files[0]))
    assert (compute_digest(content), derivation_counts[files[0].digest]) == (files[0].digest, 2)


async def test_copy_of_a_staged_version_is_served_only_encrypted_until_its_publication():
    cluster = FakeCluster(aggregator_count=2)
    cluster.publish_version()
    cluster.publish_version()
    file = await cluster.service.describe_copy(cluster.stage_version(), NEAR, None)
    file_ids = [identify_file(item) for item in (file, file.difference)]
    for service in (item.service for item in cluster.aggregators):
        await service.prepare_files(cluster.stage_version())
        for file_id in file_ids:
            with pytest.raises(RefusalError, match="no copy of a recent version"):
                await service.load_file(file_id)
            content = await service.load_file(file_id, is_encrypted=True)
            assert compute_digest(content) == file_id.digest
    cluster.publish_version()
    contents = [await cluster.service.load_file(file_id) for file_id in file_ids]
    assert list(map(len, contents)) == [file.size, file.difference.size]


async def test_differences_from_the_next_cohorts_previews_are_prepared(derivation_counts):
    cluster, files = FakeCluster(), []
    service = cluster.service
    for _ in range(3):
        cluster.publish_version()
        await service.prepare_previews(cluster.job)
        files.append(await service.describe_copy(cluster.job, FAR, None))
    previews = [await service.find_copy(cluster.job, file.digest) for file in files]
    invited_rounds = tuple(Round(round_id, Phase.INVITED, 0) for round_id in (5, 6))
    cluster.job = structs.replace(cluster.job, invited_rounds=invited_rounds)
    for round_id, digest in [(5, files[1].digest), (5, "unknown"), (6, files[2].digest)]:
        service.record_base(cluster.job, round_id, digest)
    await service.prepare_files(cluster.stage_version())
    cluster.publish_version()
    derivation_count = derivation_counts.total()
    for kind in VARIANTS:
        assert (await service.describe_copy(cluster.job, kind, previews[1])).difference
    assert derivation_counts.total() == derivation_count
    await service.describe_copy(cluster.job, VARIANTS[0], previews[2])
    assert derivation_counts.total() == derivation_count + 1


async def test_bases_of_ended_rounds_are_discarded_without_a_publication():
    cluster = FakeCluster()
    for round_id in range(1, 4):
        before, invited_rounds = cluster.job, (Round(round_id, Phase.INVITED, 0),)
        cluster.job = structs.replace(before, invited_rounds=invited_rounds)
        for listener in cluster.events.job_listeners:
            listener("job", before, cluster.job)
        cluster.service.record_base(cluster.job, round_id, None)
    assert cluster.service._indices["job"].bases.keys() == {3}


@pytest.mark.parametrize("aggregator_count", [2, 7])
async def test_each_file_is_derived_once(derivation_counts, monkeypatch, aggregator_count):
    monkeypatch.setattr(derivation, "get_hedge_seconds", lambda _: 60)
    monkeypatch.setattr(nearby_peers, "_MAX_ROUND_TRIP_SECONDS", 60)
    cluster = FakeCluster(aggregator_count=aggregator_count)
    cluster.publish_version()
    first, *others = await run_rounds(cluster, 3)
    assert all(file.difference.base_digest for file in first)
    assert others == [first] * len(others)
    assert set(derivation_counts.values()) == {1}


async def test_no_file_is_fetched_from_another_region(derivation_counts):
    cluster = FakeCluster(aggregator_count=2)
    cluster.distant_names = {"0", "1"}
    cluster.publish_version()
    first, second = await run_rounds(cluster, 2)
    assert (first, set(derivation_counts.values())) == (second, {2})


@pytest.mark.parametrize("fault", ["refusal", "silence", "wrong_bytes"])
async def test_aggregator_derives_the_files_of_a_failed_owner(monkeypatch, fault):
    monkeypatch.setattr(derivation, "get_hedge_seconds", lambda _: 0.01)
    healthy, cluster = FakeCluster(), FakeCluster(aggregator_count=3)

    async def fail_call(peer_url, request):
        if isinstance(request, MeasureRoundTrip):
            return b""
        if fault == "refusal":
            raise UnavailableError("this release does not serve the request")
        if fault == "silence":
            await asyncio.Event().wait()
        return msgspec.msgpack.encode(DerivedBytes(b"other", "0" * 64, "0" * 64, 5))

    cluster.call = fail_call
    for item in (healthy, cluster):
        item.publish_version()
    assert await run_rounds(cluster, 1) == await run_rounds(healthy, 1) * 3


@pytest.mark.parametrize("is_refused", [False, True])
async def test_selector_loads_a_model_only_if_the_aggregators_fail(monkeypatch, is_refused):
    monkeypatch.setattr(derivation, "get_hedge_seconds", lambda _: 0.01)
    cluster = FakeCluster(aggregator_count=2)
    selector, call = FakeAggregator(cluster, "selector"), cluster.call
    cluster.is_assigned = lambda _, node: node is not selector.node
    selector.load_model = mock.AsyncMock(side_effect=selector.load_model)
    cluster.publish_version()
    file = await cluster.service.describe_copy(cluster.job, NEAR, None)

    async def call_late(peer_url, request):
        await asyncio.sleep(0.1)
        if is_refused:
            raise UnavailableError("injected")
        return await call(peer_url, request)

    cluster.call = call_late
    assert compute_digest(await selector.service.load_file(identify_file(file))) == file.digest
    assert selector.load_model.called == is_refused


async def test_cdn_name_hides_the_digest_and_cannot_be_changed():
    cluster = FakeCluster()
    cluster.publish_version()
    file = await cluster.service.describe_copy(cluster.job, NEAR, None)
    cdn, name = cluster.aggregators[0].artifacts.cdn, file.cdn.url.rpartition("/")[2]
    assert cdn.parse_name(name) == identify_file(file)
    assert file.digest not in name
    assert file.cdn.key != file.difference.cdn.key
    for other_name in (name[1:], name[:40], name.swapcase(), "", "é"):
        with pytest.raises(RefusalError, match="no file has this name"):
            cdn.parse_name(other_name)
