"""One seeded schedule: a cluster, its devices and its faults, then a check of every invariant."""

import asyncio
import contextlib
import itertools
import random
from unittest import mock

import msgspec
import numpy as np

from rookfl.core.config import JobConfig, WhitenedConfig
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord, decode_manifest
from rookfl.core.records.rounds import NEXT_PHASES, Phase
from rookfl.core.rounds.pipeline import MAX_INVITED_ROUND_COUNT
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.versions.verification import verify_version
from rookfl.protocol.errors import ErrorCode, UnavailableError
from rookfl.storage.state import records
from rookfl.tensors import decode_tensors
from tests.state_machine import faults
from tests.state_machine.devices import JOB_ID, PARAMETER_COUNT, Device, History
from tests.state_machine.environment import Environment, decode_snapshot
from tests.state_machine.operator import Operator
from tests.state_machine.virtual_loop import VirtualLoop

FAULT_SECONDS = 20
RECOVERY_SECONDS = 90
DEVICE_COUNT = 8
CONFIG = JobConfig(
    cohort_size=6,
    quorum=3,
    deadline_seconds=8,
    check_in_period_seconds=0,
    selection_window_seconds=0.2,
    selection_timeout_seconds=1,
    clip_norm=2.0,
)
PACED_CONFIG = msgspec.structs.replace(CONFIG, check_in_period_seconds=1.0)
STEERED_CONFIG = msgspec.structs.replace(CONFIG, check_in_period_seconds=msgspec.UNSET)
PRIVATE_CONFIG = JobConfig(
    cohort_size=6,
    quorum=3,
    deadline_seconds=8,
    check_in_period_seconds=0,
    selection_window_seconds=0.2,
    privacy=PrivacyConfig(epsilon=5, delta=1e-8, min_separation=1),
    privacy_audit_seconds=10,
    optimizer=WhitenedConfig(fine_tune=True),
)
BLOCKED_JOB_ID = "blocked"


class Observer:
    """Checks each fenced write as etcd applies it, and the clients' history at the end."""

    def __init__(self, environment, history):
        self.environment = environment
        self.history = history
        self.job_id = history.job_id
        self.rounds = {}
        self.versions = []
        self.blobs = {}
        self.cohorts = {}
        self.concurrent_round_ids = set()
        environment.write_listeners.append(self.check_write)

    def check_write(self, before, after):
        old, new = decode_snapshot(before), decode_snapshot(after)
        assert new.leader.term >= old.leader.term
        if (job := new.jobs.get(self.job_id)) is None:
            return
        for round_ in filter(None, [*job.ended_rounds, *job.live_rounds, job.selecting_round]):
            previous = self.rounds.get(round_.round_id, round_).phase
            if previous is Phase.DRAINING and round_.sealed_at == round_.phase_started_at:
                # One transaction can seal and publish.
                previous = Phase.SEALED
            assert round_.phase is previous or round_.phase in NEXT_PHASES[previous]
            self.rounds[round_.round_id] = round_
        self._check_cohorts(job, after)
        old_heads, new_heads = old.shard_heads.get(self.job_id), new.shard_heads.get(self.job_id)
        # One transaction can publish a round and open the next.
        is_same_round = old_heads and new_heads and old_heads[0].round_id == new_heads[0].round_id
        if (previous_job := old.jobs.get(self.job_id)) and job.active_round:
            if previous_round := previous_job.active_round:
                expected_config = previous_job.config
                if previous_round.round_id != job.active_round.round_id:
                    expected_config = previous_job.next_config or expected_config
                assert job.config == expected_config, "an active round's settings changed"
            if not is_same_round:
                assert previous_job.is_running, "a paused job opened a round"
                assert job.is_running, "a job was paused and opened a round"
        self._check_round_keys(job, after)
        if job.latest.version == len(self.versions):
            self._record_publication(job.latest)
        if is_same_round:
            if old.jobs[self.job_id].active_round.phase is Phase.SEALED:
                for old_head, new_head in zip(old_heads, new_heads, strict=True):
                    expected_head = msgspec.structs.replace(old_head, holders=new_head.holders)
                    assert new_head == expected_head, "a shard changed after the seal"
            for old_head, new_head in zip(old_heads, new_heads, strict=True):
                assert new_head.epoch >= old_head.epoch
                assert new_head.sequence - old_head.sequence in (0, 1)
                assert new_head.update_count >= old_head.update_count
        elif old_heads:
            update_count = sum(head.update_count for head in old_heads)
            if job.ended_rounds[-1].phase is Phase.PUBLISHED:
                # A version can also have checkpoints that were not yet committed.
                listed_count = len(decode_manifest(self.blobs[job.latest.manifest_digest]).updates)
                assert listed_count >= update_count, "a version omits committed updates"
                update_count = listed_count
            assert job.ended_rounds[-1].update_count == update_count, "a round ended miscounted"
        assert job.latest == self.versions[-1], "the head is not the last published version"

    def _check_round_keys(self, job, values):
        """No head or plan outlives its round."""
        active, job_id = job.active_round, self.job_id
        indices = range(active.shard_count if active else 0)
        keys = {key for key in values if key.startswith(records.format_shard_prefix(job_id))}
        assert keys == {records.format_shard_key(job_id, index) for index in indices}
        keys = {key for key in values if key.startswith(f"invitations/{job_id}/")}
        assert keys == ({records.format_plan_key(job_id, active.round_id)} if active else set())

    def _check_cohorts(self, job, values):
        invited = [round_ for round_ in job.live_rounds if round_.invited_at is not None]
        keys = {records.format_cohort_key(self.job_id, r.round_id): r.round_id for r in invited}
        prefix = records.format_cohort_prefix(self.job_id)
        assert {key for key in values if key.startswith(prefix)} == keys.keys()
        for key, round_id in keys.items():
            assert self.cohorts.setdefault(round_id, values[key]) == values[key], "a cohort changed"
        round_ids = [round_.round_id for round_ in job.live_rounds]
        assert round_ids == sorted(set(round_ids))
        assert len(job.invited_rounds) <= (MAX_INVITED_ROUND_COUNT if job.is_running else 0)
        self.concurrent_round_ids.update(itertools.combinations(round_ids, 2))

    def _check_invitations(self):
        """No device is in two live cohorts, and no round has more devices than its cohort."""
        members = self.history.members
        for first_id, second_id in self.concurrent_round_ids:
            assert not members[first_id] & members[second_id], "a device is in two live cohorts"
        for round_id, device_ids in members.items():
            assert not device_ids or len(device_ids) <= self.rounds[round_id].invited_count

    def _record_publication(self, record):
        self.versions.append(record)
        self.history.latest_version = record.version
        hosts = self.environment.get_hosts("coordinator")
        for digest in record.digests:
            blob_id = BlobId(self.job_id, record.version, digest)
            # A host that is restarting may have lost its disk, and fetches this version at start.
            holders = [h for h in hosts if blob_id in h.disk.blobs or not _is_registered(self, h)]
            assert len(holders) > len(hosts) // 2, "a version was published on a minority"
            self.blobs[digest] = next(filter(None, (h.disk.read_blob(blob_id) for h in hosts)))

    def check_history(self, is_tolerable):
        self._check_invitations()
        listed, rollbacks = {}, []
        for parent, record in zip(self.versions, self.versions[1:], strict=False):
            key = records.format_version_key(self.job_id, record.version)
            assert (
                msgspec.msgpack.decode(self.environment.values[key], type=VersionRecord) == record
            )
            blobs = {digest: self.blobs[digest] for digest in parent.digests + record.digests}
            manifest = decode_manifest(blobs[record.manifest_digest])
            restored = self.versions[manifest.rollback_version or 0]
            assert verify_version(record, parent, blobs, restored).is_rederived
            if manifest.rollback_version is not None:
                rollbacks.append(manifest.rollback_version)
                continue
            entries = manifest.updates
            sent = [self.history.updates[entry.update_id] for entry in entries]
            assert len({update.device_id for update in sent}) == len(sent) >= CONFIG.quorum
            assert {(u.round_id, u.base_version) for u in sent} == {
                (record.round_id, parent.version)
            }
            expected_sum = sum(
                entry.weight
                * np.rint(update.delta.astype(np.float64) * entry.scale).astype(np.int64)
                for entry, update in zip(entries, sent, strict=True)
            )
            assert decode_tensors(blobs[record.sum_digest])["sum"].tolist() == expected_sum.tolist()
            listed.update({entry.update_id: entry for entry in entries})

        assert rollbacks == self.history.rollbacks, "a rollback was lost or repeated"
        accepted_counts = dict.fromkeys(self.rounds, 0)
        for update_id, update in self.history.updates.items():
            assert len(set(update.receipts)) <= 1, "one update got different receipts"
            assert not (update.refusals and update_id in listed), "a refused update is listed"
            accepted_counts[update.round_id] += bool(update.receipts)
            if update.receipts and self.rounds[update.round_id].phase is Phase.PUBLISHED:
                assert update_id in listed, "an accepted update is missing"
                assert listed[update_id].weight == update.receipts[0].weight
            if ErrorCode.ROUND_ABANDONED in update.refusals:
                assert self.rounds[update.round_id].phase is Phase.ABANDONED
        for latest_version, version, digest in self.history.reads:
            assert version >= latest_version, "a read was stale"
            assert digest == self.versions[version].model_digest
        for round_ in self.rounds.values():
            is_rolled_back = "rolled back" in (round_.abandon_reason or "")
            if is_tolerable and round_.phase is Phase.ABANDONED and not is_rolled_back:
                assert "quorum" in round_.abandon_reason, round_.abandon_reason
                assert accepted_counts[round_.round_id] <= round_.update_count < CONFIG.quorum

    def has_all_blobs(self, versions):
        return all(
            BlobId(self.job_id, record.version, digest) in host.disk.blobs
            for host in self.environment.get_hosts("coordinator")
            for record in versions
            for digest in record.digests
        )


def run_schedule(
    seed, has_operator=False, job_configs=None, device_count=DEVICE_COUNT, aggregator_counts=(3, 4)
):
    """Return the first job's observer, after a schedule that kept every invariant.

    `job_configs` is by job ID. No coordinator can store a new blob of `BLOCKED_JOB_ID` until
    the other jobs have recovered from the faults.
    """
    rng = random.Random(seed)
    with (
        mock.patch("secrets.token_hex", lambda size: f"{seed}"),
        asyncio.Runner(loop_factory=lambda: VirtualLoop(rng)) as runner,
    ):
        return runner.run(
            _run_cluster(
                rng, has_operator, job_configs or {JOB_ID: CONFIG}, device_count, aggregator_counts
            )
        )


async def _run_cluster(rng, has_operator, job_configs, device_count, aggregator_counts):
    is_tolerable = rng.random() < 0.5
    environment = Environment(
        rng,
        coordinator_count=rng.choice([3, 3, 5]),
        aggregator_count=rng.choice(aggregator_counts),
        anomaly_rate=0 if is_tolerable else rng.choice([0.003, 0.02]),
    )
    observers = [Observer(environment, History(job_id)) for job_id in job_configs]
    for host in environment.hosts.values():
        environment.start_host(host)
    try:
        async with asyncio.timeout(FAULT_SECONDS + 3 * RECOVERY_SECONDS):
            for job_id, config in job_configs.items():
                await create_job(environment, job_id, config)
            environment.fail_blob_writes(BLOCKED_JOB_ID)
            async with asyncio.TaskGroup() as task_group:
                device_tasks = [
                    task_group.create_task(Device(environment, observer.history, str(index)).run())
                    for observer in observers
                    for index in range(device_count)
                ]
                operator = Operator(environment, observers[0].history) if has_operator else None
                await _run_faults(environment, is_tolerable, operator)
                healthy = [observer for observer in observers if observer.job_id != BLOCKED_JOB_ID]
                await asyncio.gather(*(_wait_for_recovery(environment, o) for o in healthy))
                environment.fail_blob_writes(None)
                for observer in observers[len(healthy) :]:
                    await _wait_for_recovery(environment, observer)
                for task in device_tasks:
                    task.cancel()
    finally:
        await environment.shut_down()
    for observer in observers:
        observer.check_history(is_tolerable)
    return observers[0]


async def create_job(environment, job_id=JOB_ID, config=None):
    model = {"weights": np.zeros(PARAMETER_COUNT, np.float32)}
    while True:
        await asyncio.sleep(0.5)
        with contextlib.suppress(UnavailableError):
            coordinator = environment.get_hosts("coordinator")[0].service
            return await coordinator.commands.create_job(job_id, config or CONFIG, model)


async def _run_faults(environment, is_tolerable, operator):
    end_time = asyncio.get_running_loop().time() + FAULT_SECONDS
    roles = ["coordinator", "aggregator"] + ([] if is_tolerable else ["aggregator"])
    if len(environment.get_hosts("coordinator")) == 5:
        roles.append("coordinator")
    injectors = [faults.inject_faults(environment, role, end_time, is_tolerable) for role in roles]
    if not is_tolerable:
        injectors.append(faults.inject_outages(environment, end_time))
    if operator:
        injectors.append(operator.run(end_time))
    await asyncio.gather(*injectors)
    environment.anomaly_rate = 0


async def _wait_for_recovery(environment, observer):
    versions = list(observer.versions)
    for _ in range(2 * RECOVERY_SECONDS):
        if len(observer.versions) > len(versions) and observer.has_all_blobs(versions):
            return
        await asyncio.sleep(0.5)
    raise AssertionError("the cluster did not publish and catch up after the faults ended")


def _is_registered(observer, host):
    nodes = decode_snapshot(observer.environment.values).nodes
    return not host.process.is_killed and nodes.get(host.name) == host.view.node
