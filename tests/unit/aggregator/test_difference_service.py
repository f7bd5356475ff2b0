"""Which derived files an aggregator keeps and serves."""

import gc
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import structs

from rookfl.aggregator.artifacts import ArtifactStore
from rookfl.aggregator.caches import DerivedFile
from rookfl.aggregator.downloads.differences import FAR, NEAR, VARIANTS, DifferenceService
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds import transitions
from rookfl.protocol.errors import RefusalError
from rookfl.tensors import encode_tensors

VALUE_COUNT = 4096


class FakeAggregator:
    """The view and the caches of one job, whose versions differ by steps of `step_deviation`."""

    def __init__(self, step_deviation):
        self.events = SimpleNamespace(job_listeners=[])
        self.job = transitions.create_job("job", "salt", JobConfig(), create_record(0), 0)
        self.service = DifferenceService(self, self, ArtifactStore(self, None, ""))
        self._step_deviation = step_deviation

    async def get_job(self, job_id):
        return self.job

    read_job = get_job

    def get_job_key(self, job):
        return bytes(32)

    async def load_model(self, job_id, record):
        steps = np.random.default_rng(0).normal(size=(record.version + 1, VALUE_COUNT))
        values = steps[0] + self._step_deviation * steps[1:].sum(axis=0)
        return encode_tensors({"w": values.astype(np.float32)})

    def stage_version(self):
        record = structs.replace(create_record(self.job.latest.version + 1), copy_spacing=2.0)
        return transitions.add_version(self.job, record)

    def publish_version(self):
        before, self.job = self.job, self.stage_version()
        for listener in self.events.job_listeners:
            listener("job", before, self.job)


def create_record(version):
    return VersionRecord(version, version, f"m{version}", f"d{version}", 1, None, None)


def count_derived_files():
    gc.collect()
    return sum(type(item) is DerivedFile for item in gc.get_objects())


@pytest.mark.parametrize(("step_deviation", "digest_count"), [(0.1, 3), (1e-4, 1)])
async def test_file_count_does_not_grow_with_the_versions(step_deviation, digest_count):
    aggregator, file_counts = FakeAggregator(step_deviation), []
    for _ in range(2):
        for _ in range(6):
            aggregator.publish_version()
            describe_copy = aggregator.service.describe_copy
            files = [await describe_copy(aggregator.job, kind, None) for kind in VARIANTS]
        file_counts.append(count_derived_files())
    assert len({file.digest for file in files}) == digest_count
    assert file_counts[1] <= file_counts[0]


async def test_copy_of_a_staged_version_is_served_only_after_its_publication():
    aggregator = FakeAggregator(0.1)
    aggregator.publish_version()
    aggregator.publish_version()
    file = await aggregator.service.describe_copy(aggregator.stage_version(), NEAR, None)
    locations = [item.url.split("/")[-2:] for item in (file, file.difference)]
    for location in locations:
        with pytest.raises(RefusalError, match="no copy of a recent version"):
            await aggregator.service.load_file("job", *location)
    aggregator.publish_version()
    contents = [await aggregator.service.load_file("job", *location) for location in locations]
    assert list(map(len, contents)) == [file.size, file.difference.size]


async def test_differences_from_the_last_cohorts_previews_are_prepared():
    aggregator, previews = FakeAggregator(0.1), []
    service = aggregator.service
    for _ in range(3):
        aggregator.publish_version()
        await service.prepare_previews(aggregator.job)
        file = await service.describe_copy(aggregator.job, FAR, None)
        previews.append(await service.find_copy(aggregator.job, file.digest))
    service.record_base(aggregator.job, previews[0])
    await service.prepare_files(aggregator.stage_version())
    aggregator.publish_version()
    file_count = count_derived_files()
    for kind in VARIANTS:
        assert (await service.describe_copy(aggregator.job, kind, previews[1])).difference
    assert count_derived_files() == file_count
