"""An operator who releases and withdraws versions, and apps that read the release."""

import asyncio
import itertools
import random

from rookfl.client.http.failover import FailoverClient
from rookfl.client.operator import OperatorClient
from rookfl.core.records.releases import get_last_release
from rookfl.protocol.device import ServedRelease
from rookfl.protocol.errors import RefusalError
from tests.robustness.history import HistoryWriter, ReleaseCommand, Run, get_time

_INTERVAL_RANGE = (2.0, 8.0)
# Each command, and the percentage of the last release after it.
_STEPS = [
    ("release", 50),
    ("rollout", 100),
    ("release", 50),
    ("withdraw", 100),
    ("release", 100),
    ("withdraw", 100),
]


async def send_release_commands(
    run: Run, operator: OperatorClient, writer: HistoryWriter, stop_event: asyncio.Event
) -> None:
    """Repeat `_STEPS` until `stop_event` is set, and complete them at least once."""
    generator, job_id = random.Random(f"releases/{run.seed}"), run.job_id
    stop_task = asyncio.create_task(stop_event.wait())
    for step_index, (name, percentage) in enumerate(itertools.cycle(_STEPS)):
        await asyncio.wait([stop_task], timeout=generator.uniform(*_INTERVAL_RANGE))
        if stop_event.is_set() and step_index >= len(_STEPS):
            return
        job = await operator.get_job(job_id)
        last, version = get_last_release(job.releases), job.latest.version
        if name == "release" and last.model and last.model.version == version:
            version = abs(version - 1)
            await operator.wait_for_version(job_id, version)
        fields = {"name": name, "version": version, "percentage": percentage, "start": get_time()}
        try:
            if name == "release":
                await operator.release_version(
                    job_id, version, percentage=percentage, skip_gate=True
                )
            elif name == "rollout":
                await operator.extend_rollout(job_id, last.number, percentage)
            else:
                await operator.withdraw_release(job_id, last.number)
        except RefusalError as error:
            fields["refusal"] = str(error)
        writer.write_event(ReleaseCommand(end=get_time(), **fields))


async def download_release(client: FailoverClient, url: str) -> None:
    if model := (await client.send_message("GET", url, ServedRelease)).model:
        await client.download_blob(model.url, model.digest, model.size, 0)
