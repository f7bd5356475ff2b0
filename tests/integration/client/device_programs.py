"""Starts the device programs of the conformance kit and the JavaScript client."""

import asyncio
import contextlib
import subprocess
import sys
from pathlib import Path

from testkit.jobs import WAIT_TIMEOUT_SECONDS
from tests.programs import build_kotlin_client, require_program

ROOT_DIRECTORY = Path(__file__).parents[3]
PYTHON_DEVICE = Path(__file__).with_name("conformance_device.py")


def read_output_lines(*command):
    process = subprocess.run(command, cwd=ROOT_DIRECTORY, stdout=subprocess.PIPE, check=False)
    assert process.returncode == 0, process.stdout.decode()
    return process.stdout.decode().splitlines()


def get_device_command(language):
    if language == "kotlin":
        return [*build_kotlin_client(), "-XX:TieredStopAtLevel=1", "rookfl.TestDeviceKt"]
    if language == "javascript":
        return [require_program("node"), ROOT_DIRECTORY / "examples/javascript/device.mjs"]
    return [sys.executable, PYTHON_DEVICE]


EXAMPLE = Path(__file__).parents[3] / "examples/javascript/device.mjs"
JAVASCRIPT_CLIENT = EXAMPLE.with_name("client.mjs")


@contextlib.asynccontextmanager
async def start_node(*arguments, **options):
    process = await asyncio.create_subprocess_exec(
        "node", *arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options
    )
    try:
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            yield process
            assert await process.wait() == 0
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
