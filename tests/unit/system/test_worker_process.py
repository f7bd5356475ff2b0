"""A worker's calls give the results of local ones, whatever happens to its process."""

import asyncio
import contextlib
import logging
import os
import shutil
import signal
import subprocess
import sys
import threading
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pytest

from rookfl.core.records.manifest import UpdateEntry
from rookfl.system.process import worker_main
from rookfl.system.process.worker import WorkerProcess
from testkit.waiting import poll_until, wait_until


def create_call(function, *arguments):
    return partial(asyncio.to_thread, function, *arguments)


async def wait_for_worker(process, previous_id=None):
    read_id = partial(process.call_function, create_call(os.getpid))
    return await poll_until(read_id, lambda value: value not in (os.getpid(), previous_id))


@contextlib.asynccontextmanager
async def run_worker():
    process = WorkerProcess(create_call(int))
    process.request_start()
    task = asyncio.create_task(process.run())
    try:
        yield process
    finally:
        task.cancel()
        await asyncio.wait([task])


async def test_results_errors_and_logs_reach_the_caller(caplog):
    generator = np.random.default_rng(0)
    values = [generator.bytes(size) for size in (0, 1, 2**16, 9 * 2**20)]
    values += [generator.normal(size=shape) for shape in (0, 3, (700, 900))]
    values += [values[-1].T, values[-1][::2]]
    async with run_worker() as process:
        process_id = await wait_for_worker(process)
        calls = (process.call_function(partial(asyncio.sleep, 0, value)) for value in values)
        np.testing.assert_equal(await asyncio.gather(*calls), values)
        entry = UpdateEntry("p", "u", "en/0", 1, 1, 1.0, 1.0, 0)
        copy = await process.call_function(partial(asyncio.sleep, 0, entry))
        assert msgspec.json.encode(copy) == msgspec.json.encode(entry)
        with pytest.raises(ValueError, match="invalid literal"):
            await process.call_function(create_call(int, "x"))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(process.call_function(partial(asyncio.sleep, 0.2)), 0.01)
        await process.call_function(partial(asyncio.sleep, 0.3))
        await process.call_function(create_call(logging.getLogger("a.b").warning, "%d%%", 5))
        assert ("a.b", logging.WARNING, "5%") in caplog.record_tuples
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            os.kill(process_id, signal_number)
        assert await wait_for_worker(process) == process_id
    assert not psutil.pid_exists(process_id)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_call_survives_its_worker_and_another_worker_starts(signal_number):
    # It exceeds the socket's buffer, so its transfer cannot end.
    content = bytes(2**25)
    async with run_worker() as process:
        process_id = await wait_for_worker(process)
        os.kill(process_id, signal_number)
        assert await process.call_function(create_call(len, content)) == len(content)
        await wait_for_worker(process, process_id)
        assert not psutil.pid_exists(process_id)


async def test_worker_that_computes_with_the_gil_is_not_replaced():
    # One call of a built-in function releases no GIL. It ends when the clock passes the timeout.
    program = "any(map((time.time() + 5).__lt__, iter(time.time, None)))"
    async with run_worker() as process:
        process_id = await wait_for_worker(process)
        await process.call_function(create_call(exec, f"import time; {program}", {}))
        assert await wait_for_worker(process) == process_id


async def test_result_that_cannot_be_pickled_is_computed_locally():
    async with run_worker() as process:
        await wait_for_worker(process)
        assert not (await process.call_function(create_call(threading.Lock))).locked()


async def test_worker_of_another_installation_gets_no_call(monkeypatch, caplog, capfd):
    monkeypatch.setattr(worker_main, "INSTALLATION_ID", "earlier")
    async with run_worker() as process:
        await wait_until(lambda: "the worker process has failed" in caplog.text)
        assert await process.call_function(create_call(os.getpid)) == os.getpid()
    assert "rookfl was installed again" in capfd.readouterr().err


def test_installation_id_changes_with_any_module(tmp_path):
    source_directory, directory = Path(worker_main.__file__).parents[2], tmp_path / "rookfl"
    shutil.copytree(source_directory, directory, ignore=shutil.ignore_patterns("__pycache__"))
    program = f"from {worker_main.__name__} import INSTALLATION_ID; print(INSTALLATION_ID)"

    def read_installation_id():
        return subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path)

    initial_id = read_installation_id()
    assert read_installation_id() == initial_id
    (directory / "core" / "optimizers" / "adaptive.py").write_text("")
    assert read_installation_id() != initial_id
