"""The device client in a job with secure aggregation, against scripted replies."""

import asyncio
import itertools
import json
import random

import numpy as np
import pytest
from msgspec.structs import replace

from rookfl.client import (
    AsyncDeviceClient,
    Outcome,
    RefusalError,
    SecureDevice,
    TrainingResult,
    encode_delta,
    open_secure_device,
)
from rookfl.client.persistent import PersistentDevice
from rookfl.client.secure.history import ReportHistory
from rookfl.core.masking.descriptor import Attempt, MaskingError
from rookfl.core.records.outliers import OutlierRule
from rookfl.core.secure.rotation import unrotate_words
from rookfl.protocol.device import (
    Aborted,
    Assignment,
    Missing,
    ModelVersion,
    RetryWindow,
    SecureAssignment,
)
from rookfl.protocol.secure.reports import parse_report
from rookfl.tensors import compute_digest, encode_tensors
from testkit.masking import HolderKeys, create_parameters
from testkit.scripted_transport import LOST, RECEIPT, ScriptedTransport

BASE = np.random.default_rng(0).standard_normal(2048, np.float32)
CONTENT = encode_tensors({"w": BASE})
MODEL = ModelVersion(5, compute_digest(CONTENT), len(CONTENT), "http://a/model")
ATTEMPT = Attempt("job", 7, 5, MODEL.digest)
TRAINING = {"learning_rate": 0.1, "max_step_count": 8}
PARAMETERS = create_parameters(
    BASE.size, scale=1000.0, outlier_rule=OutlierRule("none", None, False, 0.0), training=TRAINING
)
PLAIN = Assignment("job", 7, "ticket", MODEL, "http://a/update", 100, {}, RetryWindow(0, 0))
HOLDERS = HolderKeys()
PINS = [key.hex() for key in HOLDERS.public_keys]


def create_assignment(holders=HOLDERS, attempt=ATTEMPT, counts=(0, 0, 0, 0)):
    descriptor = holders.create_training_descriptor(PARAMETERS, attempt, counts)
    settings = {"training": PARAMETERS.training, "metric_ranges": PARAMETERS.metric_ranges}
    return replace(PLAIN, secure=SecureAssignment(descriptor, 0, 3), metrics=("loss",), **settings)


ASSIGNMENT = create_assignment()


def create_client(*replies, holder_keys=PINS, secure=None):
    secure = secure or SecureDevice(bytes(32), ReportHistory(), holder_keys=holder_keys)
    transport = ScriptedTransport(*replies)
    return AsyncDeviceClient(["http://a"], "job", "token", transport, secure=secure), transport


def add_constant(model, settings):
    return TrainingResult({"w": model["w"] + 0.125}, 9, metrics={"loss": 2.5})


def fail_training(model, settings):
    raise AssertionError("the device trained")


async def test_upload_is_the_masked_weighted_delta_and_has_no_metrics_header():
    client, transport = create_client(ASSIGNMENT, CONTENT, RECEIPT)
    assert (await client.run_round(add_constant)).outcome is Outcome.ACCEPTED

    check_in, _, upload = transport.requests
    assert "masked" in json.loads(check_in.body)["encodings"]
    assert "Rookfl-Metrics" not in upload.headers
    descriptor = ASSIGNMENT.secure.descriptor
    report = parse_report(descriptor, upload.body)
    assert report.header.update == (upload.headers["Rookfl-Update-Id"], 0, 3 * min(9, 4))
    assert HOLDERS.open_envelope(descriptor, report, 0).token == "token"
    words, _ = HOLDERS.unmask_report(descriptor, report)
    assert np.abs(unrotate_words(words, 1) / (12 * 1000) - 0.125).max() < 1e-3


@pytest.mark.parametrize(
    ("assignment", "message"),
    [
        (PLAIN, "has no secure aggregation"),
        (create_assignment(HolderKeys("other")), "is not pinned"),
        (create_assignment(counts=(0, None, None, 0)), "at least 3"),
        (create_assignment(attempt=replace(ATTEMPT, round_id=6)), "differs from the assignment"),
        (create_assignment(attempt=replace(ATTEMPT, job_id="x")), "differs from the assignment"),
        (replace(ASSIGNMENT, evaluated_models=(MODEL,)), "plan is invalid"),
        (replace(ASSIGNMENT, secure=replace(ASSIGNMENT.secure, slice_index=1)), "slice_index"),
        (replace(ASSIGNMENT, training=TRAINING | {"learning_rate": 0.0}), "'learning_rate'"),
        (replace(ASSIGNMENT, training=TRAINING | {"max_step_count": 0}), "'max_step_count'"),
        (replace(ASSIGNMENT, training=TRAINING | {"epoch_count": 1}), "'epoch_count'"),
        (replace(ASSIGNMENT, training={}), "'learning_rate'"),
        (replace(ASSIGNMENT, frozen_tensors=("w",)), "frozen_tensors"),
        (replace(ASSIGNMENT, metrics=()), "metrics or metric_ranges"),
        (replace(ASSIGNMENT, metric_ranges={}), "metrics or metric_ranges"),
    ],
)
async def test_pinned_device_aborts_any_other_assignment_before_it_trains(assignment, message):
    client, transport = create_client(Aborted())
    result = await client.complete_assignment(assignment, fail_training)
    assert (result.outcome, result.error.code) == (Outcome.DECLINED, "unsafe_assignment")
    assert message in result.error.message
    assert transport.list_calls() == ["DELETE a"]


async def test_single_steps_cannot_send_a_plain_delta():
    client, transport = create_client()
    with pytest.raises(RefusalError, match="has no secure aggregation"):
        await client.upload_update(PLAIN, CONTENT, 1)
    with pytest.raises(ValueError, match="uses secure aggregation"):
        await client.upload_update(ASSIGNMENT, CONTENT, 1)
    with pytest.raises(ValueError, match="uses secure aggregation"):
        encode_delta({"w": BASE}, ASSIGNMENT)
    assert not transport.requests


async def test_client_without_a_key_declares_no_support_and_declines():
    transport = ScriptedTransport(ASSIGNMENT, Aborted())
    result = await AsyncDeviceClient(["http://a"], "job", "t", transport).run_round(fail_training)
    assert "masked" not in json.loads(transport.requests[0].body)["encodings"]
    assert (result.outcome, result.error.code) == (Outcome.DECLINED, "unsafe_assignment")


@pytest.mark.parametrize(
    ("holder_keys", "assignment"),
    [(None, PLAIN), (None, ASSIGNMENT), ([["00" * 32, PINS[0]], *PINS[1:]], ASSIGNMENT)],
)
async def test_unpinned_devices_and_rotated_pins_take_part(holder_keys, assignment):
    client, _ = create_client(CONTENT, RECEIPT, holder_keys=holder_keys)
    assert (await client.complete_assignment(assignment, add_constant)).outcome is Outcome.ACCEPTED


async def test_work_plan_may_change_the_step_count_and_the_batch_size():
    client, _ = create_client(CONTENT, RECEIPT)
    assignment = replace(ASSIGNMENT, training=TRAINING | {"max_step_count": 20, "batch_size": 3})
    assert (await client.complete_assignment(assignment, add_constant)).outcome is Outcome.ACCEPTED


@pytest.mark.parametrize("holder_keys", [[], PINS[:3], "abcd", [*PINS[:3], "00"]])
def test_invalid_pins_are_an_error(holder_keys):
    with pytest.raises(ValueError, match="holder_keys"):
        create_client(holder_keys=holder_keys)


@pytest.mark.parametrize(
    ("delta", "code", "cause"),
    [
        (BASE * np.nan, "non_finite_update", "non_finite_update"),
        (BASE, "outlier_update", "weights"),
    ],
)
async def test_faulty_delta_is_aborted_with_only_its_cause(delta, code, cause):
    client, transport = create_client(CONTENT, Aborted())
    result = await client.complete_assignment(
        ASSIGNMENT, lambda *_: TrainingResult({"w": delta}, 1, is_delta=True)
    )
    assert (result.outcome, result.error.code) == (Outcome.DECLINED, code)
    abort = transport.requests[-1]
    assert (abort.method, abort.body) == ("DELETE", None)
    assert abort.headers.get("Rookfl-Abort-Cause") == cause


async def test_restarted_device_keeps_its_key_and_avoids_a_second_released_sum(tmp_path):
    public_keys = set()
    for counts, replies, outcome in [
        ((9, 0, 0, None), (CONTENT, RECEIPT), Outcome.ACCEPTED),
        ((9, 0, 0, 0), (CONTENT, RECEIPT), Outcome.ACCEPTED),
        # The highest count has not changed.
        ((9, 0, 0, 1), (Aborted(),), Outcome.DECLINED),
    ]:
        secure = open_secure_device(tmp_path, holder_keys=PINS)
        public_keys.add(secure.public_key)
        client, _ = create_client(*replies, secure=secure)
        result = await client.complete_assignment(create_assignment(counts=counts), add_constant)
        assert result.outcome is outcome
    assert "may be in a released sum" in result.error.message
    assert len(public_keys) == 1
    assert (tmp_path / "secure.key").stat().st_mode & 0o077 == 0


def test_history_accepts_later_bases_and_keeps_jobs_apart():
    history = ReportHistory()
    for count, changes in enumerate([{}, {"job_id": "x"}, {"base_version": 6}]):
        history.record_attempt(HOLDERS.create_descriptor(replace(ATTEMPT, **changes), [count] * 4))
    for changes in {}, {"base_version": 6, "base_digest": "00"}:
        with pytest.raises(MaskingError, match="earlier or different base"):
            history.check_attempt(HOLDERS.create_descriptor(replace(ATTEMPT, **changes), [2] * 4))


def test_no_schedule_puts_a_device_into_two_endorsed_lists():
    """One holder states any count and endorses everything. The others follow their rules."""
    generator, repeat_count = random.Random(0), 0
    for _ in range(1500):
        faulty_index, counts = generator.randrange(4), [generator.randrange(2) for _ in range(4)]
        attempts = [([None] * 4, {faulty_index}) for _ in range(3)]
        for index in range(4):
            # Each holder sees the attempts in its own order, and a new key ends the previous one.
            for stated, endorsers in generator.sample(attempts, generator.choice([2, 3, 3])):
                stated[index] = 1 if index == faulty_index else counts[index]
                if generator.random() < 0.4:
                    endorsers.add(index)
                    counts[index] += 1
        history, released = ReportHistory(), []
        for stated, endorsers in attempts:
            try:
                history.record_attempt(HOLDERS.create_descriptor(ATTEMPT, stated))
            except MaskingError:
                continue
            released.append(sum(stated[index] is not None for index in endorsers) >= 3)
        assert sum(released) <= 1
        repeat_count += len(released) > 1 and any(released)
    assert repeat_count > 20


def create_persistent_device(directory, transport, holder_keys=PINS):
    async def get_token(is_refresh):
        return "token"

    secure = open_secure_device(directory, holder_keys=holder_keys)
    return PersistentDevice(["http://a"], "job", get_token, directory, transport, secure=secure)


async def interrupt_upload(directory, holder_keys=PINS):
    transport = ScriptedTransport(ASSIGNMENT, CONTENT, *itertools.repeat(LOST, 100))
    device = create_persistent_device(directory, transport, holder_keys)
    task = asyncio.create_task(device.run_round(add_constant))
    while not transport.list_update_ids():
        assert not task.done()
        await asyncio.sleep(0.01)
    task.cancel()
    await asyncio.wait([task])
    return transport


@pytest.mark.parametrize("earlier_keys", [PINS, None])
async def test_stored_report_is_withdrawn_if_its_holder_is_not_pinned(tmp_path, earlier_keys):
    (update_id,) = (await interrupt_upload(tmp_path, earlier_keys)).list_update_ids()
    transport = ScriptedTransport(Missing(50, update_id, 0), RECEIPT)
    device = create_persistent_device(tmp_path, transport, [*PINS[:3], bytes(32).hex()])
    result = (await device.run_round(fail_training)).round_result
    assert not transport.list_update_ids()
    assert result.outcome is Outcome.REFUSED
    assert "of key holder 3 is not pinned" in str(result.error)


async def test_persistent_device_resumes_with_the_same_bytes(tmp_path):
    first = await interrupt_upload(tmp_path)
    (update_id,) = first.list_update_ids()
    second = ScriptedTransport(Missing(50, update_id, 1000), RECEIPT)
    result = await create_persistent_device(tmp_path, second).run_round(fail_training)
    assert result.round_result.receipt.update_id == update_id
    body = first.requests[2].body
    assert second.requests[-1].body == body[1000:]
    report = parse_report(ASSIGNMENT.secure.descriptor, body)
    assert HOLDERS.open_envelope(ASSIGNMENT.secure.descriptor, report, 3).token == "token"
