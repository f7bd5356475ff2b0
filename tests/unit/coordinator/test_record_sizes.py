"""A job's records hold the largest parts that commands accept."""

import pytest
from msgspec import structs

from rookfl.coordinator.api import record_sizes
from rookfl.coordinator.api.settings_checks import MAX_CONFIG_SIZE
from rookfl.coordinator.evaluations.queue import MAX_PENDING_EVALUATION_COUNT
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.releases import MAX_RELEASE_COUNT, Release
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds import transitions
from rookfl.core.rounds.blocking import format_reason
from rookfl.core.settings.retention import MAX_PINNED_VERSION_COUNT
from rookfl.core.settings.targeting import TargetingConfig
from rookfl.protocol.errors import RefusalError
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state.job_records import encode_job
from rookfl.storage.state.records import format_copy_key

DIGEST = "0" * 64
VERSION = VersionRecord(0, 0, DIGEST, DIGEST, 1, DIGEST, DIGEST)


def create_targeting(size):
    return TargetingConfig(excluded_app_versions=("v" * 62,) * (size // 64))


def create_job(**settings):
    return transitions.create_job("j" * 63, DIGEST, JobConfig(**settings), VERSION, 0)


def test_job_at_every_limit_fits_one_transaction_with_its_copies():
    # A float is larger in MessagePack than in JSON.
    job = create_job(training={f"{index:x}": 1.0 for index in range(MAX_CONFIG_SIZE // 10)})
    reason = format_reason("\u00e9" * 10_000)
    # A withdrawal's copy has another number, operator and signature.
    release = Release(2**52, operator="o" * (record_sizes.MAX_RELEASE_SIZE + 256))
    job = structs.replace(
        job,
        next_config=job.config,
        recent_versions=[VERSION] * 4,
        ended_rounds=[Round(0, Phase.ABANDONED, 0, abandon_reason=reason)] * 16,
        # It stands for the pending evaluations too.
        blocked_reason=reason + "e" * 4096 * MAX_PENDING_EVALUATION_COUNT,
        routes={"a": create_targeting(record_sizes.MAX_ROUTES_SIZE)},
        releases=(release,) * MAX_RELEASE_COUNT,
        release_pins={"a": (2**52,) * (record_sizes.MAX_PINS_SIZE // 9)},
        pinned_versions=(2**52,) * MAX_PINNED_VERSION_COUNT,
        idempotency_keys=("k" * 128,) * 8,
    )
    puts = encode_job(job)
    puts |= {format_copy_key(key): value for key, value in puts.items()}
    Transaction((), puts=puts).check_size()
    assert sum(map(len, puts.values())) > 900_000


@pytest.mark.parametrize(
    ("limit", "change"),
    [
        (
            record_sizes.MAX_TARGETING_SIZE,
            lambda n: {"config": JobConfig(targeting=create_targeting(n))},
        ),
        (record_sizes.MAX_ROUTES_SIZE, lambda n: {"routes": {"a": create_targeting(n)}}),
        (record_sizes.MAX_ROUTES_SIZE, lambda n: {"earlier_routes": {"a": (create_targeting(n),)}}),
        (record_sizes.MAX_PINS_SIZE, lambda n: {"release_pins": {"a": (2**52,) * (n // 9)}}),
    ],
)
def test_part_above_its_limit_may_shrink_but_not_grow(limit, change):
    small, large, larger = (
        structs.replace(create_job(), **change(limit + excess)) for excess in (-512, 512, 1024)
    )
    for before, after in ((None, small), (larger, large), (large, large)):
        record_sizes.check_record_growth(before, after)
    for before, after in ((None, large), (small, large), (large, larger)):
        with pytest.raises(RefusalError, match=f"the limit is {limit};"):
            record_sizes.check_record_growth(before, after)


def test_first_releases_of_the_routed_jobs_need_no_further_room():
    routes = {f"{index:063}": create_targeting(1024) for index in range(256)}
    entry = structs.replace(create_job(), routes=routes)
    record_sizes.check_record_growth(
        entry, structs.replace(entry, releasing_route_ids=tuple(routes))
    )
