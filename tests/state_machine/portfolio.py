"""Many jobs on five coordinators and six aggregators in three regions, with no CPU cost."""

import asyncio
import random
from collections import Counter, defaultdict
from unittest import mock

from msgspec import structs

from rookfl.core.rounds.nodes import get_node_name
from tests.state_machine import environment as environments
from tests.state_machine.devices import Device, History
from tests.state_machine.environment import Environment
from tests.state_machine.schedule import CONFIG, DEVICE_COUNT, create_job
from tests.state_machine.virtual_loop import VirtualLoop

REGION_COUNT = 3
ROUND_TRIP_SECONDS = 0.06
TRAINING_SECONDS = 5.0
PORTFOLIO_CONFIG = structs.replace(CONFIG, cohort_size=4, quorum=4, deadline_seconds=60)


class ReliableDevice(Device):
    async def _participate(self, assignment):
        await asyncio.sleep(TRAINING_SECONDS)
        update_id = self._create_update(assignment)
        # `Device` may repeat an accepted upload for seconds, which would delay its next round.
        task = asyncio.create_task(self._upload(assignment, update_id))
        while not (task.done() or self._history.updates[update_id].receipts):
            await asyncio.wait([task], timeout=0.1)
        task.cancel()


class Portfolio(Environment):
    def __init__(self, rng):
        super().__init__(rng, coordinator_count=5, aggregator_count=6, anomaly_rate=0)
        self.histories = {}
        # By job ID.
        self.publication_times = defaultdict(list)
        self.transaction_count = 0
        self._tasks = []

    async def add_job(self, job_id):
        await create_job(self, job_id, PORTFOLIO_CONFIG)
        history = self.histories[job_id] = History(job_id)
        devices = (ReliableDevice(self, history, str(index)) for index in range(DEVICE_COUNT))
        self._tasks += [asyncio.create_task(device.run()) for device in devices]

    def get_snapshot(self):
        hosts = self.get_hosts("coordinator")
        return next(host for host in hosts if not host.process.is_killed).view.snapshot

    def count_leaders(self):
        snapshot = self.get_snapshot()
        leaders = (snapshot.get_job_assignment(job_id).leader for job_id in self.histories)
        return Counter(get_node_name(leader.instance) for leader in leaders)

    def lose_busiest_region(self):
        counts = Counter(get_region(name) for name in self.count_leaders().elements())
        for host in self.hosts.values():
            if get_region(host.name) == counts.most_common(1)[0][0]:
                host.process.kill()
                self.blocked_links |= {(name, host.name) for name in self.hosts}

    def apply_transaction(self, transaction):
        self.transaction_count += 1
        previous_keys = self.values.keys() & transaction.puts
        reply = super().apply_transaction(transaction)
        for key in transaction.puts.keys() - previous_keys if reply.is_applied else ():
            if key.startswith("versions/"):
                self.publication_times[key.split("/")[1]].append(asyncio.get_running_loop().time())
        return reply

    def _schedule(self, callback, *arguments, delay_seconds=None):
        super()._schedule(callback, *arguments, delay_seconds=ROUND_TRIP_SECONDS / 2)


def get_region(name):
    return f"region-{int(name.rpartition('-')[2]) % REGION_COUNT}"


def run_portfolio(job_count, check_cluster, seed=0):
    async def run_cluster():
        portfolio = Portfolio(rng)
        regions = {name: get_region(name) for name in portfolio.hosts}
        with mock.patch.dict(environments.FAILURE_DOMAINS, regions):
            for host in portfolio.hosts.values():
                portfolio.start_host(host)
            try:
                async with asyncio.timeout(3600):
                    for index in range(job_count):
                        await portfolio.add_job(f"job-{index:02}")
                    return await check_cluster(portfolio)
            finally:
                await portfolio.shut_down()

    rng = random.Random(seed)
    with (
        mock.patch("secrets.token_hex", lambda size: rng.randbytes(size).hex()),
        asyncio.Runner(loop_factory=lambda: VirtualLoop(rng)) as runner,
    ):
        return runner.run(run_cluster())
