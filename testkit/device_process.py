"""Runs a device program that follows the conformance contract of clients/README.md."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rookfl.client import issue_enrolled_token


def enroll_processes(cluster, device_count=1, holder_keys=None):
    """Return the comma-separated tokens and the `variables` of devices that pin `holder_keys`."""
    keys = [Ed25519PrivateKey.generate() for _ in range(device_count)]
    public_keys = [key.public_key().public_bytes_raw() for key in keys]
    tokens = [
        issue_enrolled_token(cluster.enrollment_key, f"program-{public_key.hex()[:16]}", public_key)
        for public_key in public_keys
    ]
    holder_keys = holder_keys or [keys[0] for keys in cluster.key_holder_public_keys]
    return ",".join(tokens), {
        "ROOKFL_DEVICE_KEY": ",".join(key.private_bytes_raw().hex() for key in keys),
        "ROOKFL_HOLDER_KEYS": ",".join(holder_keys),
    }


@contextlib.asynccontextmanager
async def start_device_process(
    command, job_id, urls, token, storage_directory, other_job_ids=(), variables=(), **options
):
    """Leaving the context kills the process and its children with SIGKILL."""
    environment = os.environ | {
        "ROOKFL_TOKEN": token,
        "ROOKFL_STORAGE": str(storage_directory),
        "ROOKFL_OPTIONS": json.dumps(options),
        **dict(variables),
    }
    if other_job_ids:
        environment["ROOKFL_OTHER_JOB_IDS"] = ",".join(other_job_ids)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    process = await asyncio.create_subprocess_exec(
        *command, job_id, *urls, env=environment, process_group=0, **pipes
    )
    try:
        yield process
    finally:
        if process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        await process.communicate()


async def read_events(process, last_event=None):
    """Return the lines of JSON on stdout, up to the event named `last_event` or the exit."""
    events = []
    async for line in process.stdout:
        events.append(json.loads(line))
        if events[-1]["event"] == last_event:
            break
    return events
