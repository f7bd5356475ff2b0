import asyncio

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


async def test_round_stays_open_for_as_long_as_old_clients_needed_before(create_job):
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
