"""The steps of a round whose hosts restart."""

import asyncio
import contextlib

from msgspec import structs

from rookfl.aggregator.uploads.handler import Upload
from rookfl.core.rounds.nodes import get_node_name
from rookfl.protocol.device import Assignment, CheckIn
from rookfl.protocol.errors import RetryableError
from tests.state_machine.devices import SlowBody
from tests.state_machine.environment import decode_snapshot
from tests.state_machine.schedule import CONFIG, create_job
from tests.state_machine.single_round import BODY

JOB_ID = "surviving"


def read_snapshot(environment):
    return decode_snapshot(environment.values)


def get_leader(environment):
    return environment.hosts[get_node_name(read_snapshot(environment).leader.instance)]


async def wait_until(condition):
    while not condition():  # noqa: ASYNC110
        await asyncio.sleep(0.1)


async def open_round(environment, **changes):
    async def wait_for_assignment(index):
        check_ins = environment.get_hosts("aggregator")[0].service.check_ins
        while True:
            await asyncio.sleep(0.3)
            with contextlib.suppress(RetryableError):
                reply = await check_ins.check_in(JOB_ID, str(index), CheckIn())
                if isinstance(reply, Assignment):
                    return index, reply

    changes = {"quorum": CONFIG.cohort_size, "deadline_seconds": 200} | changes
    config = structs.replace(CONFIG, **changes)
    await create_job(environment, JOB_ID, config)
    return await asyncio.gather(*map(wait_for_assignment, range(config.cohort_size)))


async def upload_updates(environment, devices, unreachable_name=None):
    async def upload_update(index, assignment):
        base, url = assignment.model, assignment.update_url
        while True:
            name = url.partition("/")[0]
            host = environment.hosts["aggregator-0" if name == unreachable_name else name]
            updates = host.service.updates
            try:
                ticket = await updates.verify_device_ticket(JOB_ID, str(index), assignment.ticket)
                upload = Upload(f"{index:032}", base.version, base.digest, 1, 0, SlowBody(BODY, 0))
                return await updates.upload_update(ticket, upload)
            except RetryableError as error:
                url = error.url or url
                await asyncio.sleep(0.3)

    return await asyncio.gather(*(upload_update(*device) for device in devices))


async def restart_hosts(environment, hosts, is_graceful=False):
    for host in hosts:
        if is_graceful and host.role == "aggregator":
            await host.service.shards.hand_over_shards()
        host.process.kill()
        environment.start_host(host)
        await wait_until(lambda host=host: host.service and host.view.is_ready)
        await asyncio.sleep(1)


async def assert_round_publishes(environment):
    await wait_until(lambda: read_snapshot(environment).jobs[JOB_ID].ended_rounds)
    round_ = read_snapshot(environment).jobs[JOB_ID].ended_rounds[0]
    assert (round_.abandon_reason, round_.update_count) == (None, CONFIG.cohort_size)
