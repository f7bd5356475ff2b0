"""A benchmark is invalid if its load processes are always runnable."""

import asyncio
import sys

import pytest

from testkit.load.load_meter import LoadMeter
from testkit.waiting import wait_until


@pytest.mark.parametrize(("program", "is_valid"), [("input()", True), ("while True: pass", False)])
async def test_saturated_load_is_invalid(program, is_valid, capsys):
    pipes = {"stdin": asyncio.subprocess.PIPE, "stdout": asyncio.subprocess.PIPE}
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-uc", f"print()\n{program}", **pipes
    )
    sample_count = 0

    def get_process_ids():
        nonlocal sample_count
        sample_count += 1
        return [process.pid]

    try:
        await process.stdout.readline()
        meter = LoadMeter(get_process_ids, window_seconds=1)
        sampler = asyncio.create_task(meter.sample_utilization())
        await wait_until(lambda: sample_count > 8)
        sampler.cancel()
    finally:
        process.kill()
        await process.wait()
    assert meter.summarize_load()["valid"] == is_valid
    assert ("invalid" in capsys.readouterr().err) != is_valid
