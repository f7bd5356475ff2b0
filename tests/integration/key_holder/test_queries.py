"""Federated queries on a cluster with key holders, through the SDKs, HTTP and the CLI."""

import asyncio
import json
import math
import re
import signal
import threading
from pathlib import Path

import pytest

from rookfl.client import DeviceClient, Outcome, RefusalError, TrainingResult
from rookfl.client.persistent import PersistentDevice
from rookfl.core.config import JobConfig, QueryConfig, SourceConfig
from testkit.clusters import verify_history
from testkit.device_process import enroll_processes, read_events, start_device_process
from testkit.guides import run_guide
from testkit.job_configs import create_job_config
from testkit.jobs import Device, Job, decode_values, enroll_device, send_request
from testkit.operations import delete_job, run_command
from testkit.secure_jobs import MODEL, create_secure_config
from testkit.waiting import WAIT_TIMEOUT_SECONDS
from tests.programs import build_kotlin_client

# A few devices outweigh only the noise of a useless budget.
EPSILON = 1000
MARKUP = "<b>\x1b[2J"
WORDS = ["yeet", "größe", "こんにちは", "🙂", "x" * 64, MARKUP, "\u202eabc"]


@pytest.fixture(scope="module")
def cluster(run_cluster):
    with run_cluster(use_key_holders=True) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def job(cluster, transport):
    query_job = Job(cluster, transport)
    query_job.is_secure = True
    return query_job


async def create_query(job, device_count, kind, **settings):
    query = QueryConfig(kind, EPSILON, **settings)
    options = {"quorum": device_count, "selection_window_seconds": 0.1}
    await job.operator.create_job(
        job.job_id, create_job_config(device_count, query=query, **options)
    )


async def answer_round(job, version, value_lists):
    """Each list belongs to a new device."""
    devices = [Device(job, f"{job.job_id}-{version}-{index}") for index in range(len(value_lists))]
    calls = [
        d.client.run_query(lambda _, v=v: v) for d, v in zip(devices, value_lists, strict=True)
    ]
    results = await asyncio.wait_for(asyncio.gather(*calls), WAIT_TIMEOUT_SECONDS)
    assert {result.outcome for result in results} == {Outcome.ACCEPTED}
    await job.operator.wait_for_version(job.job_id, version, WAIT_TIMEOUT_SECONDS)
    return devices


def test_guide_goes_from_a_query_to_a_release_that_predicts_a_new_word(tmp_path):
    output = run_guide(Path(__file__).parents[3] / "docs/queries.md", tmp_path).stdout
    assert {"slaps", "fam"} <= set((tmp_path / "found.txt").read_text().split())
    assert re.search(r"that song -> slaps \|", output)


async def test_words_are_found_despite_a_failover_and_stay_text(job, cluster, transport, tmp_path):
    await create_query(job, 8, "heavy-hitters")
    value_lists = [[*WORDS, "y" * 65, "\ud800", ""]] * 7 + [[]]
    for version in range(1, 6):
        await answer_round(job, version, value_lists)
        if version == 2:
            leader = (await job.operator.get_job(job.job_id)).leader
            await asyncio.to_thread(cluster.stop_node, leader, signal.SIGKILL)
    await asyncio.to_thread(cluster.start_node, leader)
    await asyncio.to_thread(cluster.wait_until_ready)

    result = await job.operator.get_query_result(job.job_id)
    assert sorted(row.label for row in result.rows) == sorted(WORDS)
    assert [row.value for row in result.rows] == pytest.approx([7 / 8 / math.sqrt(7)] * 7, abs=0.03)
    assert await verify_history(job.operator, job.job_id, 5)
    table = await run_command(
        job, "query", "result", job.job_id, "--words-file", tmp_path / "words"
    )
    assert sorted((tmp_path / "words").read_text("utf-8").split()) == sorted(WORDS[:5])
    assert "<b>\\x1b[2J" in table
    url = f"{cluster.operator_urls[0]}/dashboard/content?job={job.job_id}"
    page = (await send_request(transport, "GET", url, cluster.operator_token)).body.decode()
    assert "こんにちは" in page
    assert "&lt;b&gt;" in page

    await run_command(job, "backup", "create", str(tmp_path / "backup"))
    await job.operator.delete_job(job.job_id)
    with pytest.raises(RefusalError, match="has spent the privacy budget"):
        await create_query(job, 8, "heavy-hitters")
    await run_command(job, "backup", "restore", str(tmp_path / "backup"), job.job_id)
    assert await job.operator.get_query_result(job.job_id) == result


async def test_histogram_from_the_command_line_counts_a_device_once(job):
    settings = "quorum=4", "check_in_period_seconds=0", "selection_window_seconds=0.1"
    arguments = ["query", "create", job.job_id, "--kind=histogram", "--cohort-size=4"]
    arguments += ["--category=a", "--category=b", *(f"--set={text}" for text in settings)]
    await run_command(job, *arguments, f"--epsilon={EPSILON}")
    value_lists = [["a"], ["a", "a", "a", "b"], ["c"], []]
    devices = await answer_round(job, 1, value_lists)
    repeats = [asyncio.create_task(device.client.run_query(lambda _: ["b"])) for device in devices]

    error = await run_command(job, "query", "result", job.job_id, "--wait=4", expected_code=1)
    assert "after 1 of 2 rounds: 0 eligible devices are waiting; the quorum is 4" in error
    assert all(task.cancel() for task in repeats)
    await answer_round(job, 2, value_lists)

    rows = json.loads(await run_command(job, "query", "result", job.job_id, "--json"))["rows"]
    shares = {row["label"]: row["value"] for row in rows}
    assert shares == pytest.approx({"a": 1.75 / 3, "b": 0.25 / 3, None: 1 / 3}, abs=0.05)
    assert "2 of 2 rounds" in await run_command(job, "query", "status", job.job_id)
    options = f"--epsilon={EPSILON}", "--max-word-size=9"
    error = await run_command(job, *arguments, *options, expected_code=1)
    assert "exists with query.max_word_size = 24, and has one budget" in error
    assert "has one budget" in await run_command(job, *arguments, "--epsilon=9", expected_code=1)
    for refused in (
        job.operator.roll_back_job(job.job_id, 0),
        job.operator.release_version(job.job_id, 2, skip_gate=True),
        job.operator.create_job("copy", JobConfig(source=SourceConfig(job.job_id, 2))),
    ):
        with pytest.raises(RefusalError, match="is a query, and has no model"):
            await refused
    with pytest.raises(RefusalError, match="query is fixed"):
        await job.operator.update_config(job.job_id, {"query": {"categories": ["c"]}})


async def test_restored_query_without_its_last_round_is_stopped(job, tmp_path):
    await create_query(job, 1, "heavy-hitters")
    await answer_round(job, 1, [WORDS])
    await run_command(job, "backup", "create", tmp_path / "backup")
    await delete_job(job)
    await run_command(job, "backup", "restore", tmp_path / "backup", job.job_id)
    with pytest.raises(RefusalError, match="it is stopped, and its last round was never published"):
        await job.operator.get_query_result(job.job_id, WAIT_TIMEOUT_SECONDS)


async def test_blocking_and_persistent_clients_answer_a_mean(job, cluster, transport, tmp_path):
    await create_query(job, 1, "mean", bounds=(0, 10))
    token, secure = enroll_device(cluster, f"{job.job_id}-blocking")
    with DeviceClient(cluster.device_urls, job.job_id, token, secure=secure) as client:
        result = await asyncio.to_thread(client.run_query, lambda _: [math.nan, "a", 1])
    assert (result.outcome, result.invalid_value_count) == (Outcome.ACCEPTED, 2)
    token, secure = enroll_device(cluster, f"{job.job_id}-persistent")

    async def get_token(_):
        return token

    device = PersistentDevice(
        cluster.device_urls, job.job_id, get_token, tmp_path, transport, secure=secure
    )
    assert (await device.run_query(lambda query: [4, 2 * query.bounds[1]])).round_result

    (row,) = (await job.operator.get_query_result(job.job_id, WAIT_TIMEOUT_SECONDS)).rows
    assert row.value == pytest.approx(7, abs=1.5)


async def test_servers_see_equal_outcomes_with_and_without_values_of_another_type(job):
    await create_query(job, 4, "histogram", bounds=(0,))
    for version in (1, 2):
        await answer_round(job, version, [[], ["secret"], [math.nan], ["secret", 1]])
        updates = (await job.operator.get_manifest(job.job_id, version)).updates
        assert [update.example_count for update in updates] == [1] * 4
    rows = (await job.operator.get_query_result(job.job_id)).rows
    assert [row.value for row in rows] == pytest.approx([0, 1], abs=0.1)


async def test_training_app_answers_only_the_queries_that_it_allows(job, cluster, transport):
    training_job = Job(cluster, transport)
    await training_job.create(create_secure_config(1, 1), MODEL)
    await training_job.operator.pause_job(training_job.job_id)
    await create_query(job, 1, "mean", bounds=(0, 10))
    client = training_job.devices[0].client

    def train(model, settings):
        return TrainingResult(model, 1)

    refused = await client.run_round(train, other_jobs={job.job_id: train})
    assert "is a query that the app has not allowed" in refused.error.message
    answered = await client.run_round(train, queries={job.job_id: lambda _: [3]})
    assert (answered.outcome, answered.assignment.job_id) == (Outcome.ACCEPTED, job.job_id)


async def test_vocabulary_files_remap_a_source_and_the_model_records_the_list(job, tmp_path):
    await job.create(create_secure_config(1, 1), {"embedding": [1, 5]})
    for name, text in {"old": "a\nb\n", "new": "b\n<i>\na\n", "other": "a\n"}.items():
        (tmp_path / name).write_text(text)

    async def create_child(job_id, parent_id, **files):
        config = JobConfig(source=SourceConfig(parent_id, 0, **files))
        await job.operator.create_job(job_id, config, directory=tmp_path)
        return decode_values(await job.operator.get_model(job_id, 0))["embedding"]

    with pytest.raises(RefusalError, match="set old_vocabulary_file"):
        await create_child("child", job.job_id, vocabulary_file="new")
    files = {"vocabulary_file": "new", "old_vocabulary_file": "old"}
    for _ in range(2):
        assert await create_child("child", job.job_id, **files) == [5, 3, 1]
    assert await create_child("grandchild", "child", vocabulary_file="other") == [1]
    await job.operator.release_version("child", 0, skip_gate=True)
    client = Device(Job(job.cluster, job.transport, "child"), "reader").client
    assert (
        await client.download_model((await client.get_release()).artifacts["vocabulary"])
        == b"b\n<i>\na\n"
    )
    (tmp_path / "new").write_text("a\nb\nc\n")
    with pytest.raises(RefusalError, match="exists with another vocabulary"):
        await create_child("child", job.job_id, **files)


async def answer_with_kotlin(job, directory, kind, settings, values, invalid_value):
    await create_query(job, 4, kind, **settings)
    tokens, variables = enroll_processes(
        job.cluster, 4 * len(QueryConfig(kind, 1, **settings).stages)
    )
    command = [*build_kotlin_client(), "-XX:TieredStopAtLevel=1", "rookfl.TestDeviceKt"]
    arguments = command, job.job_id, job.cluster.device_urls, tokens, directory / job.job_id
    options = {"variables": variables, "queries": [job.job_id], "values": [*values, invalid_value]}
    async with start_device_process(*arguments, **options) as process:
        assert (await read_events(process, "answering"))[-1]["kind"] == kind
        assert (await read_events(process, "accepted"))[-1]["invalid_value_count"] == 1
        result = await job.operator.get_query_result(job.job_id, WAIT_TIMEOUT_SECONDS)
    return {row.label: row.value for row in result.rows}


async def test_kotlin_devices_answer_concurrent_queries_of_every_kind(cluster, transport, tmp_path):
    cases = [
        ("heavy-hitters", {}, WORDS[1:5], "y" * 65, dict.fromkeys(WORDS[1:5], 0.5)),
        ("histogram", {"bounds": (2,)}, [1, 2, 2.5, 9], "a", {"[-inf, 2)": 0.25, "[2, inf)": 0.75}),
        ("histogram", {"categories": ("a",)}, ["a", "a", "a", "b"], 1, {"a": 0.75, None: 0.25}),
        ("mean", {"bounds": (-1, 1)}, [False, 7], "a", {"mean": 0.5}),
    ]
    await asyncio.to_thread(build_kotlin_client)
    results = await asyncio.gather(
        *(answer_with_kotlin(Job(cluster, transport), tmp_path, *case[:4]) for case in cases)
    )
    assert results == [pytest.approx(case[4], abs=0.08) for case in cases]


async def test_blocking_client_iterates_a_generator_on_the_calling_thread(job, cluster):
    await create_query(job, 1, "mean", bounds=(0, 10))
    token, secure = enroll_device(cluster, f"{job.job_id}-generator")
    thread_ids = []

    def iterate_values(query):
        thread_ids.append(threading.get_ident())
        yield 1

    def answer_query():
        with DeviceClient(cluster.device_urls, job.job_id, token, secure=secure) as client:
            assert client.run_query(iterate_values).outcome is Outcome.ACCEPTED
        return threading.get_ident()

    calling_thread_id = await asyncio.to_thread(answer_query)
    assert thread_ids == [calling_thread_id]
