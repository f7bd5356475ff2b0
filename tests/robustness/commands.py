"""An operator who pauses, reconfigures, rolls back and prunes the job while it runs."""

import asyncio
import random
from collections.abc import Awaitable
from contextlib import suppress
from typing import Any, get_args

import msgspec

from rookfl.client.operator import OperatorClient
from rookfl.core.config import Encoding, JobConfig
from rookfl.protocol.errors import RefusalError
from rookfl.protocol.operator import JobStatus
from tests.robustness.history import Command, HistoryWriter, Run, get_time
from tests.robustness.observer import HistoryFollower
from tests.robustness.repeat_checks import is_rollback_advised
from tests.robustness.secure_reports import replaces_declining_phones
from tests.robustness.versions import VersionArchive

_COMMAND_WEIGHTS = {"update": 4, "rollback": 2, "pause": 2, "prune": 2}
_ENCODING_KEY = "download_encoding"
_PERIOD_KEY = "check_in_period_seconds"
_INTERVAL_RANGE = (4.0, 16.0)
_PAUSE_RANGE = (0.5, 6.0)
_START_TIMEOUT_SECONDS = 900.0
# Devices may still download the latest 4 versions, so those cannot be pruned.
_SERVED_VERSION_COUNT = 4


class CommandSender:
    """`operator` must retry until each command has a definite outcome."""

    def __init__(
        self,
        run: Run,
        operator: OperatorClient,
        writer: HistoryWriter,
        archive: VersionArchive,
        follower: HistoryFollower | None = None,
    ) -> None:
        """With a `follower`, downloads stay in int8 until it has seen one of a difference."""
        self._follower = follower
        self._deferred_changes: dict[str, Any] = {}
        self._run = run
        self._job_id = run.job_id
        self._config = run.config
        self._operator = operator
        self._writer = writer
        self._archive = archive
        self._generator = random.Random(f"commands/{run.seed}")
        # The checks assume that commands do not overlap.
        self._lock = asyncio.Lock()

    async def send_advised_rollbacks(self) -> None:
        """Roll a blocked secure job back if its status says so. S5 checks that it had to."""
        while True:
            await asyncio.sleep(1)
            if await self._read_advised_version() is not None:
                async with self._lock:
                    if (version := await self._read_advised_version()) is not None:
                        request = self._operator.roll_back_job(self._job_id, version)
                        await self._record_command("rollback", request, version=version)

    async def _read_advised_version(self) -> int | None:
        status = await self._operator.get_job(self._job_id)
        is_advised = status.state == "blocked" and is_rollback_advised(status.blocked_reason)
        # With new phones, the job must continue without an operator.
        is_needed = not replaces_declining_phones(self._run, status.latest.version)
        return status.latest.version if is_advised and is_needed else None

    async def send_random_commands(self, stop_event: asyncio.Event) -> None:
        """Send commands until `stop_event` is set, and then each kind that was not drawn."""
        generator, unsent_names = self._generator, set(_COMMAND_WEIGHTS)
        # The tests of the checker change versions 1 and 2, which must come from rounds.
        await self._operator.wait_for_version(self._job_id, 2, _START_TIMEOUT_SECONDS)
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(stop_event.wait(), generator.uniform(*_INTERVAL_RANGE))
                break
            [name] = generator.choices(list(_COMMAND_WEIGHTS), list(_COMMAND_WEIGHTS.values()))
            async with self._lock:
                await self._send_command(name)
            unsent_names.discard(name)
        for name in sorted(unsent_names, reverse=True):
            async with self._lock:
                await self._send_command(name)

    async def stop_job(self) -> None:
        async with self._lock:
            await self._record_command("stop", self._operator.stop_job(self._job_id))

    async def _send_command(self, name: str) -> None:
        operator, job_id, generator = self._operator, self._job_id, self._generator
        if name == "pause":
            await self._record_command(name, operator.pause_job(job_id))
            await asyncio.sleep(generator.uniform(*_PAUSE_RANGE))
            await self._record_command("resume", operator.resume_job(job_id))
            return
        if name == "update":
            changes, self._deferred_changes = self._deferred_changes | self._draw_changes(), {}
            if changes.get(_ENCODING_KEY, "int8") != "int8" and await self._needs_difference():
                self._deferred_changes = {_ENCODING_KEY: changes.pop(_ENCODING_KEY)}
            table = msgspec.to_builtins(self._config) | changes
            if table.get(_PERIOD_KEY) is None:
                table.pop(_PERIOD_KEY, None)
            config = msgspec.convert(table, JobConfig)
            patch = msgspec.to_builtins(config)
            if config.is_steered and not self._config.is_steered:
                patch[_PERIOD_KEY] = None
            request = operator.update_config(job_id, patch)
            if await self._record_command(name, request, config=config):
                self._config = config
            return
        latest = (await operator.get_job(job_id)).latest.version
        if name == "rollback":
            version = max(0, latest - int(generator.expovariate(1 / 5)))
            request = operator.roll_back_job(job_id, version)
        else:
            version = generator.randint(0, max(0, latest + 1 - _SERVED_VERSION_COUNT))
            await self._archive.save_versions(version - 1)
            request = operator.prune_job(job_id, version)
        await self._record_command(name, request, version=version)

    async def _needs_difference(self) -> bool:
        if self._follower:
            await asyncio.to_thread(self._follower.read_new_events)
            if "difference_download" in self._follower.features:
                self._follower = None
        return self._follower is not None

    def _draw_changes(self) -> dict[str, Any]:
        generator = self._generator
        optimizers = [{"kind": "adam"}, {"kind": "yogi"}, {"kind": "average", "momentum": 0.5}]
        default_kind = "whitened" if self._config.privacy else "adaptive"
        optimizers += [{"kind": "whitened", "damping": 1.0}, *[{"kind": default_kind}] * 4]
        if self._config.privacy:
            # A private job must declare its start, and the drawn table replaces the whole one.
            optimizers = [
                table | {"fine_tune": True} if table["kind"] == "whitened" else table
                for table in optimizers
            ]
        choices = {
            # Only int8 downloads have differences, and only a job without a period is steered.
            "download_encoding": [*get_args(Encoding), *["int8"] * 4],
            "upload_encoding": get_args(Encoding),
            "max_example_count": [8, 32, 100],
            _PERIOD_KEY: [0, 1, None, None, None],
            "max_shard_count": [2, 16, 16],
            "optimizer": optimizers,
        }
        if self._config.privacy:
            del choices["max_example_count"]
        return {key: generator.choice(choices[key]) for key in generator.sample(list(choices), 3)}

    async def _record_command(
        self, name: str, request: Awaitable[JobStatus], **fields: Any
    ) -> bool:
        """Return whether the command took effect."""
        start = get_time()
        try:
            status = await request
            rounds = [*status.ended_rounds, *filter(None, [status.active_round])]
            fields["last_round_id"] = max((item.round_id for item in rounds), default=0)
        except RefusalError as error:
            fields["refusal_code"] = error.code
        self._writer.write_event(Command(name=name, start=start, end=get_time(), **fields))
        return "refusal_code" not in fields
