"""Seeded faults between a close and its commits, and while the round reopens."""

import asyncio
import random

import pytest

from rookfl.core.records.health import NodeHealth
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.nodes import Node, get_node_name
from rookfl.core.versions.verification import verify_version
from tests.state_machine import faults
from tests.state_machine.budgeted_fleet import JOB_ID
from tests.state_machine.devices import History
from tests.state_machine.environment import decode_snapshot
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import Observer
from tests.state_machine.test_reopening import (
    CONFIG,
    delay_checkpoints,  # noqa: F401
    list_receipts,
    wait_for_close,
)

SEED_COUNT = 6


async def apply_random_fault(environment, generator, host):
    with faults._apply_fault(environment, host, generator.choice(faults.NODE_FAULTS), {}):
        await asyncio.sleep(generator.choice([1, 3, 8, 25]) * generator.uniform(0.5, 1.5))


async def wait_for_next_phase(environment, closed):
    changed = asyncio.Event()

    def observe_write(before, after):
        if decode_snapshot(after).jobs[JOB_ID].active_round != closed:
            changed.set()

    environment.write_listeners.append(observe_write)
    await changed.wait()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_faults_around_a_reopening_cost_no_attempt_and_no_receipt(seed, monkeypatch):
    generator = random.Random(seed)
    monkeypatch.setattr(Node, "host", property(lambda node: node.name))

    async def fail_aggregator(environment):
        await asyncio.sleep(generator.choice([0, 0.1, 0.9]) * generator.random())
        host = generator.choice(environment.get_hosts("aggregator")[::2])
        await apply_random_fault(environment, generator, host)

    async def fail_leader(environment, closed):
        if generator.random() < 0.5:
            await wait_for_next_phase(environment, closed)
        else:
            await asyncio.sleep(generator.choice([0.1, 1, 3]) * generator.random())
        leader = decode_snapshot(environment.values).get_job_assignment(JOB_ID).leader
        host = environment.hosts[get_node_name(leader.instance)]
        await apply_random_fault(environment, generator, host)

    async def check_cluster(environment):
        observer = Observer(environment, History(JOB_ID))
        for host in environment.get_hosts("aggregator"):
            host.view.status.health = NodeHealth(is_congested=seed % 3 == 0)
        fleet, _, closed = await wait_for_close(environment)
        await asyncio.gather(fail_aggregator(environment), fail_leader(environment, closed))
        await fleet.wait_until(lambda job: job.latest.version >= 5)

        assert observer.rounds[closed.round_id].phase is Phase.PUBLISHED
        for parent, record in zip(observer.versions, observer.versions[1:5], strict=False):
            assert verify_version(record, parent, observer.blobs).is_rederived
            manifest = decode_manifest(observer.blobs[record.manifest_digest])
            pseudonyms = {entry.pseudonym for entry in manifest.updates}
            assert len(manifest.updates) == len(pseudonyms) >= CONFIG.quorum
            assert {item.pseudonym for item in list_receipts(fleet, record.round_id)} <= pseudonyms

    run_scenario(check_cluster)
