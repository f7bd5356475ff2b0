"""Faults in the requests of a reduction."""

import asyncio
import contextlib

from rookfl.core.records.rounds import Phase
from rookfl.protocol.errors import UnavailableError
from tests.state_machine.devices import JOB_ID, Device, History
from tests.state_machine.environment import Connection
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import DEVICE_COUNT


def publish_versions(monkeypatch, change_reply):
    """Return the requests of rounds that all publish. `change_reply` sees each peer request."""
    call, requests = Connection.call, []

    async def record_call(connection, peer_url, request):
        requests.append(request)
        return await change_reply(request, await call(connection, peer_url, request))

    async def check_cluster(environment):
        view = environment.get_hosts("coordinator")[0].view
        devices = [Device(environment, History(), str(index)) for index in range(DEVICE_COUNT)]
        with contextlib.ExitStack() as stack:
            for device in devices:
                stack.callback(asyncio.create_task(device.run()).cancel)
            while view.snapshot.jobs[JOB_ID].latest.version < 3:
                await view.events.changed.wait()
        for round_ in view.snapshot.jobs[JOB_ID].ended_rounds:
            assert round_.phase is Phase.PUBLISHED or "quorum" in round_.abandon_reason
        assert view.snapshot.leader.term == 1

    monkeypatch.setattr(Connection, "call", record_call)
    run_scenario(check_cluster)
    return {type(request) for request in requests}


async def keep_reply(request, reply):
    return reply


async def flip_bit(request, reply):
    """The last bytes of a packed slice are padding, so this changes its first value."""
    return bytes(reply[:8]) + bytes([reply[8] ^ 1]) + bytes(reply[9:])


async def refuse_request(request, reply):
    raise UnavailableError("an earlier release does not know this request")


async def withhold_reply(request, reply):
    await asyncio.Event().wait()
