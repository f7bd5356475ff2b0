"""The examples for frameworks, run as their documents say, against a real cluster."""

import json
import os
import runpy
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from rookfl.auth.secret_files import Secret
from rookfl.simulator.model import SgdSettings
from rookfl.simulator.text.models import ARCHITECTURES
from rookfl.tensors import flatten_tensors

ROOT = Path(__file__).parents[3]
FLOWER_PYTHON = ROOT / "build/flower/bin/python"
# On the held-out text, always predicting the training text's word frequencies gives these.
UNIGRAM_LOSS, UNIGRAM_ACCURACY = 5.5, 0.075
# The same on the synthetic language.
SYNTHETIC_UNIGRAM_LOSS = 5.1


@pytest.fixture
def run_command(tmp_path):
    def run_in_directory(*command):
        environment = os.environ | {"OMP_NUM_THREADS": "1", "KERAS_BACKEND": "torch"}
        result = subprocess.run(
            command, cwd=tmp_path, env=environment, capture_output=True, text=True, timeout=500
        )
        assert result.returncode == 0, result.stderr
        return result.stdout

    return run_in_directory


@pytest.fixture
def run_rookfl(run_command, cluster):
    # `python -m rookfl` would put the working directory on the path, which the script does not.
    script = Path(sys.executable).with_name("rookfl")
    return lambda text: run_command(script, *text.split(), "--cluster", cluster.directory)


def copy_example(name, directory):
    shutil.copytree(ROOT / "examples" / name, directory, dirs_exist_ok=True)


def test_lstm_beats_word_frequencies_with_default_learning_settings(
    tmp_path, run_command, run_rookfl
):
    copy_example("pytorch", tmp_path)
    run_command(sys.executable, "next_word.py", "create", "lstm.safetensors")
    sweep = (
        "sweep job.toml --model lstm.safetensors --set training.learning_rate=0,0.5 --versions 3"
    )
    options = "--train next_word:train_phone --score next_word:score --processes 2"
    script = Path(sys.executable).with_name("rookfl")
    run_command(script, *f"{sweep} {options} --output-directory sweep".split())
    run_rookfl("apply sweep/winner.toml")
    # The winner has the sweep's 3 versions, and job.toml has 20.
    run_rookfl("job update lstm --set max_version=20")
    run_rookfl("simulate scenario.toml --job-id lstm --train next_word:train_phone --processes 2")
    run_rookfl("verify lstm")
    run_rookfl("job fetch lstm -o trained")
    metrics = json.loads(run_command(sys.executable, "next_word.py", "evaluate", "trained"))
    assert metrics["loss"] < UNIGRAM_LOSS - 0.2
    assert metrics["accuracy"] > UNIGRAM_ACCURACY


@pytest.fixture
def train_example(run_command, run_rookfl):
    """A function that trains the file `job_id`.safetensors, and evaluates the last version."""

    def train_and_evaluate(job_id, module_name, *evaluation_arguments):
        run_rookfl(f"job create --model {job_id}.safetensors --config job.toml")
        options = f"--job-id {job_id} --train {module_name}:train_phone --processes 1"
        run_rookfl(f"simulate scenario.toml {options}")
        run_rookfl(f"verify {job_id}")
        run_rookfl(f"job fetch {job_id} -o trained")
        command = sys.executable, f"{module_name}.py", *evaluation_arguments, "trained"
        return json.loads(run_command(*command))

    return train_and_evaluate


def test_keras_model_beats_word_frequencies(tmp_path, run_command, train_example):
    copy_example("keras", tmp_path)
    run_command(sys.executable, "next_word.py", "create", "keras.safetensors")
    assert train_example("keras", "next_word", "evaluate")["loss"] < SYNTHETIC_UNIGRAM_LOSS - 0.8


def test_lora_adapters_improve_distilgpt2_and_load_back(tmp_path, run_command, train_example):
    copy_example("huggingface", tmp_path)
    run_command(sys.executable, "lora.py", "create", "lora.safetensors")
    base_loss = json.loads(run_command(sys.executable, "lora.py", "evaluate", "lora.safetensors"))
    assert train_example("lora", "lora", "evaluate")["loss"] < base_loss["loss"] - 0.05
    assert (tmp_path / "trained").stat().st_size < 10**6


def test_litert_signatures_match_the_simulators_lstm():
    example = runpy.run_path(ROOT / "examples/litert/keyboard.py")
    trainer, architecture = example["Trainer"](), ARCHITECTURES["lstm-small"]
    windows = example["split_windows"](np.arange(41) % 7, 16)
    settings = {"learning_rate": 0.5, "proximal_mu": 0.3}
    # The second model shows that the runtime has not cached the first one's weights.
    for model in map(architecture.create_model, [1, 2]):
        base = flatten_tensors(model)
        loss = trainer.evaluate_model(model, windows[-1:])["loss"]
        assert loss == pytest.approx(architecture.compute_loss(base, windows[-1:]), abs=1e-4)
        delta = flatten_tensors(trainer.train_model(model, windows, settings)) - base
        expected = architecture.compute_delta(base, windows[:, None], SgdSettings(**settings))
        np.testing.assert_allclose(delta, expected, atol=1e-5)


def test_litert_trains_the_keyboard_lstm(tmp_path, run_command, train_example):
    copy_example("litert", tmp_path)
    run_command(sys.executable, "-m", "rookfl", "model", "--architecture=lstm", "rt.safetensors")
    # The untrained model has 7.6.
    assert train_example("rt", "keyboard")["loss"] < 5.8


@pytest.mark.skipif(not FLOWER_PYTHON.exists(), reason="`make test` creates build/flower")
def test_unmodified_flower_client_trains_and_reports_metrics(
    tmp_path, cluster, run_command, run_rookfl
):
    copy_example("flower", tmp_path)
    run_command(FLOWER_PYTHON, "run_devices.py", "create", "classifier.safetensors")
    run_rookfl("job create --model classifier.safetensors --config job.toml")
    key_file = cluster.directory / "secrets" / Secret.DEVICE_KEY
    run_command(FLOWER_PYTHON, "run_devices.py", "run", key_file, *cluster.device_urls)
    run_rookfl("verify classifier")
    run_rookfl("job fetch classifier --manifest -o manifest")
    assert json.loads((tmp_path / "manifest").read_text())["evaluation"]["accuracy"]["mean"] > 0.85
