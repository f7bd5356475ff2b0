"""The close at the budget, and late reports, on a real cluster."""

import asyncio

from rookfl.protocol import device
from testkit.jobs import encode_values
from tests.integration.aggregator.invitations import wait_for_reply

READY = {
    "download_bytes_per_second": 1e6,
    "examples_per_second": 100,
    "example_count": 16,
    "follows_plan": True,
}
LATE_SECONDS = 4


async def join_round(job, phone):
    fields = {"completed_round_id": phone.assignment.round_id if phone.assignment else 0}
    reply_types = device.Invitation | device.Assignment
    invitation = await wait_for_reply(job, phone, reply_types, **fields)
    fields |= {"ready": READY, "prefetched_digest": invitation.prefetch.digest}
    phone.assignment = await wait_for_reply(job, phone, device.Assignment, **fields)


async def upload_late(job, phone, assignment):
    await asyncio.sleep(LATE_SECONDS)
    await job.operator.wait_for_version(job.job_id, assignment.round_id)
    return await phone.send_upload(encode_values({"w": [1]}), assignment=assignment)


async def test_round_closes_at_its_budget_and_refused_uploads_delay_a_later_close(create_job):
    job = await create_job(cohort_size=12, quorum=8, model={"w": [0]}, close_tail_fraction=0.2)
    rounds, late_uploads = [], []
    while len(rounds) < 8 and not (
        rounds and rounds[-1].budget.planned_close_seconds > LATE_SECONDS
    ):
        await asyncio.gather(*(join_round(job, phone) for phone in job.devices))
        # Two more devices stay silent, and the deadline is beyond the test's timeout.
        for phone in job.devices[8:10]:
            late_uploads.append(asyncio.create_task(upload_late(job, phone, phone.assignment)))
        assert all(phone.assignment.budget_seconds is not None for phone in job.devices)
        await asyncio.gather(*(phone.upload_values({"w": [1]}) for phone in job.devices[:8]))
        rounds.append((await job.wait_for_round_end())[1])

    assert {reply.json["code"] for reply in await asyncio.gather(*late_uploads)} == {"stale_base"}
    assert await job.wait_for_values(len(rounds)) == {"w": [len(rounds)]}
    assert all(r.closed_at - r.opened_at >= r.budget.planned_close_seconds for r in rounds)
    assert rounds[0].budget.planned_close_seconds == rounds[0].budget.seconds == 2
    assert rounds[-1].budget.planned_close_seconds > LATE_SECONDS
    assert rounds[-1].budget.base_seconds == rounds[0].budget.seconds
