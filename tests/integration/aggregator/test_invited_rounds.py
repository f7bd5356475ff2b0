"""Invitations, prefetches and the speed test on a real cluster, through raw HTTP requests."""

import asyncio
import signal

import pytest

from rookfl.cluster.local import LocalCluster
from rookfl.protocol import device
from rookfl.tensors import compute_digest
from testkit.jobs import Device, Job, create_config, iterate_chunks, send_request
from testkit.waiting import WAIT_TIMEOUT_SECONDS
from tests.integration.aggregator.invitations import wait_for_reply


async def join_invited_round(job, phone, invitation=None, speed=1e6):
    completed = {"completed_round_id": phone.assignment.round_id} if phone.assignment else {}
    invitation = invitation or await wait_for_reply(job, phone, device.Invitation, **completed)
    fields = {
        "ready": {"download_bytes_per_second": speed},
        "prefetched_digest": invitation.prefetch.digest,
    }
    phone.assignment = await wait_for_reply(job, phone, device.Assignment, **fields)


async def test_cohort_invited_ahead_survives_the_leader_and_trains_the_next_version(
    tmp_path, transport
):
    with LocalCluster.create(tmp_path / "cluster") as cluster:
        job = Job(cluster, transport)
        await job.create(create_config(2, 2), {"w": [0]})
        await job.open_round()
        phones = [Device(job, f"later-{index}") for index in range(2)]
        invitations = await asyncio.gather(
            *(wait_for_reply(job, phone, device.Invitation) for phone in phones)
        )
        prefetch = invitations[0].prefetch
        download = await send_request(transport, "GET", prefetch.url, phones[0].token)
        assert (prefetch.version, compute_digest(download.body)) == (0, prefetch.digest)
        status = await job.operator.get_job(job.job_id)
        assert [(r.round_id, r.invited_count) for r in status.invited_rounds] == [(2, 2)]
        url = f"{cluster.operator_urls[0]}/dashboard/content?job={job.job_id}"
        # The dashboard shows its coordinator's last snapshot, which may precede the invitation.
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            page = b""
            while b"Round 1 is open, and 1 more invited" not in page:
                page = (await send_request(transport, "GET", url, cluster.operator_token)).body

        joined = asyncio.gather(*map(join_invited_round, [job] * 2, phones, invitations))
        await asyncio.to_thread(
            cluster.stop_node, (await job.operator.get_cluster()).leader, signal.SIGKILL
        )
        await job.report_updates(({"w": [1]}, 1), ({"w": [3]}, 1))
        await joined

        assert {(p.assignment.round_id, p.assignment.model.version) for p in phones} == {(2, 1)}
        job.devices = phones
        await job.report_updates(({"w": [4]}, 1), ({"w": [8]}, 3))
        assert await job.wait_for_values(2) == {"w": [(1 + 3) / 2 + (4 + 3 * 8) / 4]}


async def test_slow_class_has_a_larger_weight_that_a_retry_does_not_change(create_job):
    job = await create_job(cohort_size=100, quorum=50, model={"w": [0]}, correct_dropout=True)
    fast, slow = job.devices[:50], job.devices[50:]

    async def open_round():
        speeds = {phone: 1e6 / (1 + index) for index, phone in enumerate(job.devices)}
        await asyncio.gather(*(join_invited_round(job, p, speed=speeds[p]) for p in speeds))

    await open_round()
    await job.report_updates(*[({"w": [0]}, 1)] * 60)
    await job.wait_for_values(1)
    await open_round()
    first = await slow[0].upload_values({"w": [2]})
    assert await slow[0].upload_values({"w": [2]}, 1, first.update_id) == first
    receipts = await asyncio.gather(*(phone.upload_values({"w": [1]}) for phone in fast))
    await asyncio.gather(*(phone.abort_update() for phone in slow[1:]))

    fast_weight = sum(receipt.weight for receipt in receipts)
    expected = (fast_weight + 2 * first.weight) / (fast_weight + first.weight)
    assert await job.wait_for_values(2) == {"w": [pytest.approx(expected)]}
    # A fifth of the slow devices had completed the first round, and every fast one.
    assert first.weight > 2 * receipts[0].weight


async def test_speed_test_needs_a_token_and_bounds_its_body(cluster, transport):
    token = Device(Job(cluster, transport), "phone").token
    url, size = cluster.device_urls[0] + device.SPEED_TEST_PATH, device.MAX_SPEED_TEST_SIZE
    for body in (b"", bytes(size), lambda: iterate_chunks(bytes(size), 50_000)):
        reply = await send_request(transport, "POST", url, token, body=body)
        assert (reply.status, reply.body) == (204, b"")
        assert reply.headers["Server-Timing"].removeprefix("wait;dur=").isdigit()
    for body in (bytes(size + 1), lambda: iterate_chunks(bytes(size + 1), 50_000)):
        reply = await send_request(transport, "POST", url, token, body=body)
        assert reply.json["code"] == "oversized_body"
    reply = await send_request(transport, "POST", url, None, body=b"1")
    assert reply.json["code"] == "unauthenticated"
