"""The conformance scenarios of held responses and of a device's own slots (docs/check-in.md)."""

import asyncio
import itertools
import json

from aiohttp import web

from rookfl.core.devices.slots import SLOT_LIFETIME_SECONDS, find_slots

CHECK_IN_SCENARIO_FAULTS = {
    "held_error": [("check_in", "held_error")],
    "own_slot": [("check_in", "own_slot")],
    "slot_failover": [("check_in", "own_slot"), ("check_in", "bad_gateway")],
    "slot_rate": [("check_in", "slot_rate")],
    "stale_rate": [("check_in", "stale_rate")],
}
RATE_PATH = "/v1/cdn/rates/job/tag"

_KEY, _PERIOD_SECONDS = bytes(range(16)), 1000
# By scenario: the period and the age of the rate on the CDN.
_RATE_SECONDS = {"slot_rate": (250, 0), "stale_rate": (1_000_000, 3600)}
# The slot comes this long after the rejection, whose retry window is for other programs.
_SLOT_SECONDS, _RETRY_SECONDS = 2, 10
# Together they are longer than a client's timeout.
_KEEPALIVE_COUNT, _KEEPALIVE_SECONDS = 4, 3.3


async def answer_check_in(exchange, fault, other_url):
    """Send the program to `other_url`: after a hold, or at a slot that it must compute."""
    request = exchange.request
    if fault != "held_error":
        schedule = _create_schedule(fault)
        if fault in _RATE_SECONDS:
            schedule["rate_url"] = f"http://{request.host}{RATE_PATH}?scenario={fault}"
        retry = {"min_seconds": _RETRY_SECONDS, "max_seconds": _RETRY_SECONDS}
        slots = [schedule | {"url": other_url}]
        return web.json_response({"status": "rejected", "retry": retry, "slots": slots})
    if not json.loads(exchange.body).get("hold_seconds"):
        return web.json_response({"status": "pending"})
    response = web.StreamResponse(headers={"Content-Type": "application/json"})
    await response.prepare(request)
    for _ in range(_KEEPALIVE_COUNT):
        await response.write(b" ")
        await asyncio.sleep(_KEEPALIVE_SECONDS)
    error = {"code": "wrong_node", "message": "set aside", "retryable": True}
    await response.write_eof(json.dumps(error | {"url": other_url + request.path}).encode())
    return response


def create_rate(scenario):
    period_seconds, age_seconds = _RATE_SECONDS[scenario]
    return {
        "period_seconds": period_seconds,
        "wake_period_seconds": period_seconds / 4,
        "lifetime_seconds": SLOT_LIFETIME_SECONDS,
        "time": _create_schedule(scenario)["time"] - age_seconds,
    }


def _create_schedule(scenario):
    """Its `next_slot_time` has expired. In `slot_rate`, only the rate gives it a slot soon."""
    needs_rate = scenario == "slot_rate"
    slot_seconds = _RATE_SECONDS[scenario][0] if needs_rate else _PERIOD_SECONDS
    for start_time in itertools.count(100_000, 100):
        time = find_slots(_KEY, slot_seconds, start_time).next_time - _SLOT_SECONDS
        slots = find_slots(_KEY, _PERIOD_SECONDS, time)
        is_idle = not needs_rate or slots.next_time > time + 100
        if is_idle and slots.last_time < time - 2 * SLOT_LIFETIME_SECONDS:
            break
    schedule = {"key": _KEY.hex(), "period_seconds": _PERIOD_SECONDS, "time": time}
    cdn_fields = {"wake_period_seconds": slot_seconds} if scenario in _RATE_SECONDS else {}
    return schedule | {"next_slot_time": 0} | cdn_fields


def check_second_check_in(proxy, name):
    first, second, *later = proxy.list_exchanges("check_in")
    delay = second.start_time - first.start_time
    if name == "held_error":
        if not json.loads(first.body).get("hold_seconds"):
            return "passed without holds"
        min_seconds = _KEEPALIVE_COUNT * _KEEPALIVE_SECONDS
    elif delay >= _RETRY_SECONDS:
        return "passed without slots"
    else:
        min_seconds = _SLOT_SECONDS
    assert delay >= min_seconds - 0.01, f"the check-in came after {delay:.2f} s of {min_seconds}"
    url = proxy.urls[proxy.urls.index(f"http://{first.request.host}") - 1]
    assert f"http://{second.request.host}" == url, f"the second check-in did not go to {url}"
    if name == "slot_failover":
        assert later[0].request.host != second.request.host, f"the failover went to {url} again"
    assert not any(proxy.list_header_values("rate", "Authorization")), "the CDN got the token"
    return "passed"
