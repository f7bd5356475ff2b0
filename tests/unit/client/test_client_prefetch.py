"""An invited device's prefetch, report and work, against a fake server with a simulated clock."""

import asyncio
import contextlib
import json
import math
from operator import itemgetter
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.client import (
    AsyncDeviceClient,
    Outcome,
    Response,
    TrainingProfile,
    TrainingResult,
    TransportError,
)
from rookfl.client.flower import adapt_client
from rookfl.client.persistent import PersistentDevice
from rookfl.client.training_profile import round_example_count
from rookfl.protocol import device as wire
from rookfl.protocol.errors import ErrorReply
from rookfl.tensors import compute_digest, decode_tensors, encode_tensors

CONTENTS = [encode_tensors({"w": np.full(40_000, value, np.float32)}) for value in (1, 2)]
OLD_MODEL, NEW_MODEL = (
    wire.ModelVersion(version, compute_digest(content), len(content), f"http://a/{version}")
    for version, content in enumerate(CONTENTS)
)
SIZE = OLD_MODEL.size
FIRST_RANGE_SIZE = math.ceil(SIZE / 16)
NO_DELAY = wire.RetryWindow(0, 0)
TRAINING = {"max_step_count": 4, "batch_size": 16}
INVITATION = wire.Invitation("job", 7, OLD_MODEL, TRAINING, NO_DELAY, asks_example_count=True)
ASSIGNMENT = wire.Assignment("job", 7, "t", OLD_MODEL, "http://a/update", 100, TRAINING, NO_DELAY)
replace = msgspec.structs.replace


class FakeServer:
    """A transport with scripted check-in replies. Each exchange advances `now` by its duration."""

    def __init__(self):
        self.now = 1.0
        self.replies, self.check_ins, self.ranges, self.uploads = [], [], [], []
        self.download_speed, self.upload_speed, self.latency_seconds = 40_000, 20_000, 0.1
        self.speed_test_count = self.delayed_test_count = self.wait_milliseconds = 0
        self.honors_range = self.has_speed_test = self.has_models = True

    def monotonic(self):
        return self.now

    @contextlib.asynccontextmanager
    async def send_request(self, request):
        self.now += self.latency_seconds
        status, content = self.handle_request(request)
        headers = {}
        if status == 204 and request.body:
            self.now += self.wait_milliseconds / 1000
            headers["server-timing"] = f"cdn;dur=7, wait;dur={self.wait_milliseconds}"
        yield Response(status, headers, self.iterate_chunks(content, request.method == "GET"))

    def handle_request(self, request):
        if request.url.endswith("/check-in"):
            self.check_ins.append(msgspec.json.decode(request.body, type=wire.CheckIn))
            return 200, msgspec.json.encode(self.replies.pop(0))
        if request.url.endswith(wire.SPEED_TEST_PATH):
            if not self.has_speed_test:
                raise TransportError("the connection was reset")
            if request.body:
                self.speed_test_count += 1
                self.now += len(request.body) / self.upload_speed
                self.now += 10 * (self.speed_test_count <= self.delayed_test_count)
            return 204, b""
        if request.method == "PUT":
            self.uploads.append(decode_tensors(request.body))
            return 200, msgspec.json.encode(wire.Receipt("job", 7, "", "", 1))
        if not self.has_models:
            self.has_models = True
            return 404, msgspec.json.encode(ErrorReply("not_found", "", retryable=False))
        content = CONTENTS[int(request.url[-1])]
        self.ranges.append(header := request.headers.get("Range"))
        if not (header and self.honors_range):
            return 200, content
        first, last = header.removeprefix("bytes=").split("-")
        return 206, content[int(first) : int(last or SIZE) + 1]

    async def iterate_chunks(self, content, is_paced):
        self.now += is_paced * len(content) / self.download_speed
        yield content

    def create_training_function(self, calls):
        """The function holds 100 examples, trains 10 per second, and doubles the model."""

        async def train(model, settings):
            calls.append((float(model["w"][0]), dict(settings)))
            self.now += settings["max_step_count"] * min(settings["batch_size"], 100 / 7) / 10
            return TrainingResult({"w": 2 * model["w"]}, 100)

        return train

    async def run_round(self, *replies, client=None, **options):
        """Return the client, and the first value and the settings of each training call."""
        self.replies, calls = list(replies), []
        client = client or AsyncDeviceClient(["http://a"], "job", "token", self, **options)
        result = await client.run_round(self.create_training_function(calls))
        assert (result.outcome, self.replies) == (Outcome.ACCEPTED, [])
        return client, calls


@pytest.fixture
def server(monkeypatch):
    server = FakeServer()

    async def advance_clock(seconds):
        server.now += max(0, seconds)

    monkeypatch.setattr(asyncio, "sleep", advance_clock)
    for module in (
        "device",
        "device.check_in",
        "device.downloads",
        "device.state",
        "training_profile",
        "uploads",
        "http.failover",
    ):
        monkeypatch.setattr(f"rookfl.client.{module}.time", server)
    return server


async def test_speed_test_omits_the_delay_that_the_server_reports(server):
    server.wait_milliseconds = 1500
    await server.run_round(INVITATION, INVITATION, ASSIGNMENT)
    assert server.check_ins[-1].ready.upload_bytes_per_second == pytest.approx(20_000)
    assert server.speed_test_count == 1


async def test_slow_device_reports_early_and_repeats_its_report(server):
    waiting = replace(INVITATION, prefetch=None)
    _, calls = await server.run_round(INVITATION, INVITATION, waiting, wire.Pending(), ASSIGNMENT)
    first, early, *later = server.check_ins
    assert (first.can_prefetch, first.ready, early.prefetched_digest) == (True, None, None)
    assert early.ready.download_bytes_per_second == pytest.approx(40_000)
    assert early.ready.upload_bytes_per_second == pytest.approx(20_000)
    assert (early.ready.examples_per_second, early.ready.example_count) == (None, None)
    assert later == [later[0]] * 3
    assert later[0].prefetched_digest == OLD_MODEL.digest
    assert server.ranges == [f"bytes=0-{FIRST_RANGE_SIZE - 1}", f"bytes={FIRST_RANGE_SIZE}-"]
    assert calls == [(1, TRAINING)]


@pytest.mark.parametrize(
    "changes", [{"download_speed": 1e6, "latency_seconds": 0.01}, {"honors_range": False}]
)
async def test_complete_prefetch_is_reported_in_one_check_in(server, changes):
    vars(server).update(changes)
    await server.run_round(INVITATION, ASSIGNMENT)
    assert server.check_ins[1].prefetched_digest == OLD_MODEL.digest
    speed = server.check_ins[1].ready.download_bytes_per_second
    assert speed == pytest.approx(server.download_speed)


@pytest.mark.parametrize("invitation_count", [1, 2])
async def test_device_trains_only_on_the_assigned_digest(server, invitation_count):
    assignment = replace(ASSIGNMENT, model=NEW_MODEL)
    _, calls = await server.run_round(*[INVITATION] * invitation_count, assignment)
    assert (calls, server.ranges[-1]) == ([(2, TRAINING)], None)
    assert set(server.uploads[0]["w"]) == {2 * 2 - 2}


async def test_assignment_continues_a_partial_prefetch(server):
    await server.run_round(INVITATION, ASSIGNMENT)
    assert server.ranges[1:] == [f"bytes={FIRST_RANGE_SIZE}-"]


@pytest.mark.parametrize(
    "reply", [wire.Rejection(NO_DELAY), replace(INVITATION, round_id=8, prefetch=None)]
)
async def test_next_invitation_is_measured_again_without_a_second_download(server, reply):
    next_invitation = replace(INVITATION, round_id=8)
    await server.run_round(INVITATION, INVITATION, reply, next_invitation, ASSIGNMENT)
    assert (server.check_ins[3].ready, server.check_ins[3].prefetched_digest) == (None, None)
    assert server.check_ins[4].prefetched_digest == OLD_MODEL.digest
    assert server.ranges[2:] == [f"bytes={SIZE - FIRST_RANGE_SIZE}-"]


async def test_failed_prefetch_is_repeated_after_a_delay(server):
    server.has_models, server.latency_seconds = False, 0
    client = AsyncDeviceClient(["http://a"], "job", "token", server)
    server.replies = [INVITATION]
    await client.prepare_round(await client.check_in(can_prefetch=True))
    assert client.next_check_in_time == server.now + 1
    await server.run_round(INVITATION, ASSIGNMENT, client=client)
    assert [check_in.ready is None for check_in in server.check_ins] == [True, True, False]


async def test_failed_speed_test_omits_the_upload_speed(server):
    server.has_speed_test = False
    await server.run_round(INVITATION, ASSIGNMENT)
    assert server.check_ins[1].ready.upload_bytes_per_second is None


@pytest.mark.parametrize("delayed_test_count", [0, 1, 3, 100])
async def test_implausible_speed_test_is_repeated_up_to_three_times(server, delayed_test_count):
    server.delayed_test_count = delayed_test_count
    await server.run_round(*[INVITATION] * 8, ASSIGNMENT)
    assert server.speed_test_count == min(delayed_test_count + 1, 4)
    is_exact = server.check_ins[-1].ready.upload_bytes_per_second == pytest.approx(20_000)
    assert is_exact is (delayed_test_count < 4)


async def test_single_steps_and_a_disabled_prefetch_ask_for_no_invitation(server):
    client, _ = await server.run_round(ASSIGNMENT, can_prefetch=False)
    server.replies = [ASSIGNMENT] * 2
    await client.check_in()
    await client.wait_for_assignment()
    assert [check_in.can_prefetch for check_in in server.check_ins] == [False] * 3


async def test_last_round_gives_the_speed_and_the_count(server):
    client, _ = await server.run_round(ASSIGNMENT)
    await server.run_round(INVITATION, ASSIGNMENT, client=client)
    report = server.check_ins[-1].ready
    assert report.examples_per_second == pytest.approx(10, rel=0.01)
    assert report.example_count == 96


def read_both_keys(settings):
    return settings["max_step_count"], settings.get("batch_size", 32)


def adapt_flower_methods(read_in_fit, read_in_evaluate):
    def evaluate(parameters, config):
        read_in_evaluate(config)
        return 0, 0, {}

    def fit(parameters, config):
        read_in_fit(config)
        return parameters, 100, {}

    return adapt_client(SimpleNamespace(evaluate=evaluate, fit=fit), ["w"])


def create_reading_function(read_settings):
    def train(model, settings):
        read_settings(settings)
        return TrainingResult(model, 100)

    return train


@pytest.mark.parametrize(
    ("train", "training", "follows_plan", "expected"),
    [
        (create_reading_function(read_both_keys), TRAINING, None, True),
        (create_reading_function(read_both_keys), TRAINING, False, False),
        (create_reading_function(read_both_keys), {"max_step_count": 4}, None, False),
        (create_reading_function(itemgetter("batch_size")), TRAINING, None, False),
        (create_reading_function(itemgetter("max_step_count")), TRAINING, None, False),
        (create_reading_function(lambda s: (dict(s), json.dumps(s))), TRAINING, None, False),
        (create_reading_function(dict), TRAINING, True, True),
        (adapt_flower_methods(read_both_keys, dict), TRAINING, None, True),
        (adapt_flower_methods(dict, read_both_keys), TRAINING, None, False),
    ],
)
async def test_function_follows_the_plan_if_it_has_read_both_keys(
    server, train, training, follows_plan, expected
):
    profile = TrainingProfile(follows_plan=follows_plan, allows_trial=True)
    client = AsyncDeviceClient(["http://a"], "job", "token", server, profile=profile)
    invitation, assignment = (replace(r, training=training) for r in (INVITATION, ASSIGNMENT))
    # The first report follows from the trial, and the second from the round's own call.
    for _ in range(2):
        server.replies = [invitation, invitation, assignment]
        await client.run_round(train)
        assert server.check_ins[-1].ready.follows_plan is expected


async def test_count_is_sent_only_on_request(server):
    invitation = replace(INVITATION, asks_example_count=False)
    await server.run_round(invitation, ASSIGNMENT, profile=TrainingProfile(example_count=100))
    assert [c.ready and c.ready.example_count for c in server.check_ins] == [None, None]


async def test_trial_times_the_function_and_uploads_nothing(server):
    profile = TrainingProfile(follows_plan=True, allows_trial=True)
    assignment = replace(ASSIGNMENT, model=NEW_MODEL)
    _, calls = await server.run_round(INVITATION, INVITATION, assignment, profile=profile)
    _, early, last = server.check_ins
    assert (early.ready.follows_plan, last.ready.follows_plan) == (False, True)
    assert last.ready.examples_per_second == pytest.approx(10, rel=0.01)
    assert ([value for value, _ in calls], len(server.uploads)) == ([1, 2], 1)


@pytest.mark.parametrize("follows_plan", [False, True])
async def test_work_fits_the_budget_if_the_function_follows_the_plan(server, follows_plan):
    # The upload takes 8 s and the full training 5.7 s.
    profile = TrainingProfile(follows_plan=follows_plan, example_count=100, examples_per_second=10)
    server.replies = [
        INVITATION,
        INVITATION,
        replace(ASSIGNMENT, budget_seconds=13, upload_size=SIZE),
    ]
    client = AsyncDeviceClient(["http://a"], "job", "token", server, profile=profile)
    assignment, assigned_at = await client.wait_for_assignment(can_prefetch=True), server.now
    await client.complete_assignment(assignment, server.create_training_function(calls := []))
    assert (calls[0][1] != TRAINING) is follows_plan
    assert (server.now - assigned_at + SIZE / server.upload_speed < 13) is follows_plan


def create_persistent_device(server, directory, **options):
    async def get_token(is_refresh):
        return "token"

    return PersistentDevice(["http://a"], "job", get_token, directory, server, **options)


async def test_persistent_device_keeps_its_prefetch_and_profile_between_calls(server, tmp_path):
    train = server.create_training_function([])
    # The script's end interrupts a call after its prefetch step, as a killed process would.
    for replies in ([INVITATION], [INVITATION], [ASSIGNMENT], [replace(INVITATION, round_id=8)]):
        server.replies = replies
        with contextlib.suppress(IndexError):
            await create_persistent_device(server, tmp_path).run_round(train)
    assert server.ranges[:2] == [f"bytes=0-{FIRST_RANGE_SIZE - 1}", f"bytes={FIRST_RANGE_SIZE}-"]
    assert server.ranges[2:] == [f"bytes={SIZE - FIRST_RANGE_SIZE}-"]
    assert server.check_ins[4].prefetched_digest == OLD_MODEL.digest
    report = server.check_ins[-1].ready
    assert (len(server.uploads), report.example_count, report.follows_plan) == (1, 96, True)


async def test_persistent_device_prefetches_only_if_its_limit_leaves_a_round(server, tmp_path):
    device = create_persistent_device(server, tmp_path, max_bytes_per_day=6.5 * SIZE)
    for _ in range(3):
        server.replies = [ASSIGNMENT]
        await device.run_round(server.create_training_function([]))
    # The size is unknown in the first round. The third follows 3 of the 6.5 sizes, and needs 4.
    assert [check_in.can_prefetch for check_in in server.check_ins] == [False, True, False]


@given(st.integers(0, 2**53))
def test_rounded_count_is_close_and_has_three_significant_bits(count):
    rounded = round_example_count(count)
    assert 9 * abs(rounded - count) <= count
    assert len(f"{rounded:b}".rstrip("0")) <= 3


@pytest.mark.parametrize(
    "values",
    [
        {"example_count": -1},
        {"example_count": 1.5},
        {"examples_per_second": 0},
        {"examples_per_second": math.nan},
    ],
)
def test_invalid_profile_is_refused(values):
    with pytest.raises(ValueError, match=f"{next(iter(values))} is"):
        TrainingProfile(**values)


@pytest.mark.parametrize("is_assigned", [False, True])
async def test_failed_second_prefetch_keeps_the_verified_file(server, is_assigned):
    client = AsyncDeviceClient(["http://a"], "job", "token", server)
    for round_id in (7, 7, 8):
        server.replies, server.has_models = [replace(INVITATION, round_id=round_id)], round_id == 7
        await client.prepare_round(await client.check_in(can_prefetch=True))
    if is_assigned:
        _, calls = await server.run_round(replace(ASSIGNMENT, round_id=8), client=client)
        assert calls == [(1, TRAINING)]
    else:
        assert compute_digest(await client.download_model(OLD_MODEL)) == OLD_MODEL.digest
