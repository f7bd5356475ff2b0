"""New phones that each check in once on a new connection, at a fixed rate, in a load process."""

import asyncio
import time
from collections import Counter

import msgspec
import uvloop

from rookfl.auth.tokens import issue_device_token
from rookfl.client.http.responses import check_status, read_message
from rookfl.client.http.transport import Request, TransportError
from rookfl.protocol import device
from rookfl.protocol.errors import ErrorCode, RefusalError, RetryableError
from rookfl.simulator.network.pool import Network
from rookfl.simulator.worker import manage_memory
from testkit.load.phones import JOB_ID, LoadSettings

_BATCH_SECONDS = 0.005
_BODIES = [
    msgspec.json.encode(device.CheckIn(f"locale-{index}", index % 4, can_prefetch=True))
    for index in range(16)
]


class SilentObserver:
    """A `PoolObserver` that records nothing."""

    def record_connection(self) -> None:
        pass

    def record_handshake(self) -> None:
        pass

    def record_read_delay(self, seconds: float) -> None:
        pass


async def _send_check_in(network: Network, settings: LoadSettings, phone_index: int) -> str:
    url = settings.device_urls[hash((phone_index,)) % len(settings.device_urls)]
    url += device.CHECK_IN_PATH.format(job_id=JOB_ID)
    body = _BODIES[phone_index % len(_BODIES)]
    headers = {
        "Authorization": f"Bearer {issue_device_token(settings.device_key, f'new-{phone_index}')}",
        "Content-Type": "application/json",
        "Content-Length": str(len(body)),
    }
    try:
        async with (
            network.create_pool(SilentObserver()) as pool,
            pool.send_request(Request("POST", url, headers, body)) as response,
        ):
            await check_status(url, response)
            await read_message(url, response, device.CheckInReply)
    except TransportError as error:
        return "timed_out" if isinstance(error.__cause__, TimeoutError) else "refused"
    except RetryableError as error:
        return "answered" if error.code == ErrorCode.WRONG_NODE else "refused"
    except RefusalError:
        return "wrong"
    return "answered"


def send_first_contacts(
    settings: LoadSettings, phone_indices: range, start_time: float, seconds_per_phone: float
) -> tuple[Counter[str], float]:
    """Return the outcomes, and the time until the last phone had started.

    Phone `i` is due at `start_time + i * seconds_per_phone`.
    """
    network, outcomes = Network(settings.ca_file), Counter[str]()

    async def run_phone(phone_index: int) -> None:
        outcome = await _send_check_in(network, settings, phone_index)
        outcomes[outcome] += 1

    async def run_phones() -> float:
        collector = asyncio.create_task(manage_memory())
        async with asyncio.TaskGroup() as tasks:
            for count, phone_index in enumerate(phone_indices):
                delay = start_time + phone_index * seconds_per_phone - time.monotonic()
                if delay > 0:
                    await asyncio.sleep(max(delay, _BATCH_SECONDS))
                elif count % 32 == 0:
                    await asyncio.sleep(0)
                tasks.create_task(run_phone(phone_index))
            await asyncio.sleep(0)
            seconds = time.monotonic() - start_time
        collector.cancel()
        return seconds

    return outcomes, uvloop.run(run_phones())
