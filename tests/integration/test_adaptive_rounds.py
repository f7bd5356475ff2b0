import asyncio

import pytest

from testkit.jobs import Device


async def test_round_closes_before_its_deadline_once_arrivals_end(create_job):
    job = await create_job(cohort_size=40, quorum=30, model={"w": [0]}, close_tail_fraction=0.15)
    devices = await job.open_round()
    # The other ten devices stay silent, and the deadline is beyond the test's timeout.
    await asyncio.gather(*(device.upload_values({"w": [2]}) for device in devices[:30]))
    assert await job.wait_for_values(1) == {"w": [2]}


async def test_cohort_grows_after_an_attempt_misses_the_quorum(create_job):
    job = await create_job(
        cohort_size=3, quorum=3, model={"w": [0]}, max_cohort_size=5, selection_window_seconds=2
    )
    await job.open_round()
    await job.report_updates(({"w": [1]}, 1))
    _, ended_round = await job.wait_for_round_end()
    assert ended_round.abandon_reason == "1 updates arrived; the quorum is 3"

    job.devices += [Device(job, f"added-{index}") for index in range(2)]
    await job.open_round()
    await job.report_updates(*[({"w": [4]}, 1)] * 4)
    assert await job.wait_for_values(1) == {"w": [4]}
    manifest = await job.operator.get_manifest(job.job_id, 1)
    assert sum(stratum.invited_count for stratum in manifest.plan.strata.values()) == 5


async def test_late_update_has_a_larger_weight_that_a_retry_does_not_change(create_job):
    job = await create_job(cohort_size=60, quorum=30, model={"w": [0]}, correct_dropout=True)
    await job.open_round()
    await job.report_updates(*[({"w": [0]}, 1)] * 36)
    await job.wait_for_values(1)
    first = await job.operator.get_manifest(job.job_id, 1)

    devices = await job.open_round()
    early_receipt = await devices[0].upload_values({"w": [1]})
    await asyncio.sleep(max(entry.arrival_seconds for entry in first.updates) + 0.5)
    assert await devices[0].upload_values({"w": [1]}, 1, early_receipt.update_id) == early_receipt
    late_receipts = await asyncio.gather(*(d.upload_values({"w": [2]}) for d in devices[1:]))
    early_weight, late_weight = early_receipt.weight, sum(r.weight for r in late_receipts)
    expected = (early_weight + 2 * late_weight) / (early_weight + late_weight)
    assert await job.wait_for_values(2) == {"w": [pytest.approx(expected)]}

    second = await job.operator.get_manifest(job.job_id, 2)
    earliest, *others = sorted(second.updates, key=lambda entry: entry.arrival_seconds)
    assert (earliest.update_id, earliest.weight) == (early_receipt.update_id, early_weight)
    assert min(entry.weight for entry in others) > 4 * second.plan.strata["und/0"].correction_weight


async def test_round_stays_open_for_as_long_as_the_probe_needed(create_job):
    job = await create_job(cohort_size=40, quorum=30, model={"w": [0]}, close_tail_fraction=0.15)
    await job.open_round()
    await asyncio.sleep(3)
    await job.report_updates(*[({"w": [2]}, 1)] * 30)
    await job.wait_for_values(1)

    devices = await job.open_round()
    await asyncio.gather(*(device.upload_values({"w": [2]}) for device in devices[:30]))
    _, ended_round = await job.wait_for_round_end()
    assert ended_round.phase_started_at - ended_round.opened_at >= 3
    assert await job.wait_for_values(2) == {"w": [4]}
