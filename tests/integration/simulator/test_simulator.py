import json
import signal
import subprocess
import sys
import uuid

import numpy as np
import psutil
import pytest

from rookfl.client import HttpTransport, OperatorClient
from rookfl.core.config import AdamConfig, AverageConfig, JobConfig
from rookfl.simulator.devices.synthetic_deltas import SyntheticDeltas
from rookfl.simulator.language import VOCABULARY_SIZE, Language
from rookfl.simulator.model import compute_accuracies, create_model
from rookfl.system.process.identity import identify_process
from rookfl.tensors import decode_tensors, encode_tensors, flatten_tensors, get_schema
from testkit.waiting import wait_until
from tests.integration.simulator.test_in_process import POOL_MODULE

ROOKFL = [sys.executable, "-m", "rookfl"]
FAST_SCENARIO = "time_scale = 100\nramp_up_seconds = 10\n"
FOREIGN_MODEL = {"weight": np.zeros((100, 50), np.float32), "bias": np.zeros(7, np.float32)}


@pytest.fixture
async def operator(cluster):
    async with HttpTransport() as transport:
        yield OperatorClient(cluster.operator_urls, cluster.operator_token, transport)


@pytest.fixture
def job_id():
    return f"simulator-{uuid.uuid4().hex[:8]}"


@pytest.fixture
def create_job(operator, job_id):
    async def create_fast_job(model, **keys):
        config = JobConfig(check_in_period_seconds=0, selection_window_seconds=0.1, **keys)
        await operator.create_job(job_id, config, encode_tensors(model))

    return create_fast_job


@pytest.fixture
def start_simulator(cluster, job_id, tmp_path):
    processes = []

    def start_process(scenario_text, *arguments):
        scenario_file = tmp_path / f"scenario-{len(processes)}.toml"
        scenario_file.write_text(FAST_SCENARIO + scenario_text)
        command = [*ROOKFL, "simulate", scenario_file, "--cluster", cluster.directory, "--json"]
        command += ["--job-id", job_id, "--processes", "2", *arguments]
        processes.append(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        )
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.wait()


def read_counters(process):
    output, errors = process.communicate(timeout=240)
    assert process.returncode == 0, errors
    assert "Traceback" not in errors
    return json.loads(output)


async def verify_versions(operator, job_id, version_count):
    results = [await operator.verify_version(job_id, index + 1) for index in range(version_count)]
    assert all(result.is_rederived for result in results)
    return sum(result.update_count for result in results)


async def test_phones_train_the_model(operator, job_id, create_job, start_simulator):
    optimizer = AdamConfig(learning_rate=0.1, warmup_rounds=1)
    model = create_model("small", seed=1)
    await create_job(
        model, cohort_size=100, quorum=40, goal_count=40, max_version=5, optimizer=optimizer
    )
    counters = read_counters(start_simulator("available_count = 150"))
    assert counters["accepted_count"] == await verify_versions(operator, job_id, 5)
    trained_model = decode_tensors(await operator.get_model(job_id, 5))
    held_out_set = Language(seed=1).generate_held_out_set()
    assert np.mean(compute_accuracies(model, held_out_set)) < 1
    assert np.mean(compute_accuracies(trained_model, held_out_set)) > 3
    first, last = [(await operator.get_manifest(job_id, index)).evaluation for index in (1, 5)]
    assert first["loss"].mean == pytest.approx(np.log(VOCABULARY_SIZE), abs=0.1)
    assert last["loss"].mean < first["loss"].mean
    assert 0 <= last["accuracy"].mean <= 1


async def test_guard_scores_are_not_counted_as_updates(
    operator, job_id, create_job, start_simulator
):
    # The first periodic check starts after round 20, and samples devices during 10 rounds.
    await create_job(create_model("small", seed=1), cohort_size=20, quorum=10, max_version=30)
    scenario_text = "available_count = 60\ngroups = [{ dropout = { rate = 0 } }]"
    counters = read_counters(start_simulator(scenario_text))
    assert counters["accepted_count"] == await verify_versions(operator, job_id, 30)
    assert counters["accepted_score_count"] > 0


async def test_each_fault_occurs_and_versions_verify(operator, job_id, create_job, start_simulator):
    # A late upload is sent after the deadline, so the job must not finish earlier.
    timing = {"deadline_seconds": 6, "close_tail_fraction": 0}
    await create_job(FOREIGN_MODEL, cohort_size=200, quorum=20, max_version=2, **timing)
    process = start_simulator(
        """
        available_count = 260
        deltas = "synthetic"
        [[groups]]
        # Each of the five phases gets a fifth of the dropouts.
        dropout = { download_weight = 3, prefetch_fraction = 0.33, waiting_fraction = 0.33 }
        faults = { cut_upload = 0.2, lost_reply = 0.2, duplicate_upload = 0.2, late_upload = 0.2 }
        """
    )
    counters = read_counters(process)
    assert counters["dropouts"].keys() == {
        f"{phase}_{ending}"
        for phase in ("prefetch", "waiting", "download", "training", "upload")
        for ending in ("closed", "silent")
    }
    for fault in ("cut_upload", "lost_reply", "duplicate_upload", "late_upload"):
        assert counters[f"{fault}_count"] > 0
    assert counters["refusals"]["stale_base"] > 0
    assert counters["receipt_mismatch_count"] == 0
    assert counters["accepted_count"] == await verify_versions(operator, job_id, 2)


async def test_attributes_get_their_known_shares(operator, job_id, create_job, start_simulator):
    strata = {"stratum_attributes": ("tier",), "population_shares": {"tier": {"low": 0.8}}}
    await create_job(
        FOREIGN_MODEL, cohort_size=10, quorum=10, max_version=1, max_example_count=1, **strata
    )
    scenario_text = """
        available_count = 10
        population_size = 10
        deltas = "synthetic"
        groups = [
            { dropout = { rate = 0 }, attributes = [["tier", "low"], ["vendor", "a"]] },
            { dropout = { rate = 0 } },
        ]
        """
    read_counters(start_simulator(scenario_text))
    assert await verify_versions(operator, job_id, 1) == 10
    updates = (await operator.get_manifest(job_id, 1)).updates
    low_weight = sum(entry.weight for entry in updates if entry.stratum.endswith("/low"))
    assert low_weight / sum(entry.weight for entry in updates) == pytest.approx(0.8, abs=0.005)


async def test_direction_classes_pass_through_the_shards_and_verify(
    operator, job_id, create_job, start_simulator
):
    await create_job(FOREIGN_MODEL, cohort_size=1000, quorum=1000, max_version=5)
    scenario_text = """
        available_count = 1000
        population_size = 1000
        deltas = "synthetic"
        groups = [{ dropout = { rate = 0 } }]
        """
    read_counters(start_simulator(scenario_text))
    assert await verify_versions(operator, job_id, 5) == 5000
    manifest = await operator.get_manifest(job_id, 5)
    assert {entry.direction_class for entry in manifest.updates} == set(range(8))
    # Every sketch has a norm of 1,024.
    assert sum(manifest.sketch_sums.squares) == pytest.approx(1000 * 1024**2, rel=1e-3)


async def test_process_ranges_share_one_population(operator, job_id, create_job, start_simulator):
    await create_job(
        FOREIGN_MODEL,
        cohort_size=10,
        quorum=10,
        max_version=1,
        correct_dropout=False,
        max_example_count=1,
        optimizer=AverageConfig(),
        upload_encoding="float32",
    )
    scenario_text = """
        available_count = 10
        population_size = 10
        deltas = "synthetic"
        groups = [{ dropout = { rate = 0 } }]
        """
    processes = [start_simulator(scenario_text, "--process-range", text) for text in ("0-0", "1-1")]
    assert [read_counters(process)["accepted_count"] for process in processes] == [5, 5]
    round_id = (await operator.get_version(job_id, 1)).round_id
    deltas = SyntheticDeltas(get_schema(FOREIGN_MODEL), seed=1)
    vectors = [deltas.create_vector(f"phone-{index}", round_id) for index in range(10)]
    model = decode_tensors(await operator.get_model(job_id, 1))
    np.testing.assert_allclose(flatten_tensors(model), np.mean(vectors, axis=0), atol=1e-6)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
async def test_signal_leaves_no_process(
    operator, job_id, create_job, start_simulator, signal_number
):
    await create_job(FOREIGN_MODEL, cohort_size=20, quorum=5, goal_count=5, deadline_seconds=5)
    process = start_simulator('available_count = 30\ndeltas = "synthetic"')
    await operator.wait_for_version(job_id, 1, timeout_seconds=120)
    children = psutil.Process(process.pid).children(recursive=True)
    descendants = [identity for child in children if (identity := identify_process(child.pid))]
    assert len(descendants) >= 2
    process.send_signal(signal_number)
    if signal_number != signal.SIGKILL:
        assert read_counters(process)["accepted_count"] >= 5
    await wait_until(lambda: not any(child.is_running for child in descendants), 60)
    assert process.wait() == (-signal.SIGKILL if signal_number == signal.SIGKILL else 0)


async def test_duration_ends_the_run(create_job, start_simulator):
    await create_job(FOREIGN_MODEL)
    counters = read_counters(start_simulator("available_count = 5", "--duration", "2"))
    assert counters["assignment_count"] == 0


async def test_foreign_model_is_reported(create_job, start_simulator):
    await create_job(FOREIGN_MODEL, cohort_size=20, quorum=5)
    process = start_simulator("available_count = 30")
    _, errors = process.communicate(timeout=120)
    assert process.returncode == 1
    assert "error: the job's model is not a preset" in errors


async def test_own_training_function_trains_in_place_or_declines(
    operator, job_id, create_job, start_simulator, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "own.py").write_text(
        "from rookfl.client import TrainingResult\n"
        "def train(model, settings, phone):\n"
        "    index = int(phone.device_id.removeprefix('phone-'))\n"
        "    model['bias'] += settings['step'] * index\n"
        "    return TrainingResult(model, example_count=index)\n"
    )
    plain_average = {"correct_dropout": False, "optimizer": AverageConfig()}
    await create_job(
        FOREIGN_MODEL, cohort_size=4, quorum=3, max_version=1, training={"step": 3}, **plain_average
    )
    scenario_text = """
        available_count = 4
        population_size = 4
        groups = [{ dropout = { rate = 0 } }]
        """
    counters = read_counters(start_simulator(scenario_text, "--train", "own:train"))
    assert (counters["accepted_count"], counters["declined_count"]) == (3, 1)
    model = decode_tensors(await operator.get_model(job_id, 1))
    np.testing.assert_allclose(model["bias"], 3 * (1 * 1 + 2 * 2 + 3 * 3) / (1 + 2 + 3), rtol=1e-5)


async def test_own_training_function_can_start_processes(
    create_job, start_simulator, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "own.py").write_text(POOL_MODULE)
    await create_job(FOREIGN_MODEL, cohort_size=3, quorum=3, max_version=1)
    scenario_text = "available_count = 3\ngroups = [{ dropout = { rate = 0 } }]"
    counters = read_counters(start_simulator(scenario_text, "--train", "own:train"))
    assert counters["accepted_count"] == 3


@pytest.mark.parametrize(
    ("function_name", "message"),
    [
        ("absent:train", "cannot import absent:train: ModuleNotFoundError"),
        ("math:absent", "cannot import math:absent: AttributeError"),
        ("math:sqrt", "math:sqrt failed:\nTraceback"),
        ("builtins:slice", "returned a slice; expected a TrainingResult"),
    ],
)
async def test_faulty_training_function_is_reported(
    create_job, start_simulator, function_name, message
):
    await create_job(FOREIGN_MODEL, cohort_size=20, quorum=5)
    process = start_simulator("available_count = 30", "--train", function_name)
    _, errors = process.communicate(timeout=120)
    assert process.returncode == 1
    assert message in errors


def test_unknown_job_is_reported(start_simulator):
    process = start_simulator("available_count = 5")
    _, errors = process.communicate(timeout=120)
    assert process.returncode == 1
    assert errors.startswith("error: unknown_job")


def test_model_command_does_not_overwrite_a_file(tmp_path):
    command = [*ROOKFL, "model", tmp_path / "model.safetensors"]
    subprocess.run(command, check=True)
    second_run = subprocess.run([*command, "--large"], capture_output=True, text=True)
    assert "File exists" in second_run.stderr
    assert command[-1].read_bytes() == encode_tensors(create_model("small", seed=1))


@pytest.mark.parametrize(("architecture", "has_controls"), [("transformer", False), ("lstm", True)])
async def test_phones_train_a_keyboard_model_on_a_corpus_file(
    operator, job_id, create_job, start_simulator, tmp_path, architecture, has_controls
):
    corpus_file, model_file = tmp_path / "corpus.csv", tmp_path / "model.safetensors"
    rows = [f"{user},{'Thank you. See them soon! ' * 10}" for user in range(30)]
    corpus_file.write_text("\n".join(["user,text", *rows]))

    def run_command(*arguments):
        return subprocess.check_output([*ROOKFL, *arguments, model_file])

    run_command("model", "--architecture", architecture)
    # With 40% dropout, the quorum is 6 standard deviations below the mean number of finishers.
    keys = {"cohort_size": 80, "quorum": 20, "goal_count": 20, "max_version": 12}
    await create_job(decode_tensors(model_file.read_bytes()), control_variates=has_controls, **keys)
    counters = read_counters(start_simulator("available_count = 130", "--corpus", corpus_file))
    assert counters["accepted_count"] == await verify_versions(operator, job_id, 12)
    model_file.write_bytes(await operator.get_model(job_id, 12))
    result = json.loads(run_command("evaluate", "--corpus", corpus_file, "--json"))
    assert result["accuracy"] > 50
    assert result["suggestions"]["see them"][0] == "soon"


async def test_corpus_needs_a_keyboard_model(create_job, start_simulator):
    await create_job(FOREIGN_MODEL)
    process = start_simulator("", "--corpus", "built-in")
    assert "rookfl model --architecture lstm" in process.communicate(timeout=240)[1]
    assert process.returncode == 1


async def test_one_fleet_trains_jobs_with_different_models(operator, job_id, start_simulator):
    models = {job_id: FOREIGN_MODEL, f"{job_id}-other": {"w": np.zeros(3000, np.float32)}}
    config = JobConfig(cohort_size=20, quorum=5, max_version=2, deadline_seconds=5)
    for key, model in models.items():
        await operator.create_job(key, config, encode_tensors(model))
    scenario = 'deltas = "synthetic"\navailable_count = 200\n'
    counters = read_counters(start_simulator(scenario, "--job-id", f"{job_id}-other"))
    assert not any(code.startswith("wrong_tensor") for code in counters["refusals"])
    for key in models:
        assert await verify_versions(operator, key, 2) >= 10
