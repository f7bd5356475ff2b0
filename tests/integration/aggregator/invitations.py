"""Steps of invited rounds, through raw HTTP requests."""

import asyncio

import msgspec

from rookfl.client import TrainingProfile
from rookfl.protocol import device
from rookfl.protocol.device import Assignment, Invitation
from testkit.jobs import Device, send_request
from testkit.waiting import WAIT_TIMEOUT_SECONDS

VALUE_COUNT = 2**14
# A bit per value takes two seconds.
REPORTED_SPEED = VALUE_COUNT / 16


async def prefetch_model(phone):
    phone.client.profile = TrainingProfile(follows_plan=True, examples_per_second=100)
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while not (phone.client.prefetch_state and phone.client.prefetch_state.digest):
            reply = await phone.client.check_in(can_prefetch=True)
            if isinstance(reply, Invitation):
                await phone.client.prepare_round(reply)
    phone.client.prefetch_state.download_bytes_per_second = REPORTED_SPEED
    phone.prefetch = reply.prefetch


async def invite_cohort(job, name):
    phones = [Device(job, f"{name}-{index}") for index in range(4)]
    await asyncio.gather(*map(prefetch_model, phones))
    return phones


async def open_round(job, phones):
    async def wait_for_assignment(phone):
        while not isinstance(phone.assignment, Assignment):
            phone.assignment = await phone.client.check_in(can_prefetch=True)

    await asyncio.wait_for(asyncio.gather(*map(wait_for_assignment, phones)), WAIT_TIMEOUT_SECONDS)
    job.devices = phones


async def wait_for_reply(job, phone, reply_type, **fields):
    url = job.cluster.device_urls[0] + device.CHECK_IN_PATH.format(job_id=job.job_id)
    body = msgspec.json.encode({"can_prefetch": True, **fields})
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while True:
            response = await send_request(job.transport, "POST", url, phone.token, body=body)
            reply = msgspec.json.decode(response.body, type=device.CheckInReply)
            if isinstance(reply, reply_type):
                return reply
            assert isinstance(reply, device.Pending | device.Invitation), reply
