"""`rookfl job`, `rookfl verify`, `rookfl token` and the quickstart example, as subprocesses."""

import json
import os
import secrets
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from rookfl.auth.tokens import verify_device_token
from rookfl.client import RefusalError
from testkit.jobs import (
    WAIT_TIMEOUT_SECONDS,
    Device,
    Job,
    create_config,
    decode_values,
    encode_values,
)

QUICKSTART_DIRECTORY = Path(__file__).parents[3] / "examples" / "quickstart"


@pytest.fixture
def run_python(cluster, tmp_path):
    def run_process(*arguments, exit_code=0):
        process = subprocess.run(
            [sys.executable, *map(str, arguments)],
            cwd=tmp_path,
            env=os.environ | {"ROOKFL_CLUSTER": str(cluster.directory)},
            capture_output=True,
            text=True,
            timeout=WAIT_TIMEOUT_SECONDS,
        )
        assert process.returncode == exit_code, process.stderr
        assert "Traceback" not in process.stderr
        return process.stdout if exit_code == 0 else process.stdout + process.stderr

    return run_process


@pytest.fixture
def run_command(run_python):
    return lambda *arguments, **options: run_python("-m", "rookfl", *arguments, **options)


async def publish_versions(job, count):
    for _ in range(count):
        await job.open_round()
        await job.report_updates(({"w": [2]}, 1))
    await job.wait_for_values(count)


def test_quickstart_learns_the_line(cluster, run_python, run_command, tmp_path):
    run_python(QUICKSTART_DIRECTORY / "create_model.py")
    config_file = QUICKSTART_DIRECTORY / "job.toml"
    output = run_command("job", "create", "--model", "line.safetensors", "--config", config_file)
    assert "Job      line" in output
    run_python(QUICKSTART_DIRECTORY / "run_devices.py", cluster.directory)

    report = json.loads(run_command("verify", "line", "--json"))
    assert report["rederived_versions"] == [1, 2, 3, 4, 5]
    run_command("job", "fetch", "line")
    values = decode_values((tmp_path / "line-v5.safetensors").read_bytes())
    assert values == {"slope": pytest.approx(3, abs=0.1), "intercept": pytest.approx(-1, abs=0.1)}


def test_create_uses_defaults_and_derives_the_job_id(run_command, tmp_path):
    suffix = secrets.token_hex(4)
    model_file = tmp_path / f"My Model.{suffix}.safetensors"
    model_file.write_bytes(encode_values({"w": [1]}))
    status = json.loads(run_command("job", "create", "--model", model_file, "--json"))
    assert (status["job_id"], status["config"]["quorum"]) == (f"my-model-{suffix}", 3000)
    assert f"my-model-{suffix}" in run_command("job", "list")


async def test_status_warns_when_clip_norm_limits_most_updates(create_job, run_command):
    job = await create_job(cohort_size=1, quorum=1, model={"w": [100]}, clip_norm=0.5)
    assert "Warning" not in run_command("job", "status", job.job_id)
    await publish_versions(job, 1)
    assert "norm is 2, and clip_norm limits it to 0.5" in run_command("job", "status", job.job_id)


async def test_status_names_the_reason_while_attempts_are_abandoned(create_job, run_command):
    job = await create_job(cohort_size=1, quorum=1, model={"w": [100]})
    for _ in range(2):
        await job.open_round()
        await job.report_updates()
        await job.wait_for_round_end()
    await job.open_round()
    status = await job.operator.get_job(job.job_id)
    assert status.state == "running"
    assert status.ended_rounds[-1].abandon_reason in status.failure_reason
    assert f"failing: {status.failure_reason}; round 3" in run_command("job", "status", job.job_id)

    await job.report_updates(({"w": [1]}, 1))
    status, _ = await job.wait_for_round_end()
    assert (status.latest.version, status.failure_reason) == (1, None)


def test_create_names_the_cause_of_each_error(run_command, tmp_path):
    (tmp_path / "model.safetensors").write_bytes(encode_values({"w": [1]}))
    (tmp_path / "job.toml").write_text("qourum = 3")
    for arguments, exit_code, message_part in [
        (["--model", "absent.safetensors"], 2, "absent.safetensors"),
        (["--model", "job.toml"], 1, "not a safetensors file"),
        (["--model", "model.safetensors", "--config", "job.toml"], 1, "qourum"),
        (["--model", "model.safetensors", "--job-id", "../Jobs"], 1, "job ID '../Jobs'"),
    ]:
        assert message_part in run_command("job", "create", *arguments, exit_code=exit_code)


async def test_status_and_fetch(create_job, run_command, tmp_path):
    job = await create_job(cohort_size=1, quorum=1, model={"w": [100]}, max_version=2)
    await publish_versions(job, 2)

    output = run_command("job", "status", job.job_id)
    assert "finished" in output
    assert "published with 1 updates from 1 invited devices (version 2)" in output
    assert json.loads(run_command("job", "status", job.job_id, "--json"))["latest"]["version"] == 2
    assert job.job_id in [row["job_id"] for row in json.loads(run_command("job", "list", "--json"))]

    assert "1 updates, effective sample size 1.0" in run_command("job", "strata", job.job_id)

    run_command("job", "fetch", job.job_id, "--version", 1, "-o", "model")
    assert decode_values((tmp_path / "model").read_bytes()) == {"w": [102]}
    result = json.loads(run_command("job", "fetch", job.job_id, "--manifest", "--json"))
    assert json.loads((tmp_path / result["path"]).read_text())["version"] == 2
    assert "not_found" in run_command("job", "fetch", job.job_id, "--version", 3, exit_code=1)
    assert "unknown_job" in run_command("job", "status", "absent", exit_code=1)


async def test_verify_selects_versions(create_job, run_command):
    job = await create_job(cohort_size=1, quorum=1, model={"w": [100]})
    await publish_versions(job, 3)
    for text, expected_versions in [("2", [2]), ("2-3", [2, 3]), ("0", [])]:
        report = json.loads(run_command("verify", job.job_id, "--version", text, "--json"))
        assert report["rederived_versions"] == expected_versions
    assert "3 re-derived, 1 only chain-checked, 0 failed" in run_command("verify", job.job_id)
    assert "not published" in run_command("verify", job.job_id, "--version", "4", exit_code=1)
    assert "FIRST-LAST" in run_command("verify", job.job_id, "--version", "3-1", exit_code=2)


async def test_verify_reports_pruned_versions(create_job, run_command):
    job = await create_job(1, 1, {"w": [100]}, verifiable_version_count=1)
    await publish_versions(job, 3)
    record = await job.operator.get_version(job.job_id, 1)
    with pytest.raises(RefusalError, match="not_found"):
        await job.operator.get_blob(job.job_id, 1, record.sum_digest)
    output = run_command("verify", job.job_id)
    assert (
        "Version 1: only chain-checked (its sum or optimizer state is pruned or forbidden)"
        in output
    )
    assert "Version 3: re-derived from 1 updates" in output


async def test_verify_fails_on_a_corrupt_model(create_cluster, transport, run_command):
    cluster = create_cluster()
    job = Job(cluster, transport)
    await job.create(create_config(cohort_size=1, quorum=1), {"w": [100]})
    await publish_versions(job, 1)
    digest = (await job.operator.get_version(job.job_id, 0)).model_digest
    paths = list(cluster.directory.rglob(f"*{digest}*"))
    assert len(paths) >= 2
    for path in paths:
        path.write_bytes(encode_values({"w": [101]}))
    output = run_command("verify", "--cluster", cluster.directory, "--version", 1, exit_code=1)
    assert "Version 1: FAILED" in output


def test_token_identifies_the_device(cluster, run_command):
    token = run_command("token", "phone 7").strip()
    assert verify_device_token(cluster.device_key, token) == "phone 7"
    assert json.loads(run_command("token", "phone 7", "--json"))["device_id"] == "phone 7"


def test_url_option_reports_an_unreachable_cluster_and_a_wrong_token(
    cluster, run_command, tmp_path
):
    (tmp_path / "wrong.token").write_text("x" * 40)
    arguments = ["job", "list", "--operator-token-file", "wrong.token", "--url"]
    assert "unauthenticated" in run_command(*arguments, cluster.operator_urls[0], exit_code=1)
    with socket.socket() as unused_port:
        unused_port.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{unused_port.getsockname()[1]}"
        assert "no coordinator answered" in run_command(*arguments, url, exit_code=1)


async def test_control_commands(create_job, run_command, tmp_path):
    job = await create_job(cohort_size=1, quorum=1, model={"w": [100]})
    await publish_versions(job, 4)

    def run_job_command(name, *arguments):
        return json.loads(run_command("job", name, job.job_id, *arguments, "--json"))

    assert run_job_command("wait", "--version", 4)["latest"]["version"] == 4
    arguments = "job", "wait", job.job_id, "--timeout", 0.2
    assert "version 5 was not published" in run_command(*arguments, exit_code=1)
    assert "State    paused" in run_command("job", "pause", job.job_id)
    assert run_job_command("resume")["state"] == "running"

    (tmp_path / "changes.toml").write_text("deadline_seconds = 7\nupload_encoding = 'int3'")
    output = run_command("job", "update", job.job_id, "--config", "changes.toml", exit_code=1)
    assert all(part in output for part in ("changes.toml", "upload_encoding", "int4"))
    arguments = "--set", "upload_encoding=int8", "--set", "optimizer.momentum=0.5"
    config = run_job_command("update", "--config", "changes.toml", *arguments)["config"]
    assert (config["deadline_seconds"], config["upload_encoding"]) == (7, "int8")
    assert config["optimizer"] == {"kind": "average", "learning_rate": 1, "momentum": 0.5}
    config = run_job_command("update", "--unset", "deadline_seconds")["config"]
    assert config["deadline_seconds"] == 150

    assert run_job_command("rollback", "--to", 2)["latest"]["version"] == 5
    assert "Version 5: identical to version 2" in run_command("verify", job.job_id)
    assert "models before version 2" in run_command("job", "prune", job.job_id, "--before", 2)
    assert run_job_command("stop")["state"] == "stopped"
    assert "is stopped" in run_command("job", "wait", job.job_id, exit_code=1)


async def test_metrics_are_weighted_and_small_groups_are_withheld(create_job, run_command):
    job = await create_job(6, 6, {"w": [100]}, min_metric_group_size=2)
    reports = [
        ("en", 1, '{"accuracy": 0.25, "loss": 100}'),
        ("en", 3, '{"accuracy": 0.75, "loss": 4, "unknown": 1}'),
        ("fr", 2, '{"accuracy": 0, "loss": 50}'),
        ("de", 2, '{"accuracy": 0.5}'),
        ("de", 1, None),
        ("en", 1, "{}"),
    ]
    for device, (locale, _, _) in zip(job.devices, reports, strict=True):
        device.set_locale(locale)
    devices = await job.open_round()
    assert devices[0].assignment.metrics == ("accuracy", "loss")
    body = encode_values({"w": [1]})
    reply = await devices[0].send_upload(body, {"Rookfl-Metrics": '{"loss": NaN}'})
    reply.assert_refusal(400, "invalid_request", "Rookfl-Metrics")
    for device, (_, count, text) in zip(devices, reports, strict=True):
        headers = {"Rookfl-Example-Count": str(count), "Rookfl-Metrics": text}
        assert (await device.send_upload(body, headers)).status == 200
    await job.wait_for_values(1)

    evaluation = json.loads(run_command("job", "metrics", job.job_id, "--json"))["0"]
    assert evaluation["accuracy"] == {
        "mean": (0.25 + 3 * 0.75 + 2 * 0.5) / 8,
        "device_count": 4,
        "strata": {
            "en/0": {"mean": 0.625, "device_count": 2},
            "other": {"mean": 0.25, "device_count": 2},
        },
        "weight_shares": {"en/0": (1 + 3) / 8, "other": (2 + 2) / 8},
    }
    # Subtracting "en/0" from the mean would reveal the single French device.
    assert evaluation["loss"]["mean"] == pytest.approx((100 + 3 * 4 + 2 * 50) / 6)
    assert list(evaluation["loss"]["strata"]) == ["other"]
    assert "en/0" in run_command("job", "metrics", job.job_id, "--version", 0)


async def test_private_job_shows_its_budget_and_verifies(cluster, transport, tmp_path, run_command):
    job = Job(cluster, transport)
    (tmp_path / "model.safetensors").write_bytes(encode_values({"w": [1, 2]}))
    text = "cohort_size = 1\nquorum = 1\ncheck_in_period_seconds = 0\n"
    text += "selection_window_seconds = 0.1\n[privacy]\nepsilon = 5\ndelta = 1e-8\n"
    (tmp_path / "undeclared.toml").write_text(text)
    (tmp_path / "job.toml").write_text(text + "[optimizer]\nfine_tune = true\n")
    (tmp_path / "adaptive.toml").write_text("adaptive_clipping = true\n" + text)
    arguments = "job", "create", "--job-id", job.job_id, "--model", "model.safetensors", "--config"
    assert "would reveal the norms" in run_command(*arguments, "adaptive.toml", exit_code=1)
    refusal = run_command(*arguments, "undeclared.toml", exit_code=1)
    assert "fine_tune = false" in refusal
    assert "fine_tune = true" in refusal
    assert "epsilon 0 of 5 at delta 1e-08, 0 of 200 rounds" in run_command(*arguments, "job.toml")

    job.devices = [Device(job, "device")]
    await job.open_round()
    await job.report_updates(({"w": [1, -1]}, 1))
    await job.wait_for_values(1)
    output = run_command("job", "status", job.job_id)
    # The first round has 1 / 2.07 of the squared sensitivity of all 200.
    assert "Privacy  epsilon 3.37 of 5 at delta 1e-08, 1 of 200 rounds" in output
    assert "1 re-derived" in run_command("verify", job.job_id)
