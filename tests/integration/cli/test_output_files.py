"""A command that cannot write its output keeps the file that it would have replaced."""

import asyncio
import contextlib
import os
import stat
import sys

import pytest

from rookfl.cluster.backup.saving import back_up_job
from rookfl.system.durable_files import write_output_file
from testkit.jobs import decode_values

MODEL = {"w": [1] * 5000}


async def run_fetch(arguments, output_path, max_file_size="unlimited"):
    process = await asyncio.create_subprocess_exec(
        *("prlimit", f"--fsize={max_file_size}", sys.executable, "-B", "-m", "rookfl"),
        *(*arguments, "--version=0", f"--output={output_path}"),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    output, _ = await process.communicate()
    return process.returncode, output


@pytest.mark.parametrize("command", ["job", "backup"])
async def test_failed_fetch_keeps_the_existing_file(create_job, tmp_path, command):
    job = await create_job(1, 1, MODEL)
    await back_up_job(job.operator, job.job_id, tmp_path / "backup")
    arguments = {
        "job": ["job", "fetch", job.job_id, f"--cluster={job.cluster.directory}"],
        "backup": ["backup", "fetch", tmp_path / "backup", job.job_id],
    }[command]
    path, link = tmp_path / "model", tmp_path / "link"
    path.write_bytes(b"previous model")
    path.chmod(0o600)
    link.symlink_to(path)

    code, output = await run_fetch(arguments, link, max_file_size=4096)
    assert (code, path.read_bytes()) == (1, b"previous model")
    assert b"File too large" in output
    assert sorted(item.name for item in tmp_path.iterdir()) == ["backup", "link", "model"]

    assert (await run_fetch(arguments, link))[0] == 0
    assert decode_values(path.read_bytes()) == MODEL
    assert (link.is_symlink(), stat.S_IMODE(path.stat().st_mode)) == (True, 0o600)
    assert path.read_bytes() in (await run_fetch(arguments, "/dev/stdout"))[1]


def test_replaced_file_keeps_its_owner_and_mode(tmp_path):
    path = tmp_path / "model.safetensors"
    path.touch()
    path.chmod(0o666)
    with contextlib.suppress(OSError):
        os.chown(path, 12345, 12345)
    before = path.stat()
    write_output_file(path, b"model")
    after = path.stat()
    assert (after.st_mode, after.st_uid, after.st_gid) == (
        before.st_mode,
        before.st_uid,
        before.st_gid,
    )
