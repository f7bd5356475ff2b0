"""How the load's phones answer an invitation: on time, late or never."""

import asyncio
import enum
import random
import time
from contextlib import suppress

from rookfl.client.device import AsyncDeviceClient
from rookfl.client.training_profile import TrainingProfile
from rookfl.protocol.device import Assignment, Invitation
from rookfl.protocol.errors import ProtocolError

# Most of these delays outlast the invitation, and the longest ones the round.
_LATE_DELAY_RANGE = (1.0, 6.0)
_PREFETCH_TIMEOUT_SECONDS = 5.0
_EXTREME_REPORT_PROBABILITY = 0.02
_INTERRUPTION_RATES = (None, None, None, 0.0, 0.125, 0.25, 0.5, 0.75, 1.0)


class ReportStyle(enum.StrEnum):
    # Sends no `can_prefetch`, like release 0.4.0.
    OLD = "old"
    # The SDK prefetches and measures by itself.
    SDK = "sdk"
    # These three declare drawn speeds, since all loopback transfers would fall into one class.
    ON_TIME = "on_time"
    LATE = "late"
    NEVER = "never"


_STYLE_WEIGHTS = {
    ReportStyle.OLD: 20,
    ReportStyle.SDK: 15,
    ReportStyle.ON_TIME: 50,
    ReportStyle.LATE: 8,
    ReportStyle.NEVER: 7,
}


def draw_report_style(generator: random.Random) -> ReportStyle:
    return generator.choices(list(_STYLE_WEIGHTS), list(_STYLE_WEIGHTS.values()))[0]


def _declare_speeds(client: AsyncDeviceClient, generator: random.Random) -> None:
    link_speed = 1e6 * generator.lognormvariate(0, 0.7)
    speeds = [link_speed, link_speed / 2, 50 * generator.lognormvariate(0, 0.5)]
    example_count = 1 + int(generator.lognormvariate(2.5, 1.2))
    if generator.random() < _EXTREME_REPORT_PROBABILITY:
        speeds = [generator.choice([1e-3, 1e12]) for _ in speeds]
        example_count = generator.choice([0, 2**53])
    client.prefetch_state.download_bytes_per_second = speeds[0]
    client.prefetch_state.upload_bytes_per_second = generator.choice([speeds[1]] * 3 + [None])
    client.profile = TrainingProfile(
        follows_plan=generator.random() < 0.9,
        example_count=example_count,
        examples_per_second=generator.choice([speeds[2]] * 9 + [None]),
    )
    # A generator of its own leaves the load's other draws as they are for each seed.
    client.interruption_rate = random.Random(link_speed).choice(_INTERRUPTION_RATES)


async def wait_for_assignment(
    client: AsyncDeviceClient, style: ReportStyle, generator: random.Random
) -> Assignment:
    if style in (ReportStyle.OLD, ReportStyle.SDK):
        return await client.wait_for_assignment(can_prefetch=style is ReportStyle.SDK)
    while True:
        await asyncio.sleep(client.next_check_in_time - time.monotonic())
        reply = await client.check_in(can_prefetch=True)
        if isinstance(reply, Assignment):
            return reply
        if not (isinstance(reply, Invitation) and reply.prefetch) or style is ReportStyle.NEVER:
            continue
        if style is ReportStyle.LATE:
            await asyncio.sleep(generator.uniform(*_LATE_DELAY_RANGE))
        _declare_speeds(client, generator)
        with suppress(ProtocolError):
            await client.download_model(reply.prefetch, _PREFETCH_TIMEOUT_SECONDS)
            client.prefetch_state.digest = reply.prefetch.digest
