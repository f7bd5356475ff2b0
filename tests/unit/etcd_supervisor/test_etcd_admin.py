"""The calls of etcd's gateway."""

import asyncio
import time

import aiohttp

from rookfl.etcd_supervisor.admin import EtcdAdmin

TIMEOUT_SECONDS = 2.0


async def test_call_is_cancelled_in_the_loop_iteration_of_its_timeout():
    """The supervisor's tasks retry a call that has timed out, so they would never end."""
    writers = []

    def block_loop(_, writer):
        writers.append(writer)
        asyncio.get_running_loop().call_later(TIMEOUT_SECONDS / 2, call.cancel)
        time.sleep(1.2 * TIMEOUT_SECONDS)

    server = await asyncio.start_server(block_loop, "127.0.0.1", 0)
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    async with server, aiohttp.ClientSession() as session:
        call = asyncio.create_task(EtcdAdmin(session, [url], TIMEOUT_SECONDS).get_status())
        await asyncio.wait([call])
        for writer in writers:
            writer.close()
    assert call.cancelled()
