"""An operator who releases artifacts, and apps that pin the release key (F1 to F4)."""

import asyncio
import math
import random
from dataclasses import dataclass
from urllib.parse import urlsplit

from rookfl.auth.signing_keys import ensure_signing_key
from rookfl.client import AsyncDeviceClient, issue_device_token
from rookfl.protocol.cdn import create_file_cipher
from rookfl.protocol.errors import ProtocolError
from testkit.job_configs import create_job_config
from testkit.jobs import encode_values
from tests.robustness.features.cdn import fetch_file
from tests.robustness.features.context import PROGRESS_TIMEOUT_SECONDS, LoadContext
from tests.robustness.history import get_time

_JOB_ID = "released"
_APP_COUNT = 4
_WITHDRAWAL_PROBABILITY = 0.25
_MODEL = encode_values({"values": range(20_000)})


@dataclass
class Command:
    """`files` are served from some time between `start` and `end`. Its index is their number."""

    files: dict[str, bytes]
    start: float
    end: float = math.inf


class ArtifactLoad:
    def __init__(self, context: LoadContext, bucket_url: str) -> None:
        self._context = context
        self._bucket_url = bucket_url
        self._key = ensure_signing_key(context.cluster.secrets_directory / "release.key")
        self._commands = [Command({}, 0, 0)]

    async def run(self) -> None:
        await self._context.operator.create_job(_JOB_ID, create_job_config(2), _MODEL)
        await asyncio.gather(self._send_commands(), *map(self._run_app, range(_APP_COUNT)))

    def _create_client(self, device_id: str, highest_release: int = 0) -> AsyncDeviceClient:
        cluster = self._context.cluster
        return AsyncDeviceClient(
            self._context.generator.sample(cluster.device_urls, len(cluster.device_urls)),
            _JOB_ID,
            issue_device_token(cluster.device_key, device_id),
            self._context.create_transport(device_id),
            release_keys=[self._key],
            highest_release=highest_release,
            retry_timeout_seconds=PROGRESS_TIMEOUT_SECONDS,
        )

    async def _send_commands(self) -> None:
        context, commands = self._context, self._commands
        while not context.end_event.is_set():
            await asyncio.sleep(context.generator.uniform(0.5, 4))
            number = len(commands)
            artifacts = {
                name: random.Random(f"{name}/{number}").randbytes(size)
                for name, size in [("graph", 300_000), ("vocabulary", 1000)]
            }
            is_withdrawn = number > 1 and context.generator.random() < _WITHDRAWAL_PROBABILITY
            commands.append(Command({"model": _MODEL} | artifacts, get_time()))
            await context.operator.release_version(_JOB_ID, 0, skip_gate=True, artifacts=artifacts)
            commands[-1].end = get_time()
            context.counts["release"] += 1
            await self._check_store()
            if is_withdrawn:
                commands.append(Command(commands[-2].files, get_time()))
                await context.operator.withdraw_release(_JOB_ID, number)
                commands[-1].end = get_time()
                context.counts["withdrawal"] += 1

    async def _check_store(self) -> None:
        """F4: the bucket has every file of an acknowledged release."""
        reply = await self._create_client("operator-app").get_release()
        for name, file in ({"model": reply.model} | reply.artifacts).items():
            stored = await fetch_file(self._context, self._bucket_url + urlsplit(file.cdn.url).path)
            content = create_file_cipher(bytes.fromhex(file.cdn.key)).update(stored or b"")
            if content != self._commands[-1].files[name]:
                message = f"the bucket lacks {name} of release {reply.release}"
                self._context.violations.append(("F4", message))

    def _list_possible_numbers(self, start: float) -> range:
        """Return the releases that may have been current since `start`."""
        first = max(index for index, item in enumerate(self._commands) if item.end < start)
        return range(first, len(self._commands))

    async def _run_app(self, index: int) -> None:
        """F1: reads are linearizable. F2: files are the operator's. F3: served files download."""
        context, highest_release = self._context, 0
        while not context.end_event.is_set():
            await asyncio.sleep(context.generator.uniform(0, 0.5))
            # A new client has no record of the CDN's failures.
            client, start = self._create_client(f"app-{index}", highest_release), get_time()
            reply = await client.get_release()
            highest_release, numbers = reply.release, self._list_possible_numbers(start)
            if reply.release not in numbers:
                context.violations.append(("F1", f"got {reply}; expected a release in {numbers}"))
                continue
            files = ({"model": reply.model} if reply.model else {}) | reply.artifacts
            expected = self._commands[reply.release].files
            try:
                contents = {name: await client.download_model(item) for name, item in files.items()}
            except ProtocolError as error:
                context.counts["failed_release_download"] += 1
                if all(item.files is expected for item in self._commands[reply.release :]):
                    context.violations.append(("F3", f"release {reply.release}: {error!r}"))
                continue
            context.counts["release_download"] += 1
            if contents != expected:
                context.violations.append(("F2", f"{reply} has other files than the operator's"))
