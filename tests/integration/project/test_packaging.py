"""The installed package runs without the checkout."""

import asyncio
import json
import os
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[3]


def run_pip(*arguments):
    options = ["--quiet", "--no-deps", "--no-index", "--no-build-isolation"]
    subprocess.run([sys.executable, "-m", "pip", *arguments, *options], check=True)


def list_files(directory):
    paths = (path for path in directory.rglob("*") if "__pycache__" not in path.parts)
    return {str(path.relative_to(directory)) for path in paths if path.is_file()}


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_runs_the_demo(tmp_path, source):
    target = tmp_path / "site-packages"
    if source == "wheel":
        run_pip("wheel", ROOT, f"--wheel-dir={tmp_path}")
        run_pip("install", *tmp_path.glob("*.whl"), f"--target={target}")
        assert list_files(target / "rookfl") == list_files(ROOT / "src" / "rookfl")
    elif (ROOT / ".git").exists():
        run_pip("install", f"git+{ROOT.as_uri()}", f"--target={target}")
    else:
        pytest.skip("the source tree is not a git repository")
    assert any(name.endswith(".html") for name in list_files(target / "rookfl"))

    options = {
        "cwd": tmp_path,
        "env": {**os.environ, "PYTHONPATH": str(target), "TMPDIR": str(tmp_path)},
        "text": True,
    }
    command = [sys.executable, "-c", "import rookfl; print(rookfl.__file__)"]
    assert subprocess.check_output(command, **options).startswith(str(target))
    command = [target / "bin" / "rookfl", "demo", "--rounds=1", "--json"]
    assert json.loads(subprocess.check_output(command, **options))["verified_count"] == 1
    if source == "wheel":
        (tmp_path / "job.toml").write_text("cohort_size = 20")
        command[1:] = "sweep", "job.toml", "--versions=2", "--processes=2", "--json"
        assert (
            len(json.loads(subprocess.check_output(command, **options))["runs"][0]["points"]) == 2
        )


IMPORT_ALL_MODULES = """
import importlib, os, pkgutil, sys, rookfl
os.environ["KERAS_BACKEND"] = "torch"
sys.modules.update(numba=None, opendp=None)
for module in pkgutil.walk_packages(rookfl.__path__, "rookfl."):
    print(importlib.import_module(module.name).__file__)
"""


async def test_client_distribution_is_complete_and_trains(tmp_path, create_job):
    directory, target = ROOT / "clients" / "python", tmp_path / "site-packages"
    projects = [tomllib.loads((path / "pyproject.toml").read_text()) for path in (ROOT, directory)]
    assert projects[0]["project"]["version"] == projects[1]["project"]["version"]
    run_pip("install", directory, f"--target={target}")
    packages = {path.parent.name for path in target.glob("rookfl/*/__init__.py")}
    assert packages == {"auth", "client", "core", "protocol", "system", "tensors"}

    async def run_python(*arguments):
        options = {"env": {**os.environ, "PYTHONPATH": str(target)}, "text": True}
        command = [sys.executable, *arguments]
        return await asyncio.to_thread(subprocess.check_output, command, **options)

    paths = (await run_python("-c", IMPORT_ALL_MODULES)).splitlines()
    assert {path.startswith(str(target)) for path in paths} == {True}
    job = await create_job(1, 1, model={"w": [2]})
    arguments = "blocking", job.job_id, job.devices[0].token, *job.cluster.device_urls
    await run_python(ROOT / "tests/integration/client/sdk_device.py", *arguments)
    assert await job.wait_for_values(1) == {"w": [2 + 1]}
