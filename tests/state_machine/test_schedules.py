"""The real round, shard and publication logic under seeded schedules, on a virtual clock."""

import dataclasses

import pytest

from rookfl.aggregator.shards.shard import Shard
from rookfl.core.versions.verification import VerificationError
from rookfl.storage.state.view import ClusterView
from tests.state_machine.devices import JOB_ID
from tests.state_machine.environment import Environment
from tests.state_machine.schedule import (
    BLOCKED_JOB_ID,
    CONFIG,
    PACED_CONFIG,
    STEERED_CONFIG,
    run_schedule,
)

SCHEDULE_COUNT = 2000
OPERATOR_SCHEDULE_COUNT = 400
MULTI_JOB_SCHEDULE_COUNT = 50
PIPELINED_SCHEDULE_COUNT = 200
BATCH_SIZE = 50


@pytest.mark.parametrize("first_seed", range(0, SCHEDULE_COUNT, BATCH_SIZE))
def test_schedules_keep_every_invariant(first_seed):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        print(f"seed {seed}")
        assert len(run_schedule(seed).versions) > 1


@pytest.mark.parametrize("first_seed", range(0, OPERATOR_SCHEDULE_COUNT, BATCH_SIZE))
def test_operator_commands_keep_every_invariant(first_seed):
    rollback_count = 0
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        print(f"seed {seed}")
        rollback_count += len(run_schedule(seed, has_operator=True).history.rollbacks)
    assert rollback_count > 0


@pytest.mark.parametrize("seed", range(MULTI_JOB_SCHEDULE_COUNT))
def test_paced_jobs_beside_a_blocked_job_keep_every_invariant(seed):
    job_configs = {JOB_ID: PACED_CONFIG, "job-2": PACED_CONFIG, BLOCKED_JOB_ID: CONFIG}
    assert len(run_schedule(seed, seed % 2 == 1, job_configs).versions) > 1


@pytest.mark.parametrize("first_seed", range(0, PIPELINED_SCHEDULE_COUNT, BATCH_SIZE))
def test_cohorts_invited_ahead_keep_every_invariant(first_seed):
    concurrent_round_count = 0
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        print(f"seed {seed}")
        job_configs = {JOB_ID: (PACED_CONFIG, STEERED_CONFIG, CONFIG)[seed % 3]}
        observer = run_schedule(seed, seed % 2 == 1, job_configs, 4 * CONFIG.cohort_size)
        concurrent_round_count += len(observer.concurrent_round_ids)
    assert concurrent_round_count > BATCH_SIZE


def test_schedule_is_reproducible():
    assert run_schedule(7).versions == run_schedule(7).versions


def _ignore_comparisons(prefix):
    apply_transaction = Environment.apply_transaction

    def apply_unfenced(environment, transaction):
        expected = {k: v for k, v in transaction.expected.items() if not k.startswith(prefix)}
        return apply_transaction(environment, dataclasses.replace(transaction, expected=expected))

    return Environment, "apply_transaction", apply_unfenced


async def _read_cached_snapshot(view, read=ClusterView.read):
    return view.snapshot if view.snapshot.jobs else await read(view)


@pytest.mark.parametrize(
    "defect",
    [
        pytest.param(_ignore_comparisons("state/shards/"), id="no shard fencing"),
        pytest.param(_ignore_comparisons("gates/"), id="no seal fencing"),
        pytest.param(_ignore_comparisons(("state/leader", "state/jobs/")), id="no leader fencing"),
        pytest.param((Shard, "is_committed", Shard.has_report), id="receipt before commit"),
        pytest.param((ClusterView, "read", _read_cached_snapshot), id="cached reads"),
    ],
)
def test_schedules_detect_defect(request, monkeypatch, defect):
    monkeypatch.setattr(*defect)
    # The history's check reports a wrong version through `verify_version`.
    with pytest.raises((AssertionError, VerificationError)) as failure:
        for seed in range(SCHEDULE_COUNT):
            run_schedule(seed)
    if failure.type is VerificationError:
        assert request.node.callspec.id == "no leader fencing"
        failure.match("does not follow from the plan")
