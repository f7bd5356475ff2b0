"""The PyTorch and Flower examples, run as their documents say, against a real cluster."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from rookfl.auth.secret_files import Secret

ROOT = Path(__file__).parents[2]
FLOWER_PYTHON = ROOT / "build/flower/bin/python"
# On the held-out text, always predicting the training text's word frequencies gives these.
UNIGRAM_LOSS, UNIGRAM_ACCURACY = 5.5, 0.075


@pytest.fixture
def run_command(tmp_path):
    def run_in_directory(*command):
        environment = os.environ | {"OMP_NUM_THREADS": "1"}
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
    run_rookfl("job create --model lstm.safetensors --config job.toml")
    run_rookfl("simulate scenario.toml --job-id lstm --train next_word:train_phone --processes 2")
    run_rookfl("verify lstm")
    run_rookfl("job fetch lstm -o trained")
    metrics = json.loads(run_command(sys.executable, "next_word.py", "evaluate", "trained"))
    assert metrics["loss"] < UNIGRAM_LOSS - 0.2
    assert metrics["accuracy"] > UNIGRAM_ACCURACY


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
