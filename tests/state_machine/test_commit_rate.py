"""When a shard commits. The rate is scaled, so that the small model has a full-size interval."""

import asyncio

import numpy as np
import pytest
from msgspec import structs

from rookfl.aggregator.uploads.handler import Upload
from rookfl.core.rounds import commit_schedule
from rookfl.protocol.device import CheckIn
from rookfl.tensors import encode_tensors
from tests.state_machine import schedule
from tests.state_machine.devices import JOB_ID, SlowBody
from tests.state_machine.scenarios import run_scenario

PARAMETER_COUNT = 2**15
BODY = encode_tensors({"weights": np.ones(PARAMETER_COUNT, np.float32)})


def upload_updates(monkeypatch, cohort_size, update_count, spacing_seconds):
    """Return the longest wait for a receipt, and the checkpoint count of the only shard."""
    config = structs.replace(
        schedule.CONFIG,
        cohort_size=cohort_size,
        quorum=cohort_size,
        deadline_seconds=300,
        max_shard_count=1,
    )
    monkeypatch.setattr(schedule, "CONFIG", config)
    monkeypatch.setattr(schedule, "PARAMETER_COUNT", PARAMETER_COUNT)
    monkeypatch.setattr(commit_schedule, "_CHECKPOINT_BYTES_PER_SECOND", 4 * PARAMETER_COUNT)
    delays, sequences = [], []

    async def run_device(environment, index):
        check_ins = environment.get_hosts("aggregator")[0].service.check_ins
        assignment = await check_ins.check_in(JOB_ID, str(index), CheckIn())
        owner, base = environment.hosts[assignment.update_url.split("/")[0]], assignment.model
        updates = owner.service.updates
        ticket = await updates.check_ticket(JOB_ID, 1, str(index), assignment.ticket)
        await asyncio.sleep(1 + index * spacing_seconds)
        owned_shard, started_at = (
            owner.service.shards.get_shard(ticket),
            owner.view.clock.get_time(),
        )
        upload = Upload("0" * 32, base.version, base.digest, 1, 0, SlowBody(BODY, 0))
        await updates.upload_update(ticket, upload)
        delays.append(owner.view.clock.get_time() - started_at)
        sequences.append(owned_shard.head.sequence)

    run_scenario(
        lambda environment: asyncio.gather(
            *(run_device(environment, index) for index in range(update_count)),
            *(
                environment.hosts["aggregator-0"].service.check_ins.check_in(
                    JOB_ID, str(i), CheckIn()
                )
                for i in range(update_count, cohort_size)
            ),
        )
    )
    return max(delays), max(sequences)


@pytest.mark.parametrize("spacing_seconds", [0.05, 0.2, 0.4])
def test_checkpoints_are_at_most_a_quarter_of_the_upload_bytes(monkeypatch, spacing_seconds):
    delay_seconds, checkpoint_count = upload_updates(monkeypatch, 101, 100, spacing_seconds)
    assert delay_seconds < 5
    assert checkpoint_count * 8 * PARAMETER_COUNT <= 0.25 * 100 * len(BODY)


def test_rare_updates_get_their_receipts_within_a_second(monkeypatch):
    delay_seconds, _ = upload_updates(monkeypatch, 6, 5, spacing_seconds=3)
    assert delay_seconds < 1


def test_shard_commits_once_and_without_a_pause_after_its_last_device(monkeypatch):
    delay_seconds, checkpoint_count = upload_updates(monkeypatch, 6, 6, spacing_seconds=0)
    assert delay_seconds < 0.125
    assert checkpoint_count == 1
