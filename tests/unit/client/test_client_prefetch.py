"""An invited device's prefetch, report and work, against a fake server with a simulated clock."""

import asyncio
import contextlib
import json
import math
from operator import itemgetter
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.client import (
    AsyncDeviceClient,
    TrainingProfile,
    TrainingResult,
)
from rookfl.client.flower import adapt_client
from rookfl.client.persistent import PersistentDevice
from rookfl.client.training_profile import round_example_count
from rookfl.protocol import device as wire
from rookfl.tensors import compute_digest
from tests.unit.client.prefetch_server import (
    ASSIGNMENT,
    INVITATION,
    NEW_MODEL,
    NO_DELAY,
    OLD_MODEL,
    SIZE,
    TRAINING,
    FakeServer,
    replace,
)

FIRST_RANGE_SIZE = math.ceil(SIZE / 16)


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
