"""The export of metrics, the blocking operator client and the estimate of `job wait`."""

import csv
import inspect

import pytest
from msgspec import structs
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from tensorboard.util.tensor_util import make_ndarray

from rookfl.cli.job.status import format_estimate
from rookfl.client import BlockingOperatorClient, OperatorClient, RefusalError, TrainingResult
from rookfl.client.tensorboard import write_events
from rookfl.core.config import TargetingConfig
from rookfl.protocol.metrics import MetricRow
from testkit.jobs import WAIT_TIMEOUT_SECONDS, send_request
from testkit.operations import run_command

LOSSES = [4.0, 2.5, 1.0]


async def test_exported_metrics_are_the_reported_ones(create_job, tmp_path):
    job = await create_job(1, 1, min_metric_group_size=1)
    for version, loss in enumerate(LOSSES, 1):
        [device] = await job.open_round()
        await device.client.complete_assignment(
            device.assignment,
            lambda model, _, loss=loss: TrainingResult(model, 1, metrics={"loss": loss}),
        )
        record = await job.operator.wait_for_version(job.job_id, version, WAIT_TIMEOUT_SECONDS)
    expected = pytest.approx(dict(enumerate(LOSSES)), abs=1e-4)

    lines = (await run_command(job, "job", "export", job.job_id)).splitlines()
    rows = list(csv.DictReader(lines))
    assert len(rows) == 2 * len(LOSSES)
    assert {int(r["version"]): float(r["mean"]) for r in rows if r["stratum"] == "all"} == expected
    url = f"{job.cluster.operator_urls[0]}/v1/jobs/{job.job_id}/metrics?format=csv"
    token = job.cluster.operator_token
    reply = await send_request(job.transport, "GET", url + "&first_version=1&count=1", token)
    assert reply.body.decode().splitlines() == [lines[0], *lines[3:5]]
    assert (await send_request(job.transport, "GET", url + "&count=0", token)).status == 400
    assert await job.operator.list_metrics(job.job_id, first_version=3) == []

    for _ in range(2):
        await run_command(job, "job", "export", job.job_id, f"--tensorboard={tmp_path}")
    accumulator = EventAccumulator(str(tmp_path / job.job_id)).Reload()
    assert set(accumulator.Tags()["tensors"]) == {"loss", f"loss/{rows[1]['stratum']}"}
    events = accumulator.Tensors("loss")
    assert len(events) == len(LOSSES)
    assert {event.step: float(make_ndarray(event.tensor_proto)) for event in events} == expected
    assert events[-1].wall_time == record.published_unix_time


async def test_blocking_client_has_every_method_and_works_inside_an_event_loop(create_job):
    job = await create_job(1, 1)
    with BlockingOperatorClient(job.cluster.operator_urls, job.cluster.operator_token) as client:
        for name in (name for name in dir(OperatorClient) if not name.startswith("_")):
            assert name in dir(client)
            expected = inspect.signature(getattr(job.operator, name))
            assert inspect.signature(getattr(client, name)) == expected
        with pytest.raises(TimeoutError):
            client.wait_for_version(job.job_id, 1, timeout_seconds=0.1)
        with pytest.raises(RefusalError, match="unknown_job"):
            client.get_job("absent")
        assert client.pause_job(job.job_id).state == "paused"
        assert not hasattr(client, "absent")


async def test_estimate_follows_the_time_per_version(create_job):
    job = await create_job(1, 1)
    status = await job.operator.get_job(job.job_id)
    status = structs.replace(status, disk=structs.replace(status.disk, seconds_per_version=180))
    assert format_estimate(status, 25) == "about 1:15:00 left"
    assert format_estimate(await job.operator.pause_job(job.job_id), 25) == ""


def test_running_tensorboard_reads_later_exports(tmp_path):
    rows = [MetricRow(**dict.fromkeys(MetricRow.__struct_fields__, step)) for step in range(6)]
    rows = [structs.replace(row, metric="loss", stratum="all") for row in rows]
    accumulator = EventAccumulator(str(tmp_path))
    for start, stop in [(0, 2), (0, 2), (0, 4), (4, 6)]:
        write_events(rows[start:stop], tmp_path)
        assert [event.step for event in accumulator.Reload().Tensors("loss")] == list(range(stop))
    assert [e.step for e in EventAccumulator(str(tmp_path)).Reload().Tensors("loss")] == [4, 5]


async def test_commands_escape_the_control_characters_of_settings(create_job):
    text = "1\x1b[2J\x9b\r\nForged"
    job = await create_job(1, 1, targeting=TargetingConfig(app_versions=(text,)))
    await job.operator.update_config(job.job_id, {"targeting": {"app_versions": [text, "2"]}})
    for command in (["job", "status"], ["job", "pause"], ["audit", "list"]):
        lines = (await run_command(job, *command, job.job_id)).split("\n")
        assert all(line.isprintable() and not line.startswith("Forged") for line in lines)
        assert any("Forged" in line for line in lines)
