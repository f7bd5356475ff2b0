"""The device client's retries and outcomes, against scripted replies."""

import asyncio
import contextlib
import json
import threading

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.client import (
    AsyncDeviceClient,
    Outcome,
    ProtocolError,
    Response,
    RetryableError,
    TrainingResult,
)
from rookfl.client.http.outages import DeadNodeError
from rookfl.client.http.responses import ThrottledError, parse_error_response
from rookfl.client.http.transport import TransportError
from rookfl.client.prefetch import PrefetchState
from rookfl.protocol.device import (
    Aborted,
    Missing,
    Pending,
    Receipt,
    Rejection,
    RetryWindow,
)
from rookfl.protocol.errors import ErrorReply
from rookfl.tensors import decode_tensors
from testkit.scripted_transport import (
    LOST,
    RECEIPT,
    REFUSED,
    TIMEOUT,
    ScriptedTransport,
)
from tests.unit.client.scripted_device import (
    ASSIGNMENT,
    MODEL,
    MODEL_CONTENT,
    create_client,
    create_refusal,
)

MISSING = Missing(remaining_seconds=50)


@pytest.fixture(autouse=True)
def delays(monkeypatch):
    """Replaces the client's clock with one that each sleep advances. Lists the positive delays."""
    recorded_delays = []

    class Clock:
        def monotonic():
            return 1 + sum(recorded_delays)

    async def record_delay(seconds):
        if seconds > 0:
            recorded_delays.append(seconds)

    monkeypatch.setattr(asyncio, "sleep", record_delay)
    for module in (
        "device",
        "device.check_in",
        "device.downloads",
        "device.state",
        "check_ins",
        "uploads",
        "http.failover",
        "http.responses",
    ):
        monkeypatch.setattr(f"rookfl.client.{module}.time", Clock)
    return recorded_delays


def create_redirect(host):
    return ErrorReply("wrong_node", "message", retryable=True, url=f"http://{host}/update")


def train_in_place(model, settings):
    model["w"] *= 3
    return TrainingResult(model, example_count=np.int64(4))


async def complete_assignment(*replies, train=train_in_place):
    client, transport = create_client(MODEL_CONTENT, *replies)
    return await client.complete_assignment(ASSIGNMENT, train), transport


async def test_round_follows_pace_steering_and_uploads_the_delta(delays):
    assignment = msgspec.structs.replace(ASSIGNMENT, retry=RetryWindow(400, 410))
    client, transport = create_client(
        Rejection(RetryWindow(200, 210)), Pending(), assignment, MODEL_CONTENT, RECEIPT, assignment
    )
    assert (await client.run_round(train_in_place)).outcome is Outcome.ACCEPTED
    await client.wait_for_assignment()

    assert delays == [pytest.approx(205, abs=5), pytest.approx(405, abs=5)]
    assert len({request.url for request in transport.requests[:3]}) == 1
    upload, check_in = transport.requests[-2:]
    assert decode_tensors(upload.body)["w"].tolist() == [3 - 1, 6 - 2]
    assert upload.headers["Rookfl-Example-Count"] == "4"
    assert json.loads(check_in.body)["completed_round_id"] == 7
    assert json.loads(check_in.body)["highest_version"] == 5


async def test_synchronous_training_runs_off_the_event_loop():
    def train(model, settings):
        assert threading.current_thread() is not threading.main_thread()
        return TrainingResult({"w": [0.5, -1]}, 1, is_delta=True)

    _, transport = await complete_assignment(RECEIPT, train=train)
    assert decode_tensors(transport.requests[-1].body)["w"].tolist() == [0.5, -1]


@pytest.mark.parametrize("returned", [None, TrainingResult({}, example_count=0)])
async def test_declining_aborts(returned):
    async def train(model, settings):
        return returned

    result, transport = await complete_assignment(Aborted(), train=train)
    assert (result.outcome, transport.list_calls()) == (Outcome.DECLINED, ["GET a", "DELETE a"])


@pytest.mark.parametrize(
    ("train", "message_part"),
    [
        (lambda *_: 1 / 0, "division by zero"),
        (lambda model, _: (model, 1), "returned a tuple"),
        (lambda *_: TrainingResult({"w": [1]}, 1), r"'w'.*shape \(1,\)"),
        (lambda *_: TrainingResult({"v": [1, 2]}, 1), r"lacks the tensors \['w'\]"),
        (lambda model, _: TrainingResult(model, 1.5), "example_count is 1.5"),
        (lambda model, _: TrainingResult(model, True), "example_count is True"),
        (lambda model, _: TrainingResult(model, -1), "example_count is -1"),
    ],
)
async def test_training_error_aborts_and_propagates(train, message_part):
    client, transport = create_client(MODEL_CONTENT, create_refusal("round_abandoned"))
    with pytest.raises((ArithmeticError, TypeError, ValueError), match=message_part):
        await client.complete_assignment(ASSIGNMENT, train)
    assert (transport.list_calls(), client.completed_round_id) == (["GET a", "DELETE a"], 7)


async def test_lost_reply_is_resolved_without_a_second_upload():
    result, transport = await complete_assignment(LOST, RECEIPT)
    assert result.outcome is Outcome.ACCEPTED
    assert transport.list_calls()[1:] == ["PUT a", "GET b"]


async def test_upload_follows_the_new_owner_with_the_same_update_id(delays):
    result, transport = await complete_assignment(LOST, create_redirect("c"), MISSING, RECEIPT)
    assert transport.list_calls()[1:] == ["PUT a", "GET b", "GET c", "PUT c"]
    assert transport.list_update_ids() == [result.receipt.update_id] * 2
    assert delays == []


async def test_redirect_to_the_failed_node_backs_off(delays):
    _, transport = await complete_assignment(*[LOST, create_redirect("a")] * 3, MISSING, RECEIPT)
    assert transport.list_calls()[1:] == ["PUT a", *["GET b", "GET a"] * 3, "PUT a"]
    assert len(delays) == 3
    assert delays == sorted(delays)


async def test_redirect_loop_backs_off(delays):
    redirects = [create_redirect("b"), create_redirect("a")]
    _, transport = await complete_assignment(*redirects * 3, MISSING, RECEIPT)
    assert transport.list_calls()[1:] == ["PUT a", *["GET b", "GET a"] * 3, "PUT a"]
    assert len(delays) == 3


async def test_shard_that_moves_to_a_redirecting_node_is_followed_after_the_retry_timeout():
    replies = create_redirect("c"), TIMEOUT, create_redirect("a"), Aborted()
    client, transport = create_client(*replies, urls=["http://b"], retry_timeout_seconds=1)
    assert await client.abort_update(ASSIGNMENT) == Aborted()
    assert transport.list_calls() == ["DELETE a", "DELETE c", "DELETE b", "DELETE a"]


async def test_retry_timeout_raises_the_failure_of_the_owner_and_not_the_redirect_to_it():
    client, _ = create_client(TIMEOUT, create_redirect("a"), retry_timeout_seconds=1)
    with pytest.raises(RetryableError) as raised:
        await client.abort_update(ASSIGNMENT)
    assert str(raised.value) == str(TIMEOUT)


async def test_outcome_is_unknown_when_no_node_answers_until_the_round_is_over(delays):
    result, _ = await complete_assignment(*[LOST] * 200)
    assert result.outcome is Outcome.UNKNOWN
    assert sum(delays) == pytest.approx(100 + 15)


@pytest.mark.parametrize(
    ("replies", "outcome", "code"),
    [
        ([create_refusal("stale_base")], Outcome.REFUSED, "stale_base"),
        ([create_refusal("non_finite_update"), Aborted()], Outcome.REFUSED, "non_finite_update"),
        ([LOST, create_refusal("round_abandoned")], Outcome.REFUSED, "round_abandoned"),
        ([LOST, Receipt("job", 7, "p", "other", 1)], Outcome.REFUSED, "already_submitted"),
        ([LOST, Aborted()], Outcome.REFUSED, "update_aborted"),
        ([LOST, create_refusal("unauthenticated")], Outcome.UNKNOWN, "unavailable"),
    ],
)
async def test_refused_means_certainly_not_counted(replies, outcome, code):
    result, transport = await complete_assignment(*replies)
    assert (result.outcome, result.error.code, transport.replies) == (outcome, code, [])


async def test_late_device_asks_for_the_status_instead_of_uploading():
    async def train_slowly(model, settings):
        await asyncio.sleep(101)
        return TrainingResult(model, 1)

    result, transport = await complete_assignment(create_refusal("stale_base"), train=train_slowly)
    assert (result.outcome, transport.list_calls()) == (Outcome.REFUSED, ["GET a", "GET a"])


async def test_download_resumes_at_another_node():
    client, transport = create_client([MODEL_CONTENT[:10], LOST], MODEL_CONTENT[10:])
    assert await client.download_model(MODEL) == MODEL_CONTENT
    resumed = transport.requests[1]
    assert (resumed.url, resumed.headers["Range"]) == ("http://b/model", "bytes=10-")


@pytest.mark.parametrize(
    "reply",
    [MODEL_CONTENT[:-1] + b"x", MODEL_CONTENT[:-1], MODEL_CONTENT + b"x", [MODEL_CONTENT, LOST]],
)
async def test_invalid_download_restarts_from_the_first_byte(reply):
    client, transport = create_client(reply, MODEL_CONTENT)
    assert await client.download_model(MODEL) == MODEL_CONTENT
    assert "Range" not in transport.requests[1].headers


async def test_version_below_highest_version_is_never_returned():
    newer_model = msgspec.structs.replace(MODEL, version=8)
    client, transport = create_client(MODEL, newer_model, *[ASSIGNMENT] * 50, highest_version=6)
    assert await client.get_latest_version() == newer_model
    assert transport.requests[0].url.endswith("?highest_version=6")
    with pytest.raises(RetryableError, match="version_behind"):
        await client.check_in()
    assert client.highest_version == 8


async def test_failed_entry_is_avoided_by_later_requests():
    client, transport = create_client(LOST, Pending(), Pending())
    await client.check_in()
    await client.check_in()
    failed_call, second_call, third_call = transport.list_calls()
    assert failed_call != second_call == third_call


async def test_token_is_not_sent_to_a_plain_url_from_a_tls_entry():
    client, transport = create_client(MODEL_CONTENT, urls=["https://b/"])
    await client.download_model(MODEL)
    assert transport.requests[0].url == "https://b/model"


async def test_buffers_are_uploaded_as_their_concatenation():
    client, transport = create_client(RECEIPT)
    await client.upload_update(ASSIGNMENT, [b"ab", memoryview(np.zeros(1, np.float32))], 1)
    [request] = transport.requests
    assert b"".join([chunk async for chunk in request.body]) == b"ab\0\0\0\0"
    assert request.headers["Content-Length"] == "6"


@pytest.mark.parametrize("urls", [[], "http://a", ["a:80"], ["http://a/prefix"]])
def test_invalid_entry_urls_are_refused(urls):
    with pytest.raises(ValueError, match="urls is"):
        create_client(urls=urls)


@given(st.integers(300, 599), st.binary())
def test_foreign_error_response_is_retried(status, content):
    error = parse_error_response("http://a", status, content)
    assert isinstance(error, ProtocolError)
    assert isinstance(error, RetryableError)
    assert str(status) in error.message


async def read_request_body(request):
    if isinstance(request.body, bytes):
        return request.body
    return b"".join([chunk async for chunk in request.body])


@pytest.mark.parametrize(
    "content", [b"abcdefgh", [b"ab", np.frombuffer(b"cdef", "f4").data, b"gh"]]
)
async def test_upload_resumes_only_its_own_prefix(content):
    client, transport = create_client(
        *(LOST, Missing(50, "update", 3)),
        *(ErrorReply("wrong_offset", "message", retryable=True), Missing(50, "other", 5)),
        *(LOST, Missing(50, "update", 8)),
        RECEIPT,
    )
    await client.upload_update(ASSIGNMENT, content, 1, "update")
    assert [
        (request.headers.get("Rookfl-Upload-Offset"), await read_request_body(request))
        for request in transport.requests[::2]
    ] == [(None, b"abcdefgh"), ("3", b"defgh"), (None, b"abcdefgh"), ("8", b"")]


class Throttled:
    def __init__(self, transport, retry_after):
        self.transport, self.retry_after = transport, retry_after

    @contextlib.asynccontextmanager
    async def send_request(self, request):
        async with self.transport.send_request(request) as response:
            yield Response(response.status, {"retry-after": self.retry_after}, response.chunks)


def create_throttled_client(retry_after, *replies):
    overload = ErrorReply("unavailable", "message", retryable=True)
    transport = Throttled(ScriptedTransport(overload, *replies), retry_after)
    return AsyncDeviceClient(["http://a", "http://b"], "job", "token", transport)


async def test_retry_after_is_honoured_with_jitter(delays):
    for _ in range(100):
        await create_throttled_client("10", Pending()).check_in()
    assert 10 <= min(delays) < 12
    assert 18 < max(delays) <= 20


async def test_retry_after_beyond_the_retry_timeout_delays_the_next_check_in(delays):
    client = create_throttled_client("100", ASSIGNMENT)
    with pytest.raises(RetryableError):
        await client.check_in()
    await client.wait_for_assignment()
    assert delays == [60, pytest.approx(150 - 60, abs=50)]


@pytest.mark.parametrize("retry_after", ["Fri, 31 Dec 2100 23:59:59 GMT", "-1", "nan", "0"])
async def test_unusable_retry_after_gives_the_normal_backoff(delays, retry_after):
    await create_throttled_client(retry_after, Pending()).check_in()
    assert delays == [pytest.approx(0.075, abs=0.025)]


async def test_first_check_in_timeout_fails_over_at_once(delays):
    client, transport = create_client(*[TIMEOUT, Pending()] * 3)
    for _ in range(3):
        await client.check_in()
    assert (delays, transport.replies) == ([5] * 3, [])


async def test_check_in_timeouts_spread_the_retries_over_minutes_across_calls(delays):
    client, _ = create_client(*[TIMEOUT] * 200, ASSIGNMENT)
    while True:
        with contextlib.suppress(RetryableError):
            await client.wait_for_assignment()
            break
    # Each attempt takes 5 s, and after the first few the mean delay is half of 300 s.
    assert sum(delays) / 200 == pytest.approx(5 + 150, abs=35)
    assert client.check_in_sender.backoff_seconds == 0


async def test_refused_handshake_delays_a_device_for_minutes_unless_it_is_invited(delays):
    for _ in range(100):
        client, _ = create_client(REFUSED, Pending())
        with contextlib.suppress(RetryableError):
            await client.check_in()
        await asyncio.sleep(client.next_check_in_time - 1 - sum(delays))
    assert sum(delays) / 100 == pytest.approx(5 + 60, abs=20)

    delays.clear()
    client, _ = create_client(REFUSED, Pending())
    client.prefetch_state = PrefetchState("job", 7)
    await client.check_in(can_prefetch=True)
    assert delays == [5]


async def test_candidate_and_invited_device_keep_a_short_backoff(delays):
    client, _ = create_client(Pending(), REFUSED, ASSIGNMENT)
    await client.wait_for_assignment()
    assert delays == [5]

    client, transport = create_client(*[REFUSED] * 30, Pending())
    client.prefetch_state = PrefetchState("job", 7)
    while transport.replies:
        with contextlib.suppress(RetryableError):
            await client.check_in(can_prefetch=True)
    assert max(delays) <= 10


@pytest.mark.parametrize(("age_seconds", "backoff_seconds"), [(50, 5), (70, 240)])
async def test_backoff_is_short_only_while_an_assignment_is_recent(
    delays, age_seconds, backoff_seconds
):
    client, _ = create_client(ASSIGNMENT, REFUSED)
    await client.check_in()
    await asyncio.sleep(age_seconds)
    with pytest.raises((TransportError, ThrottledError)):
        await client.check_in_sender.send_check_in("http://a", b"", is_invited=False)
    assert client.check_in_sender.backoff_seconds == backoff_seconds


@pytest.mark.parametrize(
    ("reply", "age_seconds", "backoff_seconds"),
    [
        (None, 0, 240),
        (Rejection(RetryWindow(0, 0)), 70, 240),
        (Rejection(RetryWindow(0, 0)), 50, 10),
        (Pending(), 50, 10),
    ],
)
async def test_second_timeout_starts_the_long_backoff_only_for_a_first_contact(
    reply, age_seconds, backoff_seconds
):
    client, _ = create_client(*filter(None, [reply]), TIMEOUT, TIMEOUT)
    if reply:
        await client.check_in()
    await asyncio.sleep(age_seconds)
    for error_type in (TransportError, ThrottledError):
        with pytest.raises(error_type):
            await client.check_in_sender.send_check_in("http://a", b"", is_invited=False)
    assert client.check_in_sender.backoff_seconds == backoff_seconds


async def test_failover_avoids_every_node_that_is_reported_dead(delays):
    urls = [f"http://{host}" for host in "abcde"]
    for _ in range(20):
        error = DeadNodeError("http://a", urls[:-1])
        client, transport = create_client(error, MODEL_CONTENT, urls=urls)
        await client.download_model(MODEL)
        assert (transport.list_calls(), delays) == (["GET a", "GET e"], [])


async def test_transfer_tries_every_node_per_backoff_step_and_a_check_in_only_one(delays):
    replies = [ErrorReply("unavailable", "message", retryable=True)] * 3 * 7
    urls = ["http://a", "http://b", "http://c"]
    await create_client(*replies, MISSING, urls=urls)[0].get_update_status(ASSIGNMENT)
    assert len(delays) == 7
    assert max(delays) <= 1
    await create_client(*replies[:7], Pending(), urls=urls)[0].check_in()
    assert len(delays) == 7 + 7
    assert max(delays) > 3


async def test_redirected_device_stays_at_its_aggregator_until_a_rejection_or_a_failure():
    redirect, rejection = create_redirect("c"), Rejection(RetryWindow(0, 0))
    replies = [redirect, Pending(), Pending(), rejection, redirect, Pending(), LOST, Pending()]
    client, transport = create_client(*replies, urls=["http://a"])
    for _ in range(5):
        await client.check_in()
    assert [call[-1] for call in transport.list_calls()] == list("acccacca")
