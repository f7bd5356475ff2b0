"""Phones that wait in held check-ins until a late phone completes their quorum (H1 to H3)."""

import asyncio
from contextlib import suppress

from rookfl.client import AsyncDeviceClient, TrainingResult, issue_device_token
from rookfl.protocol.errors import ProtocolError
from testkit.jobs import create_config, decode_values, encode_values
from tests.robustness.features.context import PROGRESS_TIMEOUT_SECONDS, LoadContext

_JOB_ID = "held"
_PHONE_COUNT = 7
# The last one outlasts the longest hold.
_DELAYS_SECONDS = 5, 9, 15, 55
_FIRST_KEEPALIVE_SECONDS = 3.5
# A client's read timeout, for a server that is paused just before its reply.
_TOLERANCE_SECONDS = 13.0


async def run_waiting_phones(context: LoadContext) -> None:
    """H1: waiting phones learn of their round. H2: each version is the mean of their updates."""
    cluster, operator = context.cluster, context.operator

    async def run_phone(index: int) -> None:
        device_id = f"waiting-{index}"
        token = issue_device_token(cluster.device_key, device_id)
        urls = context.generator.sample(cluster.device_urls, len(cluster.device_urls))
        client = AsyncDeviceClient(urls, _JOB_ID, token, context.create_transport(device_id))
        while True:
            with suppress(ProtocolError):
                await client.run_round(
                    lambda model, _: TrainingResult({"a": model["a"] + index}, 1)
                )

    config = create_config(_PHONE_COUNT, _PHONE_COUNT, deadline_seconds=15)
    await operator.create_job(_JOB_ID, config, encode_values({"a": [0]}))
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(run_phone(index)) for index in range(1, _PHONE_COUNT)]
        while not context.end_event.is_set():
            delay_seconds = _DELAYS_SECONDS[context.counts["held_round"] % len(_DELAYS_SECONDS)]
            await asyncio.to_thread(context.end_event.wait, delay_seconds)
            version = (await operator.get_job(_JOB_ID)).latest.version + 1
            late_task = group.create_task(run_phone(0))
            try:
                await operator.wait_for_version(_JOB_ID, version, PROGRESS_TIMEOUT_SECONDS)
            except TimeoutError:
                context.violations.append(("H1", f"no version {version} of job {_JOB_ID}"))
                break
            finally:
                late_task.cancel()
            context.counts["held_round"] += 1
            [value] = decode_values(await operator.get_model(_JOB_ID, version))["a"]
            if abs(value - version * (_PHONE_COUNT - 1) / 2) > 1e-3:
                context.violations.append(("H2", f"version {version} has the value {value}"))
        for task in tasks:
            task.cancel()


def check_held_responses(context: LoadContext) -> None:
    """H3: a hold ends in time, with a reply or an error's body."""
    for exchange in context.read_exchanges():
        hold_seconds = (exchange.request or {}).get("hold_seconds")
        seconds = exchange.end - exchange.start
        if not hold_seconds or seconds < _FIRST_KEEPALIVE_SECONDS:
            continue
        outcome = exchange.reply.get("status") or exchange.reply.get("code")
        context.counts[f"held_{outcome or 'without_reply'}"] += 1
        if seconds > hold_seconds + _TOLERANCE_SECONDS or not (outcome or exchange.error):
            context.violations.append(("H3", f"{exchange} took {seconds:.1f} s"))
