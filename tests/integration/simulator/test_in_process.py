"""`simulate_job`, `rookfl sweep` and `rookfl evaluate --score`, with real worker processes."""

import importlib
import json
import os
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import numpy as np
import pytest

from rookfl.cli.portfolio_file import read_portfolio
from rookfl.client import TrainingResult
from rookfl.simulator.in_process import StalledJobError, simulate_job
from rookfl.simulator.trainers import TrainingFunctionError
from rookfl.system.serialization.config_files import ConfigError
from rookfl.tensors import decode_tensors, encode_tensors
from rookfl.tensors.vocabulary import VOCABULARY_KEY

ROOKFL = Path(sys.executable).with_name("rookfl")
MODEL = {"weights": np.zeros((40, 64), np.float32), "base": np.ones(3, np.float32)}
OPTIMUM = np.random.default_rng(1).normal(0, 0.05, MODEL["weights"].shape)
JOB = {"cohort_size": 60, "quorum": 20, "max_version": 6, "frozen_tensors": ["base"]}
DATA_BY_USER = {f"user-{index}": [index] * (1 + index % 9) for index in range(400)}


def create_training_function(failing_data=None):
    """A closure, which no worker process could import."""
    optimum = OPTIMUM

    def train(model, settings, data):
        if data[0] == failing_data:
            raise KeyError("a missing word")
        noise = np.random.normal(0, 0.01, optimum.shape)
        model["weights"] += 0.2 * (optimum + noise - model["weights"])
        # Every tenth user declines.
        return TrainingResult(model, len(data)) if data[0] % 10 else None

    return train


def run_job(job=JOB, seed=1, process_count=2, data_by_user=DATA_BY_USER, **options):
    optimum = OPTIMUM
    options.setdefault("score", lambda model: -np.linalg.norm(model["weights"] - optimum))
    train = create_training_function(options.pop("failing_data", None))
    return simulate_job(
        MODEL, train, data_by_user, job, seed=seed, process_count=process_count, **options
    )


def get_bytes(versions):
    return [encode_tensors(item.model) for item in versions]


def test_model_learns_and_only_the_seed_decides_its_bytes():
    versions = run_job()

    assert [item.version for item in versions] == [1, 2, 3, 4, 5, 6]
    assert versions[-1].mean_score > versions[0].mean_score > -np.linalg.norm(OPTIMUM)
    assert np.all(np.diff([item.seconds for item in versions]) > 0)
    assert all(20 <= item.update_count < 60 for item in versions)
    assert np.array_equal(versions[-1].model["base"], MODEL["base"])
    assert get_bytes(run_job(seed=2))[0] != get_bytes(versions)[0]
    assert get_bytes(run_job(process_count=1)) == get_bytes(versions)


def test_private_job_ends_with_its_budget_and_counts_each_user_once():
    job = {"cohort_size": 60, "quorum": 20, "privacy": {"epsilon": 5, "delta": 1e-6}}
    job["privacy"]["round_count"] = 3
    assert len(run_job(job)) == 3
    job["privacy"]["round_count"] = 30
    with pytest.raises(StalledJobError, match="the quorum is 20"):
        run_job(job)


@pytest.mark.parametrize("settings", [{}, {"secure_aggregation": {}}])
def test_stalled_job_names_training_that_gives_nan(settings):
    def train(model, settings, data):
        model["weights"] += np.nan
        return TrainingResult(model, len(data))

    with pytest.raises(StalledJobError, match=r"training of [1-9]\d* phones gave NaN or infinity"):
        simulate_job(MODEL, train, DATA_BY_USER, JOB | settings, process_count=1)


def test_secure_job_does_not_depend_on_the_process_count():
    job = JOB | {"secure_aggregation": {}, "max_version": 2}
    assert get_bytes(run_job(job)) == get_bytes(run_job(job, process_count=1))


def test_error_has_the_traceback_and_the_device():
    users = dict(list(DATA_BY_USER.items())[:60])
    with pytest.raises(TrainingFunctionError, match=r"(?s)'user-7'.*in train\n.*a missing word"):
        run_job(JOB | {"max_version": 20}, data_by_user=users, failing_data=7)


@pytest.mark.parametrize(
    ("function", "message"), [(sys.exit, "SystemExit: 0"), (os._exit, r"EXIT\(0\)")]
)
def test_function_that_ends_its_process_is_an_error(function, message):
    with pytest.raises(TrainingFunctionError, match=message):
        simulate_job(MODEL, lambda *_: function(0), DATA_BY_USER, JOB, process_count=1)


EDITED_MODULE = """
from rookfl.client import TrainingResult

def train(model, settings, data):
    import torch

    model["weights"] += {factor} * torch.rand(1).item()
    return TrainingResult(model, len(data))
"""


def test_edited_function_takes_effect_and_its_own_import_of_pytorch_is_seeded(
    tmp_path, monkeypatch
):
    monkeypatch.syspath_prepend(tmp_path)
    job, means = JOB | {"max_version": 1, "optimizer": {"kind": "average"}}, []
    for factor in 1, -1:
        (tmp_path / "edited.py").write_text(EDITED_MODULE.format(factor=factor))
        importlib.invalidate_caches()
        train = importlib.reload(importlib.import_module("edited")).train
        [version] = simulate_job(MODEL, train, DATA_BY_USER, job, process_count=1)
        means.append(version.model["weights"].mean())
    assert means[0] > 0.1
    assert means[1] == pytest.approx(-means[0], rel=1e-5)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"cohort_size": 401}, r"cohort_size \(401\) exceeds the 400 users"),
        ({"max_version": None}, "no max_version"),
        ({"cohort": 3}, "cohort"),
    ],
)
def test_invalid_job_is_refused(changes, message):
    with pytest.raises(ConfigError, match=message):
        run_job(JOB | changes)


USER_MODULE = """
import os, signal, numpy as np
from pathlib import Path
from rookfl.client import TrainingResult

def count_words(windows):
    return np.bincount(windows[windows >= 0].clip(max=7), minlength=8) / (windows >= 0).sum()

def train(model, settings, phone):
    assert {phone.vocabulary[token] for token in phone.windows.ravel() if token >= 0} >= {"you"}
    rate = settings["learning_rate"]
    Path(f"called-{rate}").touch()
    if rate == 0.5 and (path := Path("interrupted-process")).exists():
        os.kill(int(path.read_text()), signal.SIGINT)
    delta = rate * (count_words(phone.windows) - model["shares"])
    return TrainingResult({"shares": delta}, phone.example_count, is_delta=True)

def score(model, windows):
    return 1 - np.abs(count_words(windows) - model["shares"]).sum()
"""
OPTIONS = "--model My_model.safetensors --train user:train --score user:score --corpus text.csv"


@pytest.fixture
def start_sweep(tmp_path):
    rows = [f"{user},{'Thank you. See you soon! ' * 10}" for user in range(30)]
    (tmp_path / "text.csv").write_text("\n".join(["user,text", *rows]))
    (tmp_path / "user.py").write_text(USER_MODULE)
    model = encode_tensors({"shares": np.zeros(8, np.float32)})
    (tmp_path / "My_model.safetensors").write_bytes(model)
    job = 'cohort_size = 30\nquorum = 8\noptimizer.kind = "average"\ntraining.learning_rate = 1'
    (tmp_path / "job.toml").write_text(job)

    def start_process(arguments, command="sweep job.toml --processes 2 --versions 8"):
        words = [ROOKFL, *command.split(), *arguments.split()]
        pipe = subprocess.PIPE
        return subprocess.Popen(words, cwd=tmp_path, stdout=pipe, stderr=pipe, text=True)

    return start_process


def test_interrupted_sweep_resumes_and_writes_the_winner(start_sweep, tmp_path):
    arguments = f"{OPTIONS} --set training.learning_rate=0.01,0.5 --set round_interval_seconds=0"
    arguments += " --output-directory out"
    process = start_sweep(arguments)
    (tmp_path / "interrupted-process").write_text(str(process.pid))
    process.communicate(timeout=100)
    assert process.returncode in (130, -signal.SIGINT)
    for name in "interrupted-process", "called-0.01":
        (tmp_path / name).unlink()

    output, errors = start_sweep(arguments).communicate(timeout=200)
    header, first, second = (line.split() for line in output.splitlines()[:3])
    assert not (tmp_path / "called-0.01").exists(), errors
    assert "Run 1 of 2 is resumed" in errors
    assert (header.pop(1), first.pop(1), second.pop(1)) == ("round_interval_seconds", "0", "0")
    assert header[:3] == ["training.learning_rate", "ACCURACY", "WORST_GROUP"]
    assert (first[0], second[0], second[-2:]) == ("0.5", "0.01", ["-", "-"])
    assert float(first[1]) > 0.7 > float(second[1])
    assert (tmp_path / "out/sweep.png").read_bytes().startswith(b"\x89PNG")
    job = read_portfolio(tmp_path / "out/winner.toml")["my-model"]
    assert (job.config.training["learning_rate"], job.config.max_version) == (0.5, 8)
    assert job.model_file.read_bytes() == (tmp_path / "My_model.safetensors").read_bytes()
    assert tomllib.loads((tmp_path / "job.toml").read_text())["training"]["learning_rate"] == 1

    arguments = "My_model.safetensors --score user:score --corpus text.csv --json"
    result = json.loads(start_sweep(arguments, "evaluate").communicate(timeout=200)[0])
    assert result["accuracy"] == pytest.approx(0)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (f"{OPTIONS} --set training.learning_rate=0.1 --set quorum=8,31", "quorum"),
        (f"{OPTIONS} --set training.learning_rat=0.1,1", "learning_rat is unknown"),
        (f"{OPTIONS} --set quorum=8,,9", "is not a number"),
        (f"{OPTIONS} --set max_version=4,9", "two runs have equal jobs"),
        ("--set training.batch_size=4,0", "batch_size"),
    ],
)
def test_invalid_grid_is_refused_before_any_run(start_sweep, tmp_path, arguments, message):
    process = start_sweep(arguments)
    assert message in process.communicate(timeout=200)[1]
    assert process.returncode in (1, 2)
    assert not [*tmp_path.glob("called-*"), *tmp_path.glob("sweep-*")]


def test_sweep_after_a_change_to_a_lazily_imported_module_reuses_no_run(start_sweep, tmp_path):
    source = USER_MODULE.replace("    delta =", "    import helper\n    delta = helper.FACTOR *")
    (tmp_path / "user.py").write_text(source)
    (tmp_path / "helper.py").write_text("FACTOR = 20")
    arguments = f"{OPTIONS} --set training.learning_rate=0.01,0.5 --output-directory out --json"
    process = start_sweep(arguments)
    (tmp_path / "interrupted-process").write_text(str(process.pid))
    process.communicate(timeout=100)
    assert [*(tmp_path / "out/finished-runs").iterdir()]
    for name in "interrupted-process", "called-0.01":
        (tmp_path / name).unlink()
    (tmp_path / "helper.py").write_text("FACTOR = 1")

    output, errors = start_sweep(arguments).communicate(timeout=200)
    assert (tmp_path / "called-0.01").exists(), errors
    assert json.loads(output)["runs"][0]["settings"] == {"training.learning_rate": 0.5}


def test_run_that_raises_is_ranked_last_with_its_error(start_sweep, tmp_path):
    source = USER_MODULE.replace("    delta =", "    __import__('math').exp(rate)\n    delta =")
    (tmp_path / "user.py").write_text(source)
    process = start_sweep(f"{OPTIONS} --set training.learning_rate=900,0.5")
    output, errors = process.communicate(timeout=200)
    assert process.returncode == 0, errors
    assert output.splitlines()[2].split()[:2] == ["900", "failed"]
    assert "training.learning_rate=900: " in errors
    assert "OverflowError" in errors


def test_score_of_different_metrics_is_refused(start_sweep, tmp_path):
    source = "def score(model): return {'accuracy': 0.1, 'loss': 4}"
    (tmp_path / "metrics.py").write_text(source)
    process = start_sweep("--score metrics:score --set cohort_size=20", "sweep job.toml")
    assert "returns 'loss'" in process.communicate(timeout=200)[1]
    process = start_sweep("My_model.safetensors --score metrics:score", "evaluate")
    assert "['accuracy', 'loss'], which have no mean" in process.communicate(timeout=200)[1]


def test_scoring_function_gets_the_tokens_of_the_recorded_vocabulary(start_sweep, tmp_path):
    metadata = {VOCABULARY_KEY: ".\n<unknown>\n" + "".join(f"{n}\n" for n in range(20)) + "you\n"}
    (tmp_path / "model").write_bytes(encode_tensors(MODEL, metadata))
    (tmp_path / "tokens.py").write_text("def score(model, windows): return windows.max()")
    process = start_sweep("model --score tokens:score --corpus text.csv --json", "evaluate")
    assert json.loads(process.communicate(timeout=200)[0])["accuracy"] == 22


def test_functions_and_versions_get_the_tensors_in_ascending_order():
    names = [f"layer{index}" for index in range(10)]
    model = {name: np.zeros(2, np.float32) for name in reversed(names)}

    def train(model, settings, data):
        assert list(model) == names
        return TrainingResult({name: tensor + 1 for name, tensor in model.items()}, len(data))

    job = {"cohort_size": 60, "quorum": 20, "max_version": 2}
    options = {"score": lambda model: list(model) == names, "process_count": 1}
    versions = simulate_job(model, train, DATA_BY_USER, job, **options)
    assert [(item.mean_score, list(item.model)) for item in versions] == [(1, names)] * 2
    assert list(decode_tensors(encode_tensors(model))) == names


POOL_MODULE = """
import multiprocessing
from rookfl.client import TrainingResult

def train(model, settings, data):
    # Like the worker of a data loader with a closure.
    process = multiprocessing.Process(target=lambda: None, daemon=True)
    process.start()
    process.join()
    # Its exit sends SIGTERM to its worker.
    with multiprocessing.Pool(1) as pool:
        step = pool.apply(abs, [process.exitcode - 1])
    return TrainingResult({name: tensor + step for name, tensor in model.items()}, 1)
"""


def test_training_function_can_start_processes(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "pool_user.py").write_text(POOL_MODULE)
    job = {"cohort_size": 10, "quorum": 2, "max_version": 1, "optimizer": {"kind": "average"}}
    train = importlib.import_module("pool_user").train
    [version] = simulate_job(MODEL, train, DATA_BY_USER, job, process_count=1)
    assert version.model["base"] == pytest.approx([2] * 3, abs=0.01)
