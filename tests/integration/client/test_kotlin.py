"""The Kotlin client on a real cluster: restarts, tokens, cancellation, limits and memory."""

import asyncio
import json
import math
from pathlib import Path

import numpy as np
import pytest
from aiohttp import web

from rookfl.client import issue_device_token
from rookfl.core.config import TargetingConfig
from rookfl.simulator.model import SgdSettings, create_model, evaluate_model, train_model
from rookfl.tensors import encode_tensors
from testkit.conformance import MODEL, check_values, list_reports
from testkit.device_process import read_events, start_device_process
from testkit.fault_proxy import FaultProxy
from testkit.jobs import encode_values
from testkit.operations import run_command
from testkit.restores import delete_and_restore_job
from testkit.waiting import WAIT_TIMEOUT_SECONDS, wait_until
from tests.integration.client import kotlin_devices
from tests.integration.client.kotlin_devices import CONTENT, list_names, list_sizes
from tests.integration.coordinator.blobs import publish_versions
from tests.integration.coordinator.leader.job_setup import refresh_aggregators
from tests.programs import build_kotlin_client

start_device = kotlin_devices.start_device
run_device = kotlin_devices.run_device

DAY_MILLISECONDS = 86_400_000


async def test_device_killed_at_every_step_repeats_no_completed_work(
    create_job, start_device, run_device, tmp_path
):
    job = await create_job(1, 1, CONTENT, max_version=1, clip_norm=1000)
    # The first download is the range that measures the link.
    faults = [("download", "none"), ("download", "stall_body")]
    faults += [("upload", "stall_request"), ("upload", "stall_reply")]
    range_size = math.ceil(len(CONTENT) / 16)
    stalled_size = range_size + (len(CONTENT) - range_size) // 2
    async with FaultProxy(job.cluster, faults) as proxy:
        async with start_device(job, proxy):
            await wait_until(lambda: list_sizes(tmp_path, "*.partial") == [stalled_size])
        async with start_device(job, proxy, trainer="block") as process:
            await read_events(process, "training")
        # A second training would block, so the last two runs use the stored update.
        for trainer in ("default", "block"):
            proxy.stalled.clear()
            async with start_device(job, proxy, trainer=trainer):
                await wait_until(proxy.stalled.is_set)
        [update_size] = list_sizes(tmp_path, "update.*")
        events = await run_device(job, proxy, trainer="block")

    assert list_names(events) == ["accepted", "job_finished"]
    ranges = proxy.list_header_values("download", "Range")
    assert ranges[:2] == [f"bytes=0-{range_size - 1}", f"bytes={range_size}-"]
    assert ranges[2].startswith(f"bytes={stalled_size}-")
    _, upload = proxy.list_exchanges("upload")
    assert int(upload.request.headers["Rookfl-Upload-Offset"]) + len(upload.body) == update_size
    check_values(await job.wait_for_values(1), "float32")
    assert await job.get_update_ids(1) == [events[0]["update_id"]]
    assert list_sizes(tmp_path, "update.*") == []


async def test_stored_update_is_deleted_after_its_round_is_abandoned(
    create_job, start_device, run_device, tmp_path
):
    job = await create_job(1, 1, CONTENT)
    async with FaultProxy(job.cluster, [("upload", "stall")]) as proxy:
        async with start_device(job, proxy):
            await wait_until(proxy.stalled.is_set)
        await run_command(job, "job", "stop", job.job_id)
        assert list_names(await run_device(job, proxy)) == ["not_counted", "job_finished"]
    assert len(proxy.list_exchanges("upload")) == 1
    assert list_sizes(tmp_path, "update.*") == []


async def test_cancellation_at_every_step_keeps_the_round(create_job, start_device, run_device):
    job = await create_job(1, 1, CONTENT, max_version=1)
    faults = [(kind, "stall") for kind in ("check_in", "download", "upload")]
    async with FaultProxy(job.cluster, faults) as proxy:
        for trainer in ("default", "default", "block", "default"):
            proxy.stalled.clear()
            async with start_device(job, proxy, trainer=trainer) as process:
                if trainer == "block":
                    await read_events(process, "training")
                else:
                    await wait_until(proxy.stalled.is_set)
                process.stdin.write(b"\n")
                assert list_names(await read_events(process))[-1] == "cancelled"
        events = await run_device(job, proxy)
    assert list_names(events) == ["accepted", "job_finished"]
    assert proxy.list_exchanges("abort") == []


async def test_expired_token_is_refreshed_once(create_job, run_device):
    job = await create_job(1, 1, max_version=1)
    valid_token = job.devices[0].token
    job.devices[0].token = expired_token = issue_device_token(job.cluster.device_key, "a", -3600)
    [event] = await run_device(job)
    assert event["message"].startswith("unauthenticated")
    job.devices[0].token = valid_token
    events = await run_device(job, first_token=expired_token)
    assert list_names(events) == ["training", "accepted", "job_finished"]


@pytest.mark.parametrize("limit", [{"max_rounds": 1}, {"max_bytes": 3 * len(CONTENT)}])
async def test_daily_limit_survives_restarts_and_clock_changes(
    create_job, run_device, tmp_path, limit
):
    job = await create_job(1, 1, CONTENT)

    def advance_clock(day_count):
        file = tmp_path / "0" / job.job_id / "state.json"
        state = json.loads(file.read_text())
        for key in ("save_time", "day_end_time", "check_in_time"):
            state[key] -= day_count * DAY_MILLISECONDS
        file.write_text(json.dumps(state))

    assert list_names(await run_device(job, **limit)) == ["training", "accepted", "limit_reached"]
    advance_clock(-365)
    [event] = await run_device(job, **limit)
    assert 0.9 * DAY_MILLISECONDS < event["delay_millis"] <= DAY_MILLISECONDS
    advance_clock(1)
    assert list_names(await run_device(job, **limit)) == ["training", "accepted", "limit_reached"]


@pytest.mark.parametrize(
    ("options", "expected_names", "download_count"),
    [
        ({"max_bytes": len(CONTENT) - 1}, ["limit_reached"], 0),
        ({"max_bytes": len(CONTENT) + 1}, ["limit_reached"], 1),
        ({"trainer": "decline", "max_rounds": 1}, ["training", "not_counted", "limit_reached"], 1),
        ({"trainer": "omit_tensors"}, ["training", "exception"], 1),
    ],
)
async def test_device_without_an_update_aborts(
    create_job, run_device, options, expected_names, download_count
):
    job = await create_job(1, 1, CONTENT)
    async with FaultProxy(job.cluster) as proxy:
        assert list_names(await run_device(job, proxy, **options)) == expected_names
    downloaded_size = sum(item.reply_size for item in proxy.list_exchanges("download"))
    assert downloaded_size == download_count * len(CONTENT)
    assert proxy.list_exchanges("abort")
    assert not proxy.list_exchanges("upload")


async def test_stratum_metrics_integers_and_frozen_tensors(create_job, run_device):
    integers = {"u8": np.array([127, 250], np.uint8), "i16": np.array([-1, 300], np.int16)}
    content = encode_tensors(MODEL | integers | {"norm.running_mean": MODEL["weight"][:20]})
    settings = {"frozen_tensors": ("weight", "tied_weight"), "upload_encoding": "int2"}
    job = await create_job(1, 1, content, max_version=1, stratum_attributes=("tier",), **settings)
    async with FaultProxy(job.cluster) as proxy:
        await run_device(job, proxy, integer_step=1)

    upload = proxy.list_exchanges("upload")[0]
    assert json.loads(upload.request.headers["Rookfl-Metrics"]) == {"loss": 2.5, "accuracy": None}
    assert b"weight" not in upload.body
    values = await job.wait_for_values(1)
    assert (values["u8"], values["i16"], values["counter"]) == ([128, 251], [0, 301], 2**60 + 2)
    expected_mean = (1 + MODEL["weight"][:20]) / 2
    np.testing.assert_allclose(values["norm.running_mean"], expected_mean, atol=1e-5)
    [entry] = (await job.operator.get_manifest(job.job_id, 1)).updates
    assert (entry.stratum, upload.request.headers["Rookfl-Example-Count"]) == ("he-il/2/low", "10")


async def test_device_follows_pace_steering_and_leaves_controls_unchanged(create_job, start_device):
    settings = {"max_version": 2, "check_in_period_seconds": 3, "control_variates": True}
    job = await create_job(1, 1, {"w": [5, -3]}, **settings)
    async with start_device(job) as process:
        *events, last_event = await read_events(process)
    assert list_names(events).count("accepted") == 2
    assert last_event["event"] == "job_finished"
    assert 0 <= last_event["delay_millis"] < 120_000
    assert await job.wait_for_values(2) == {"w": [2, 0], "rookfl.control/w": [0, 0]}


async def test_device_is_routed_by_app_version(create_job, run_device):
    entry = await create_job(1, 1)
    targeting = TargetingConfig(entry_job=entry.job_id, app_versions=("1.0",))
    job = await create_job(1, 1, {"w": [5]}, targeting=targeting, max_version=2)
    await entry.operator.stop_job(entry.job_id)
    await refresh_aggregators(entry)
    async with FaultProxy(job.cluster) as proxy:
        assert list_names(await run_device(entry, proxy))[-1] == "job_finished"
    assert await job.wait_for_values(2) == {"w": [2]}
    check_in = json.loads(proxy.list_exchanges("check_in")[-1].body)
    assert check_in["routed_round_ids"] == {job.job_id: 2}
    assert check_in["highest_version"] == check_in["completed_round_id"] == 0


async def test_refused_handshake_ends_the_call_without_a_second_connection(tmp_path):
    connection_count = 0

    async def refuse_handshake(_reader, writer):
        nonlocal connection_count
        connection_count += 1
        await asyncio.sleep(2.5)
        writer.transport.abort()

    command = [*build_kotlin_client(), "rookfl.TestDeviceKt"]
    async with await asyncio.start_server(refuse_handshake, "127.0.0.1", 0) as server:
        urls = [f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"] * 2
        async with start_device_process(command, "job", urls, "token", tmp_path) as process:
            [event] = await read_events(process, "waiting")
            assert (event["error"], connection_count) == ("overloaded", 1)


async def test_device_scores_both_models_of_an_evaluation(create_job, start_device):
    settings = {"max_version": 1, "min_metric_group_size": 1, "download_encoding": "int8"}
    job = await create_job(1, 1, {"loss": [3] * 2048}, **settings)
    await job.operator.start_evaluation(job.job_id, encode_values({"loss": [1] * 2048}), 0)
    async with start_device(job) as process:
        result = await job.operator.wait_for_evaluation(job.job_id, 1, WAIT_TIMEOUT_SECONDS)
        assert list_names(await read_events(process)).count("accepted") == 2
    assert result.metrics["loss"].overall.difference.mean == pytest.approx(1 - 3)


async def test_exception_in_the_trainer_counts_against_that_model(create_job, start_device):
    job = await create_job(1, 1, {"loss": [3], "w": [0]}, max_version=1, min_metric_group_size=1)
    # The trainer reads the first value of `loss`.
    await job.operator.start_evaluation(job.job_id, encode_values({"loss": [], "w": [0]}), 0)
    async with start_device(job):
        result = await job.operator.wait_for_evaluation(job.job_id, 1, WAIT_TIMEOUT_SECONDS)
    loss = result.metrics["loss"]
    assert (loss.candidate_invalid_count, loss.baseline_invalid_count) == (1, 0)


async def test_device_reports_its_speeds_and_fits_its_steps(create_job, run_device):
    job = await create_job(1, 1, CONTENT, max_version=1, close_tail_fraction=0.02)
    async with FaultProxy(job.cluster) as proxy:
        training, *_ = await run_device(job, proxy, examples_per_second=0.01, example_count=100)

    report = list_reports(proxy)[-1]
    assert report.pop("download_bytes_per_second") > 0
    assert report.pop("upload_bytes_per_second") > 0
    assert report == {"examples_per_second": 0.01, "example_count": 96, "follows_plan": True}
    assert (training["settings"]["max_step_count"], training["settings"]["batch_size"]) == (1, 4)


async def test_device_reports_the_share_of_its_calls_that_were_cut_short(
    create_job, start_device, run_device
):
    job = await create_job(1, 1, CONTENT, max_version=2)
    async with FaultProxy(job.cluster, [("check_in", "stall")] * 3) as proxy:
        for is_killed in (True, True, False):
            proxy.stalled.clear()
            async with start_device(job, proxy) as process:
                await wait_until(proxy.stalled.is_set)
                if not is_killed:
                    process.stdin.write(b"\n")
                    await read_events(process)
        # A call that exceeds `max_wait_millis` returns `waiting` and adds to the denominator.
        await run_device(job, proxy, max_rounds=1, max_wait_millis=DAY_MILLISECONDS)
        assert "interruption_rate" not in list_reports(proxy)[-1]
        # A call with a delayed reply and a repeated check-in counts once.
        proxy.faults.append(("check_in", "pending"))
        await run_device(job, proxy, max_rounds=2, max_wait_millis=DAY_MILLISECONDS)
    assert list_reports(proxy)[-1]["interruption_rate"] == 3 / 4


async def test_restarted_device_reports_the_training_of_its_last_round(create_job, run_device):
    job = await create_job(1, 1, CONTENT, max_version=2)
    await run_device(job, max_rounds=1)
    async with FaultProxy(job.cluster) as proxy:
        training, *_ = await run_device(job, proxy)

    report = list_reports(proxy)[-1]
    assert report["examples_per_second"] > 0
    assert (report["example_count"], report["follows_plan"]) == (10, False)
    assert "batch_size" not in training["settings"]


@pytest.mark.parametrize("options", [{"can_prefetch": False}, {"max_bytes": 3 * len(CONTENT)}])
async def test_device_that_cannot_prefetch_downloads_once(create_job, run_device, options):
    job = await create_job(1, 1, CONTENT, max_version=1)
    async with FaultProxy(job.cluster) as proxy:
        assert "accepted" in list_names(await run_device(job, proxy, **options))
    assert proxy.list_header_values("download", "Range") == [None]
    assert list_reports(proxy) == proxy.list_exchanges("speed_test") == []


async def test_release_is_downloaded_once_and_its_number_is_persisted(create_job, run_device):
    job = await create_job(1, 1)
    await publish_versions(job, 2)
    async with FaultProxy(job.cluster) as proxy:
        assert await run_device(job, proxy, fetch="release") == [{"event": "release", "number": 0}]
        await run_command(job, "release", "create", job.job_id, "--version=1", "--skip-gate")
        for _ in range(2):
            [release] = await run_device(job, proxy, fetch="release")
            [latest] = await run_device(job, proxy, fetch="latest")
    content = await asyncio.to_thread(Path(release["file"]).read_bytes)
    assert (release["number"], content) == (1, await job.operator.get_model(job.job_id, 1))
    assert (latest["version"], len(proxy.list_exchanges("download"))) == (2, 2)
    queries = {exchange.request.query_string for exchange in proxy.list_exchanges(None)}
    profile = "locale=iw_IL&app_version=1.0&attribute.tier=low"
    assert {f"highest_release=1&{profile}", "highest_version=2"} <= queries


async def test_device_follows_the_numbers_of_a_restored_job(create_job, run_device, tmp_path):
    job = await create_job(1, 1, CONTENT, max_version=1)
    version = await delete_and_restore_job(job, tmp_path / "backup")
    await run_device(job)
    await job.wait_for_values(version + 1)
    status = await job.operator.release_version(job.job_id, version + 1, skip_gate=True)
    [release] = await run_device(job, fetch="release")
    [latest] = await run_device(job, fetch="latest")
    assert (release["number"], latest["version"]) == (status.releases[-1].number, version + 1)


async def test_withdrawal_arrives_during_a_round_and_at_the_byte_limit(
    create_job, start_device, run_device
):
    job = await create_job(1, 1)
    await publish_versions(job, 2)
    for version in (1, 2):
        await run_command(
            job, "release", "create", job.job_id, f"--version={version}", "--skip-gate"
        )
    async with start_device(job, trainer="block") as process:
        await read_events(process, "training")
        await run_device(job, fetch="release")
        await run_command(job, "release", "withdraw", job.job_id, "--release=2")
        [release] = await run_device(job, fetch="release", max_bytes=0)
    content = await asyncio.to_thread(Path(release["file"]).read_bytes)
    assert (release["number"], content) == (3, await job.operator.get_model(job.job_id, 1))


async def test_stored_release_is_returned_while_servers_are_unavailable(create_job, run_device):
    job = await create_job(1, 1)
    await publish_versions(job, 2)
    await run_command(job, "release", "create", job.job_id, "--version=1", "--skip-gate")
    [release] = await run_device(job, fetch="release")
    await run_command(job, "release", "create", job.job_id, "--version=2", "--skip-gate")
    for kind in (None, "download"):
        async with FaultProxy(job.cluster, [(kind, "long_retry_after")]) as proxy:
            events = await run_device(job, proxy, fetch="release")
        assert events == [release | {"error": "http_error"}]
    assert await run_device(job, proxy, fetch="stored") == [release | {"event": "stored"}]
    assert (await run_device(job, fetch="release"))[0]["number"] == 2


@pytest.mark.parametrize(("fault", "upload_count"), [("slow_request", 1), ("stall_request", 2)])
async def test_upload_is_repeated_only_if_the_server_receives_nothing(
    create_job, run_device, fault, upload_count
):
    job = await create_job(1, 1, CONTENT, max_version=1)
    async with FaultProxy(job.cluster, [("upload", fault)]) as proxy:
        assert list_names(await run_device(job, proxy)) == ["training", "accepted", "job_finished"]
    assert len(proxy.list_exchanges("upload")) == upload_count
    # After a timeout, a client would learn of the receipt from a status request.
    statuses = {item.reply.get("status") for item in proxy.list_exchanges(None)}
    assert statuses - {None} == {"missing"}


@pytest.mark.parametrize(("age_seconds", "backoff_seconds"), [(0, 10), (3600, 20)])
async def test_backoff_is_short_only_while_an_invitation_is_recent(
    create_job, start_device, tmp_path, age_seconds, backoff_seconds
):
    job = await create_job(1, 1, CONTENT)
    file = tmp_path / "0" / job.job_id / "state.json"
    async with FaultProxy(job.cluster, [("speed_test", "stall")]) as proxy:
        async with start_device(job, proxy):
            await wait_until(proxy.stalled.is_set)
        state = json.loads(file.read_text()) | {"check_in_backoff_millis": 10_000}
        state["awaited_end_time"] -= 1000 * age_seconds
        file.write_text(json.dumps(state | {"invitation": {}}))
        proxy.faults.append(("check_in", "long_retry_after"))
        async with start_device(job, proxy) as process:
            await read_events(process, "waiting")
    assert json.loads(file.read_text())["check_in_backoff_millis"] == 1000 * backoff_seconds


@pytest.mark.parametrize(("age_seconds", "backoff_seconds"), [(0, 10), (3600, 120)])
async def test_repeated_timeout_starts_the_long_backoff_only_for_a_first_contact(
    create_job, start_device, tmp_path, age_seconds, backoff_seconds
):
    job = await create_job(1, 1, CONTENT)
    file = tmp_path / "0" / job.job_id / "state.json"
    async with FaultProxy(job.cluster, [("speed_test", "stall")]) as proxy:
        async with start_device(job, proxy):
            await wait_until(proxy.stalled.is_set)
        state = json.loads(file.read_text()) | {"check_in_backoff_millis": 5000}
        state["reply_time"] -= 1000 * age_seconds
        file.write_text(json.dumps(state | {"invitation": {}, "awaited_end_time": 0}))
        proxy.faults.append(("check_in", "stall"))
        async with start_device(job, proxy) as process:
            await read_events(process, "waiting")
    assert json.loads(file.read_text())["check_in_backoff_millis"] == 1000 * backoff_seconds


async def test_round_fits_in_a_heap_of_four_times_the_model(create_job, run_device):
    job = await create_job(1, 1, {"w": np.zeros(2**21)}, max_version=2, clip_norm=1000)
    assert list_names(await run_device(job)) == ["training", "accepted"] * 2 + ["job_finished"]
    np.testing.assert_allclose((await job.wait_for_values(2))["w"], 0.75, atol=1e-6)


async def test_example_trains_the_small_preset_like_the_simulator(create_job, tmp_path):
    model, words = create_model("small", 1), np.random.default_rng(0).integers(0, 20, 60)
    examples = np.lib.stride_tricks.sliding_window_view(words, 3)
    # With one batch per epoch, the order of the examples does not matter.
    training = {"batch_size": 64, "epoch_count": 9, "max_step_count": 5, "proximal_mu": 0.5}
    settings = {"training": training, "max_version": 1, "min_metric_group_size": 1}
    job = await create_job(1, 1, encode_tensors(model), **settings)
    np.savetxt(tmp_path / "words", words, "%d")
    command = [*build_kotlin_client(), "example.NextWordDeviceKt"]
    arguments = [tmp_path / "words", *job.cluster.device_urls], job.devices[0].token, tmp_path
    async with start_device_process(command, job.job_id, *arguments):
        values = await job.wait_for_values(1)

    for name, delta in train_model(model, examples, SgdSettings(**training), 0).items():
        np.testing.assert_allclose(values[name], model[name] + delta, rtol=0, atol=1e-5)
    loss = (await job.operator.get_manifest(job.job_id, 1)).evaluation["loss"].mean
    assert loss == pytest.approx(evaluate_model(model, examples)["loss"], rel=1e-4)


class ConflictProxy(FaultProxy):
    """Forwards an upload, and replaces its reply with an error page that ends the retries."""

    def __init__(self, cluster, status):
        super().__init__(cluster)
        self._status = status

    async def _forward_request(self, exchange, fault):
        response = await super()._forward_request(exchange, fault)
        if "Rookfl-Ticket" not in exchange.request.headers:
            return response
        headers = {"Retry-After": "3600"}
        return web.Response(status=self._status, text="<h1>Error</h1>", headers=headers)


@pytest.mark.parametrize("status", [409, 422])
async def test_error_page_of_a_proxy_is_not_conclusive(create_job, start_device, status):
    job = await create_job(1, 1, CONTENT, max_version=1)
    async with ConflictProxy(job.cluster, status) as proxy, start_device(job, proxy) as process:
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while not (event := json.loads(await process.stdout.readline())).get("update_id"):
                pass
    await job.wait_for_values(1)
    assert await job.get_update_ids(1) == [event["update_id"]]
    assert event["event"] == "unknown"
    assert proxy.list_exchanges("abort")


@pytest.mark.parametrize("change", ["none", "jobs", "entry_urls"])
async def test_stored_delay_ends_when_the_jobs_or_the_entry_urls_change(
    create_job, start_device, change
):
    job = await create_job(1, 1, CONTENT)
    faults = [("check_in", "distant_slot")] * 2

    async def wait_for_call(proxy, **options):
        async with start_device(job, proxy, **options) as process:
            [event] = await read_events(process, "waiting")
        assert event["delay_millis"] > 3_000_000

    async with FaultProxy(job.cluster, faults) as first, FaultProxy(job.cluster, faults) as second:
        await wait_for_call(first)
        proxy = second if change == "entry_urls" else first
        await wait_for_call(proxy, other_job_ids=["other"] if change == "jobs" else [])
    check_ins = [*first.list_exchanges("check_in"), *second.list_exchanges("check_in")]
    assert len(check_ins) == (1 if change == "none" else 2)
