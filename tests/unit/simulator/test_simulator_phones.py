"""The scheduler and the link against a scripted server, which observes them on real sockets."""

import asyncio
import functools
import math
import threading
import time
from collections import defaultdict

import msgspec
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from rookfl.auth.tokens import verify_device_token
from rookfl.client.http import cdn
from rookfl.protocol import device as wire
from rookfl.protocol.cdn import create_file_cipher
from rookfl.simulator.devices.clock import PhoneClock
from rookfl.simulator.devices.pacing import LinkSpeed
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.devices.scheduler import Scheduler
from rookfl.simulator.devices.training_thread import TrainingThread
from rookfl.simulator.network.pool import Network
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.tensors import compute_digest, encode_tensors

DEVICE_KEY = "k" * 32
CDN_KEY = bytes(16)
MODEL_CONTENT = encode_tensors({"weight": np.zeros(25_000, np.float32)})


class ScriptedServer:
    """Assigns the first `assignment_count` check-ins and rejects the rest.

    With `invites`, a phone that can prefetch is assigned only after its prefetch.
    """

    def __init__(self):
        self.assignment_count = 0
        self.invites = False
        self.has_cdn = False
        self.speed_test_count = 0
        self.budget_seconds = None
        self.check_ins = []
        self.peer_addresses = set()
        self.retry = wire.RetryWindow(3600, 3600)
        self.check_in_times = defaultdict(list)
        self.upload_encoding = "float32"
        self.upload_chunks = []
        self.upload_end_time = None
        self.app = web.Application()
        self.app.router.add_post(wire.CHECK_IN_PATH, self.handle_check_in)
        self.app.router.add_get(wire.MODEL_PATH, self.handle_download)
        self.app.router.add_get(wire.CDN_FILE_PATH, self.handle_cdn_download)
        self.app.router.add_put(wire.UPDATE_PATH, self.handle_upload)
        self.app.router.add_post(wire.SPEED_TEST_PATH, self.handle_speed_test)

    async def handle_check_in(self, request):
        token = request.headers["Authorization"].removeprefix("Bearer ")
        self.check_in_times[verify_device_token(DEVICE_KEY, token)].append(time.monotonic())
        self.check_ins.append(check_in := msgspec.convert(await request.json(), wire.CheckIn))
        self.peer_addresses.add(request.transport.get_extra_info("peername"))
        reply = wire.Rejection(self.retry)
        if self.assignment_count:
            digest = compute_digest(MODEL_CONTENT)
            job_url = f"{request.url.origin()}/v1/jobs/job"
            model = wire.ModelVersion(0, digest, len(MODEL_CONTENT), f"{job_url}/models/{digest}")
            if self.has_cdn:
                url = f"{request.url.origin()}{wire.CDN_FILE_PATH.format(name='model')}"
                model = msgspec.structs.replace(model, cdn=wire.CdnFile(url, CDN_KEY.hex()))
            if self.invites and check_in.can_prefetch and not check_in.prefetched_digest:
                reply = wire.Invitation("job", 1, model, {}, wire.RetryWindow(0, 0))
                return web.Response(body=msgspec.json.encode(reply))
            self.assignment_count -= 1
            update_url = f"{job_url}/rounds/1/update"
            reply = wire.Assignment("job", 1, "ticket", model, update_url, 60, {}, self.retry)
            reply = msgspec.structs.replace(
                reply, upload_encoding=self.upload_encoding, budget_seconds=self.budget_seconds
            )
        return web.Response(body=msgspec.json.encode(reply))

    async def handle_download(self, request):
        self.download_time = time.monotonic()
        status = 206 if "Range" in request.headers else 200
        return web.Response(status=status, body=MODEL_CONTENT[request.http_range])

    async def handle_cdn_download(self, request):
        return web.Response(body=create_file_cipher(CDN_KEY).update(MODEL_CONTENT))

    async def handle_speed_test(self, request):
        self.speed_test_count += bool(await request.read())
        return web.Response(status=204)

    async def handle_upload(self, request):
        self.upload_time = time.monotonic()
        try:
            async for chunk in request.content.iter_any():
                self.upload_chunks.append(chunk)
        finally:
            self.upload_end_time = time.monotonic()
        return web.Response(body=msgspec.json.encode(wire.Receipt("job", 1, "", "", 1)))


@pytest.fixture
def server():
    return ScriptedServer()


async def run_phones(server, is_done, group=None, **scenario_keys):
    """Run a scheduler until `is_done(counters)`, and return the counters."""
    defaults = {"available_count": 1, "ramp_up_seconds": 0.01, "deltas": "synthetic"}
    fast_group = {"examples_per_second": {"median": 1e9}, "dropout": {"rate": 0}, **(group or {})}
    scenario = msgspec.convert({**defaults, "groups": [fast_group], **scenario_keys}, Scenario)
    async with (
        TestServer(server.app) as listener,
        asyncio.timeout(60),
        asyncio.TaskGroup() as tasks,
    ):
        target = Target([str(listener.make_url(""))], "job", DEVICE_KEY)
        slot_indices = range(scenario.available_count)
        scheduler = Scheduler(
            Population(scenario), target, Network().create_pool, slot_indices, 100
        )
        task = tasks.create_task(scheduler.run())
        while not is_done(scheduler.counters):  # noqa: ASYNC110
            await asyncio.sleep(0.01)
        task.cancel()
    return scheduler.counters


@pytest.mark.parametrize(
    "scenario_keys", [{}, {"time_scale": 10, "emulated_model_size": 10 * len(MODEL_CONTENT)}]
)
async def test_transfers_are_paced(server, scenario_keys):
    server.assignment_count = 1
    group = {"download_mbit_per_second": {"median": 1.6}, "upload_mbit_per_second": {"median": 0.5}}
    await run_phones(server, lambda counters: counters.accepted_count, group, **scenario_keys)
    # 100,000 bytes take 0.5 s at 1.6 Mbit/s and 1.6 s at 0.5 Mbit/s. Timers have 1 ms precision.
    assert server.upload_time - server.download_time > 0.49
    assert server.upload_end_time - server.download_time > 2.09
    assert sum(map(len, server.upload_chunks)) == len(MODEL_CONTENT)


async def test_upload_follows_the_assignments_encoding(server):
    server.assignment_count, server.upload_encoding = 1, "int4"
    counters = await run_phones(server, lambda counters: counters.accepted_count)
    assert counters.uploaded_bytes == sum(map(len, server.upload_chunks))
    assert counters.uploaded_bytes == pytest.approx(len(MODEL_CONTENT) * 68 / 512, rel=0.02)
    assert counters.upload_seconds.total() == counters.accepted_count


async def test_training_takes_the_phones_time(server):
    server.assignment_count = 1
    group = {"example_count": {"median": 50}, "examples_per_second": {"median": 5}}
    await run_phones(server, lambda counters: counters.accepted_count, group, time_scale=10)
    assert server.upload_time - server.download_time > 50 / 5 / 10


@pytest.mark.parametrize("is_silent", [False, True])
async def test_upload_dropout_closes_the_socket_unless_it_is_silent(server, is_silent):
    server.assignment_count = 1
    server.retry = wire.RetryWindow(0.05, 0.05)
    dropout = {"rate": 1, "download_weight": 0, "training_weight": 0}
    counters = await run_phones(
        server,
        lambda _: server.upload_end_time and len(server.check_in_times) == 2,
        {"dropout": {**dropout, "silent_fraction": int(is_silent), "silent_seconds": 2}},
    )
    assert counters.dropouts == {"upload_silent" if is_silent else "upload_closed": 1}
    assert sum(map(len, server.upload_chunks)) <= counters.uploaded_bytes < len(MODEL_CONTENT)
    if is_silent:
        assert server.upload_end_time - server.download_time > 2
        _, successor_times = server.check_in_times.values()
        assert successor_times[0] < server.upload_end_time


async def test_invited_phone_measures_its_link_and_pays_for_it(server):
    server.assignment_count, server.invites = 1, True
    group = {"download_mbit_per_second": {"median": 0.8}, "upload_mbit_per_second": {"median": 0.4}}
    counters = await run_phones(server, lambda counters: counters.accepted_count, group)
    size = len(MODEL_CONTENT)
    assert (counters.invitation_count, counters.assignment_count) == (1, 1)
    assert counters.prefetched_bytes == counters.downloaded_bytes == size
    assert counters.speed_test_bytes == counters.uploaded_bytes - size
    assert counters.speed_test_bytes == server.speed_test_count * math.ceil(size / 32) > 0
    _, early, last = server.check_ins
    assert (bool(early.ready), early.prefetched_digest) == (True, None)
    # A busy machine can only lower a measured download speed. Timers have 1 ms precision.
    assert last.ready.download_bytes_per_second < 1.01 * 100_000


async def test_old_client_sends_no_report(server):
    server.assignment_count, server.invites = 1, True
    group = {"old_client_probability": 1}
    counters = await run_phones(server, lambda counters: counters.accepted_count, group)
    assert [(c.can_prefetch, c.ready) for c in server.check_ins] == [(False, None)]
    assert counters.prefetched_bytes == counters.speed_test_bytes == 0


async def test_phone_fits_its_training_to_the_budget(server):
    server.assignment_count, server.invites, server.budget_seconds = 1, True, 0.1
    # The full training would outlast the timeout of `run_phones`.
    group = {"example_count": {"median": 10_000}, "examples_per_second": {"median": 10}}
    counters = await run_phones(server, lambda counters: counters.accepted_count, group)
    assert (counters.accepted_count, server.check_ins[-1].ready.follows_plan) == (1, True)


@pytest.mark.parametrize("phase", ["prefetch", "waiting", "download"])
async def test_invited_phone_drops_out_before_its_training(server, phase):
    server.assignment_count, server.invites = 1, True
    dropout = {"rate": 1, "training_weight": 0, "upload_weight": 0, "silent_fraction": 0}
    dropout |= {f"{name}_fraction": int(name == phase) for name in ("prefetch", "waiting")}
    group = {"dropout": {**dropout, "max_waiting_seconds": 0.001}}
    counters = await run_phones(server, lambda counters: counters.dropouts, group)
    assert counters.dropouts.keys() == {f"{phase}_closed"}
    assert counters.assignment_count == (phase == "download")
    assert (counters.accepted_count, server.upload_chunks) == (0, [])


async def test_silent_dropout_does_not_leave_the_cdn_for_an_aggregator(server, monkeypatch):
    monkeypatch.setattr(cdn, "_TIMEOUT_SECONDS", 0.5)
    server.assignment_count, server.has_cdn = 1, True
    dropout = {"rate": 1, "training_weight": 0, "upload_weight": 0, "silent_fraction": 1}
    group = {"dropout": dropout, "download_mbit_per_second": {"median": 100}}
    end_time = math.inf

    def is_done(counters):
        nonlocal end_time
        end_time = min(end_time, time.monotonic() + 1.5) if counters.dropouts else end_time
        return time.monotonic() > end_time

    counters = await run_phones(server, is_done, group)
    assert counters.dropouts == {"download_silent": 1}
    assert not hasattr(server, "download_time")


async def test_each_phone_has_its_own_connection(server):
    def is_done(_):
        return len(server.check_in_times) == 20

    counters = await run_phones(server, is_done, available_count=20, ramp_up_seconds=1)
    assert counters.connection_count == counters.handshake_count == len(server.peer_addresses) == 20


async def test_requests_and_handshakes_take_round_trips(server):
    server.assignment_count = 1
    group = {"round_trip_ms": {"median": 300}}
    await run_phones(server, lambda counters: counters.accepted_count, group)
    [[check_in_time]] = server.check_in_times.values()
    # The handshake, the check-in's reply, the download, and the upload's request.
    assert server.upload_time - check_in_time > (1 + 0.5 + 1 + 0.5) * 0.3 - 0.01


def test_link_speed_changes_around_its_mean():
    speed = LinkSpeed(1000, sigma=0.3, interval_seconds=4, start_time=0, seed=1)
    values = [speed.get_bytes_per_second(4 * index) for index in range(4000)]
    assert speed.get_bytes_per_second(3.9) == values[0] != values[1]
    assert (np.mean(values), np.std(np.log(values))) == pytest.approx((1000, 0.3), rel=0.03)


async def test_phone_clock_omits_the_lateness_of_timers():
    clock = PhoneClock()
    start_time = clock.get_time()
    asyncio.get_running_loop().call_soon(time.sleep, 0.5)
    await clock.sleep_until(start_time + 0.1)
    assert time.monotonic() - clock.get_time() >= 0.39
    await clock.sleep_until(start_time + 0.7)
    assert time.monotonic() >= start_time + 0.699


async def test_training_thread_runs_the_earliest_due_call_first():
    thread, is_released, order = TrainingThread(), threading.Event(), []
    calls = [thread.run_function(is_released.wait, due_time=0)]
    calls += [thread.run_function(functools.partial(order.append, due), due) for due in (3, 1, 2)]
    results = asyncio.gather(*calls)
    await asyncio.sleep(0)
    is_released.set()
    await results
    assert order == [1, 2, 3]


async def test_rejected_phones_obey_the_retry_window(server):
    server.retry = wire.RetryWindow(0.2, 0.3)
    await run_phones(
        server,
        lambda _: min(map(len, server.check_in_times.values()), default=0) >= 3,
        available_count=20,
        population_size=20,
    )
    assert server.check_in_times.keys() == {f"phone-{index}" for index in range(20)}
    assert min(np.diff(times).min() for times in server.check_in_times.values()) >= 0.2


async def test_waiting_phones_hold_no_task(server):
    def is_done(_):
        return len(server.check_in_times) == 1000 and len(asyncio.all_tasks()) < 500

    counters = await run_phones(server, is_done, available_count=1000)
    assert counters.check_in_count == 1000


async def test_unavailable_phones_do_not_check_in(server):
    groups = [{"availability": [0]}, {"availability": [1]}]
    await run_phones(
        server,
        lambda _: len(server.check_in_times) >= 40,
        available_count=40,
        session_seconds=0.01,
        groups=groups,
    )
    population = Population(msgspec.convert({"groups": groups}, Scenario))
    device_indices = [int(name.removeprefix("phone-")) for name in server.check_in_times]
    assert {population.derive_phone(index).group_index for index in device_indices} == {1}
