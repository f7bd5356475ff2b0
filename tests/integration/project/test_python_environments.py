"""Real rounds on conda-forge's Python, and with the lowest allowed dependency versions."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from rookfl.system.conda_packages import install_conda_packages
from rookfl.system.file_lock import lock_file

ROOT = Path(__file__).parents[3]
ENVIRONMENTS_DIRECTORY = ROOT / "build" / "environments"
# The newest version for which every dependency has a wheel.
NEWEST_PYTHON = "3.15"


def run_uv(*arguments):
    subprocess.run([sys.executable, "-m", "uv", "--quiet", *arguments], check=True)


def create_environment(name):
    """Return the `bin` directory. The environment is reused until pyproject.toml changes."""
    ENVIRONMENTS_DIRECTORY.mkdir(parents=True, exist_ok=True)
    prefix = ENVIRONMENTS_DIRECTORY / name
    stamp_file = prefix / ".installed"
    stamp = (ROOT / "pyproject.toml").read_bytes() + f"{NEWEST_PYTHON} {ROOT}".encode()
    with lock_file(prefix.with_suffix(".lock")):
        if not stamp_file.exists() or stamp_file.read_bytes() != stamp:
            shutil.rmtree(prefix, ignore_errors=True)
            if name == "conda":
                asyncio.run(install_conda_packages([f"python={NEWEST_PYTHON}"], prefix))
            else:
                run_uv("venv", "--python", sys.executable, prefix)
            resolution = "highest" if name == "conda" else "lowest-direct"
            options = [f"--resolution={resolution}", "--only-binary=:all:", "--compile-bytecode"]
            run_uv("pip", "install", f"--python={prefix}/bin/python", *options, "--editable", ROOT)
            stamp_file.write_bytes(stamp)
    return prefix / "bin"


@pytest.mark.parametrize("name", ["conda", "lowest"])
def test_rounds_publish_and_verify(name, tmp_path):
    bin_directory = create_environment(name)
    environment = os.environ | {"NUMBA_CACHE_DIR": str(bin_directory.parent / "numba")}

    def run_command(text, expected_code=0):
        program, *arguments = text.split()
        options = {"cwd": tmp_path, "env": environment, "capture_output": True, "text": True}
        result = subprocess.run([bin_directory / program, *arguments], **options)
        assert result.returncode == expected_code, result.stderr
        assert "Traceback" not in result.stderr
        return result

    assert run_command("rookfl --version").stdout.startswith("rookfl 0.")
    assert "--config" in run_command("rookfl job create --help").stdout
    assert "Missing argument" in run_command("rookfl token", 2).stderr
    assert "Missing option" in run_command("rookfl job rollback job", 2).stderr
    shutil.copy(Path(__file__).with_name("single_round.py"), tmp_path)
    for scheme in ("http", "https"):
        result = json.loads(run_command(f"python single_round.py {scheme}").stdout)
        assert result == {"outcome": "accepted", "is_rederived": True, "has_increased": True}
