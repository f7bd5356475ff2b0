"""The features that a script requires must occur under faults, and must delay no command."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from rookfl.core.config import JobConfig
from tests.robustness.commands import CommandSender
from tests.robustness.history import Command, Exchange, Fault, HistoryWriter, Run, read_history
from tests.robustness.observer import HistoryFollower


@pytest.fixture
def writer(tmp_path):
    writer = HistoryWriter(tmp_path, "events")
    writer.write_event(Fault(kind="kill/aggregator", start=10, end=20))
    yield writer
    writer.close()


def write_features(writer, time, round_id=1):
    ended = {"round_id": round_id, "phase": "published", "phase_started_at": 1, "deadline": 2}
    copy = {"difference": {"base_digest": "a", "digest": "b"}}
    reply = {"ended_rounds": [ended], "quantized_model": copy}
    request = {"client": "phone", "method": "GET", "url": "", "start": time, "end": time}
    writer.write_event(Exchange(**request, reply=reply, content_digest="b"))


def test_features_before_the_first_fault_do_not_count(tmp_path, writer):
    follower = HistoryFollower(tmp_path)
    for time, round_id, expected in [
        (5, 1, set()),
        (15, 1, {"difference_download"}),
        (16, 2, {"difference_download", "early_close"}),
    ]:
        write_features(writer, time, round_id)
        follower.read_new_events()
        assert follower.features == expected


async def test_missing_difference_defers_only_the_download_encoding(tmp_path, writer):
    config = JobConfig(download_encoding="int8")
    run = Run(format_version=2, job_id="job", seed=0, parameter_count=1, config=config, start=0)
    operator = AsyncMock()
    operator.update_config.return_value.configure_mock(ended_rounds=[], active_round=None)
    sender = CommandSender(run, operator, writer, None, HistoryFollower(tmp_path))
    sender._draw_changes = [{}, {"download_encoding": "float32", "max_example_count": 8}].pop

    await asyncio.wait_for(sender._send_command("update"), 30)
    write_features(writer, 15)
    await sender._send_command("update")

    configs = [command.config for command in read_history(tmp_path).select_events(Command)]
    actual = [(item.download_encoding, item.max_example_count) for item in configs]
    assert actual == [("int8", 8), ("float32", 8)]
