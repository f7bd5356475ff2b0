"""Random commands on a real cluster, and a model of what each successful command has promised.

The job `main` releases its own models and those of `trial`, and is deleted and restored.
"""

import asyncio
import contextlib
import itertools
import random
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from rookfl.cluster.archive import DirectoryArchive
from rookfl.cluster.backup.directories import open_directory, parse_blob_name
from rookfl.cluster.backup.expiry import delete_backup, expire_blobs
from rookfl.cluster.backup.files import read_backup
from rookfl.cluster.backup.job_set import back_up_jobs
from rookfl.cluster.backup.restore import IncompleteRestoreError, restore_job
from rookfl.cluster.salvage import salvage_jobs
from rookfl.core.records.identifiers import BlobId
from rookfl.protocol.errors import RefusalError
from rookfl.storage.objects import ObjectStore
from rookfl.system.errors import ClusterError
from rookfl.tensors import compute_digest
from testkit.jobs import Device, Job, create_config
from testkit.operations import delete_job

STEP_WEIGHTS = {
    "publish_version": 4,
    "release_version": 4,
    "withdraw_release": 1,
    "toggle_pin": 2,
    "prune_models": 3,
    "archive_manifests": 2,
    "create_backup": 5,
    "copy_backup": 2,
    "damage_blob": 1,
    "expire_backup": 3,
    "delete_backup": 1,
    "restore_backup": 3,
    "change_rollout": 1,
}
# These get no destination's address.
CLUSTER_STEPS = {
    *("publish_version", "release_version", "withdraw_release"),
    *("change_rollout", "toggle_pin", "prune_models"),
}
# Each loss needs a change between a copy and the next backup, which independent steps rarely give.
DIVERGENCES = "repeat_release", "complete_rollout", "damage_artifact", "damage_pinned_model"


@dataclass
class JobContents:
    """What the operator API shows of a job."""

    blobs: set
    # Pinned versions, releases that are not withdrawn, and their completions, with their blobs.
    items: dict
    # The items that an operator has removed from this job, or from one that it was restored from.
    removed_items: set
    versions: list
    last_release: int
    # The models that the releases need, of either job.
    released_blobs: set
    # The manifests and models, archived and pruned ones included.
    permanent_blobs: set


@dataclass
class Destination:
    address: str
    saved: dict = field(default_factory=dict)
    damaged_blobs: set = field(default_factory=set)
    # The manifests that the live `main` has archived here.
    archived_blobs: set = field(default_factory=set)

    def list_promised_blobs(self):
        blobs = (item.blobs | item.released_blobs for item in self.saved.values())
        return self.archived_blobs.union(*blobs) - self.damaged_blobs


def list_items(status):
    """Return the blobs of each release and completed rollout, and none for each pin."""
    items = {version: set() for version in status.pinned_versions}
    for release in status.releases:
        if release.model and not release.is_withdrawn:
            files = release.list_files(status.job_id)
            for state in ["created", "complete"][: 1 + (release.percentage == 100)]:
                items[release.rank, state] = {BlobId(f.job_id, f.version, f.digest) for f in files}
    return items


def write_raw_file(address, name, content):
    if address.startswith("s3://"):
        ObjectStore(address).write_object(name, content)
    else:
        path = Path(address, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


class BackupMachine:
    def __init__(self, cluster, transport, root_address, seed):
        self.random = random.Random(seed)
        self.main, self.trial = (Job(cluster, transport, f"{n}-{seed}") for n in ("main", "trial"))
        self.operator = self.main.operator
        self.addresses = (f"{root_address}/{seed}-{index}" for index in itertools.count())
        self.destinations = [Destination(next(self.addresses))]
        self.removed_items = set()
        # A restore has reported these as damaged, so each later backup exits with 1 for them.
        self.lost_blobs = set()
        self.outcomes = Counter()
        self.value_counter = itertools.count(1)

    async def run_steps(self, step_count, divergences):
        for job in (self.main, self.trial):
            await job.create(create_config(1, 1, verifiable_version_count=3))
            for _ in range(4):
                await self.publish_version(job)
        names = self.random.choices(list(STEP_WEIGHTS), STEP_WEIGHTS.values(), k=step_count)
        steps = [(name,) for name in names] + [("restore_copy", name) for name in divergences]
        self.random.shuffle(steps)
        for step in steps:
            await self.run_step(*step)

    async def run_step(self, name, *arguments):
        outcome = await getattr(self, name)(*arguments)
        print(name, outcome)
        self.outcomes[name, outcome] += 1
        for destination in () if name in CLUSTER_STEPS else self.destinations:
            stored = open_directory(destination.address).list_files("blobs")
            assert destination.list_promised_blobs() <= set(map(parse_blob_name, stored))
            if saved := destination.saved.get(self.main.job_id):
                job = read_backup(destination.address, self.main.job_id).job
                assert list_items(job).keys() == saved.items.keys()

    async def read_contents(self, job):
        operator, job_id = self.operator, job.job_id
        status, blobs = await operator.get_job(job_id), set()
        records = (await operator.get_backup(job_id)).versions
        releases = [item for item in status.releases if item.model and not item.is_withdrawn]
        candidates = {BlobId(job_id, item.version, d) for item in records for d in item.digests}
        for release in releases:
            candidates |= {BlobId(job_id, 0, f.digest) for f in (release.artifacts or {}).values()}

        async def add_blob(blob_id):
            with contextlib.suppress(RefusalError):
                await operator.get_blob(job_id, blob_id.version, blob_id.digest)
                blobs.add(blob_id)

        await asyncio.gather(*map(add_blob, candidates))
        items = list_items(status)
        for record in records:
            if record.version in items:
                items[record.version] = {BlobId(job_id, record.version, record.model_digest)}
        return JobContents(
            blobs,
            items,
            set(self.removed_items),
            [record.version for record in records],
            status.releases[-1].number if status.releases else 0,
            {BlobId(r.model.job_id, r.model.version, r.model.digest) for r in releases},
            {BlobId(job_id, item.version, d) for item in records for d in item.permanent_digests},
        )

    def choose_job(self):
        return self.random.choice([self.main, self.trial])

    def choose_destination(self):
        """Mostly the first, which the periodic commands use."""
        return self.random.choice(self.destinations[:1] * 2 + self.destinations)

    async def choose_version(self, job):
        status = await self.operator.get_job(job.job_id)
        return self.random.choice(status.numbering.list_versions(0, status.latest.version + 1))

    async def run_command(self, command):
        """Record what an operator's command removes from `main`."""
        items = list_items(await self.operator.get_job(self.main.job_id))
        try:
            await command
        except RefusalError:
            return "refused"
        removed = items.keys() - list_items(await self.operator.get_job(self.main.job_id)).keys()
        self.removed_items |= removed | {(x[0], "complete") for x in removed if type(x) is tuple}
        return "done"

    async def publish_version(self, job=None):
        job, value = job or self.choose_job(), next(self.value_counter)
        await job.open_round()
        await job.report_updates(({"a": [value, 0], "b": [1]}, 1))
        await job.wait_for_round_end()
        return "done"

    async def release_version(self):
        source, content = self.choose_job(), b"%d" % next(self.value_counter)
        command = self.operator.release_version(
            self.main.job_id,
            await self.choose_version(source),
            source_job_id=source.job_id,
            skip_gate=True,
            artifacts=self.random.choice([None, {"words": content}]),
            percentage=self.random.choice([10, 100, 100]),
        )
        return await self.run_command(command)

    async def change_rollout(self):
        releases = (await self.operator.get_job(self.main.job_id)).releases
        number = releases[-1].number if releases else 1
        return await self.run_command(self.operator.extend_rollout(self.main.job_id, number, 100))

    async def withdraw_release(self):
        releases = (await self.operator.get_job(self.main.job_id)).releases
        number = releases[-1].number if releases else 1
        return await self.run_command(self.operator.withdraw_release(self.main.job_id, number))

    async def toggle_pin(self):
        job_id, version = self.main.job_id, await self.choose_version(self.main)
        pins = (await self.operator.get_job(job_id)).pinned_versions
        if pins and self.random.random() < 0.5:
            return await self.run_command(self.operator.unpin_version(job_id, pins[0]))
        return await self.run_command(self.operator.pin_version(job_id, version))

    async def prune_models(self):
        """Keep the models of the last versions, as a periodic script does."""
        job, count = self.choose_job(), self.random.randrange(3, 6)
        before = await self.read_contents(job)
        before_version = max(0, before.versions[-1] - count)
        outcome = await self.run_command(self.operator.prune_job(job.job_id, before_version))
        kept_versions = {*before.versions[-count:], *before.items}
        expected = {item for item in before.blobs if item.version in kept_versions}
        after = await self.read_contents(job)
        for blob_id in expected - after.blobs:
            record = await self.operator.get_version(job.job_id, blob_id.version)
            assert blob_id.digest != record.model_digest
        return outcome

    async def archive_manifests(self):
        destination, before = self.choose_destination(), await self.read_contents(self.main)
        archive = DirectoryArchive(destination.address)
        before_version = max(1, await self.choose_version(self.main))
        before_version = before_version if before_version in before.versions else before.versions[1]
        command = self.operator.archive_manifests(self.main.job_id, before_version, archive)
        outcome = await self.run_command(command)
        deleted_blobs = before.blobs - (await self.read_contents(self.main)).blobs
        assert all(map(open_directory(destination.address).read_blob, deleted_blobs))
        destination.archived_blobs |= deleted_blobs
        destination.damaged_blobs -= deleted_blobs
        return outcome

    async def create_backup(self, destination=None):
        destination, jobs = destination or self.choose_destination(), self.list_jobs()
        job_ids = [job.job_id for job in jobs]
        result = await back_up_jobs(self.operator, job_ids, destination.address)
        contents = {job.job_id: await self.read_contents(job) for job in jobs}
        outcome = self.record_backups(destination, contents, *result)
        if outcome == "refused" and destination is self.destinations[0]:
            # The operator follows the message.
            self.destinations.insert(0, Destination(next(self.addresses)))
            assert await self.create_backup(self.destinations[0]) == "done"
        return outcome

    async def salvage_backup(self):
        cluster, destination = self.main.cluster, self.destinations[0]
        contents = {job.job_id: await self.read_contents(job) for job in self.list_jobs()}
        await asyncio.to_thread(cluster.stop)
        config = cluster.read_node_config(cluster.coordinator_names[0])
        result = await salvage_jobs(config, destination.address)
        await asyncio.to_thread(cluster.start)
        return self.record_backups(destination, contents, *result)

    def list_jobs(self):
        return [self.main, self.trial]

    def record_backups(self, destination, contents, backup_files, errors):
        assert all("use another directory" in error for error in errors), errors
        directory = open_directory(destination.address)
        for backup_file in backup_files:
            job_id = backup_file.job.job_id
            current, saved = contents[job_id], destination.saved.get(job_id)
            assert self.lost_blobs.issuperset(backup_file.missing_blobs)
            assert all(map(directory.read_blob, current.blobs))
            if saved:
                for item in saved.items.keys() - current.items.keys() - current.removed_items:
                    assert not all(map(directory.read_blob, saved.items[item])), item
                assert saved.versions == current.versions[: len(saved.versions)]
            destination.saved[job_id] = current
            destination.damaged_blobs -= current.blobs
            reported_blobs = {*backup_file.damaged_blobs, *backup_file.missing_blobs}
            assert self.list_damaged_files(destination, current) <= reported_blobs
        return "refused" if errors else "done"

    def list_damaged_files(self, destination, contents):
        names = open_directory(destination.address).list_files(f"blobs/{self.main.job_id}")
        stored_blobs = set(map(parse_blob_name, names))
        return stored_blobs & destination.damaged_blobs & contents.permanent_blobs

    async def restore_copy(self, divergence):
        """Restore a copy that differs from the periodic backup, whose commands then continue."""
        job_id, operator = self.main.job_id, self.operator
        version = (await operator.get_job(job_id)).latest.version
        artifacts = {"words": b"%d" % next(self.value_counter)}

        async def create_release(percentage=100):
            options = {"skip_gate": True, "artifacts": artifacts, "percentage": percentage}
            command = operator.release_version(job_id, version, **options)
            assert await self.run_command(command) == "done"

        await self.change_rollout()
        if divergence == "damage_pinned_model":
            await self.run_command(operator.pin_version(job_id, version))
        else:
            await create_release(10 if divergence == "complete_rollout" else 100)
        if divergence == "repeat_release":
            await self.withdraw_release()
        if divergence == "damage_pinned_model":
            await self.publish_version(self.main)
        await self.create_backup(self.destinations[0])
        await self.copy_backup()
        copy = self.destinations[-1]
        if divergence == "damage_pinned_model":
            self.damage_files(copy, copy.saved[job_id].items[version])
        elif divergence == "damage_artifact":
            self.damage_files(copy, {BlobId(job_id, 0, compute_digest(artifacts["words"]))})
        else:
            await (create_release() if divergence == "repeat_release" else self.change_rollout())
            await self.create_backup(self.destinations[0])
        periodic = self.destinations[0]
        await self.restore_backup(copy)
        outcome = await self.create_backup(periodic)
        await self.expire_backup(periodic, self.main)
        return outcome

    def damage_files(self, destination, blob_ids):
        for name in open_directory(destination.address).list_files(f"blobs/{self.main.job_id}"):
            if (blob_id := parse_blob_name(name)) in blob_ids:
                write_raw_file(destination.address, name, b"damaged")
                destination.damaged_blobs.add(blob_id)

    async def copy_backup(self):
        """The operator keeps an older copy."""
        source, address = self.destinations[0], next(self.addresses)
        directory = open_directory(source.address)
        for name in directory.list_files("").keys() - {"backup.lock"}:
            write_raw_file(address, name, directory.read_file(name))
        copy = Destination(address, dict(source.saved), set(source.damaged_blobs))
        self.destinations[2:] = []
        self.destinations.append(copy)
        return "done"

    async def damage_blob(self):
        destination = self.choose_destination()
        if not (saved := destination.saved.get(self.main.job_id)):
            return "skipped"
        # Digests differ between runs, so the seed selects a version.
        version = self.random.choice(saved.versions[1:])
        blob_ids = saved.blobs | saved.permanent_blobs
        self.damage_files(destination, {item for item in blob_ids if item.version == version})
        return "done"

    async def expire_backup(self, destination=None, job=None):
        destination, job = destination or self.choose_destination(), job or self.choose_job()
        if job.job_id not in destination.saved:
            return "skipped"
        return "freed" if expire_blobs(destination.address, job.job_id) else "done"

    async def delete_backup(self):
        destination, job = self.choose_destination(), self.choose_job()
        if job.job_id not in destination.saved:
            return "skipped"
        try:
            delete_backup(destination.address, job.job_id)
        except ClusterError:
            released_blobs = destination.saved[self.main.job_id].released_blobs
            assert job is self.trial and any(item.job_id == job.job_id for item in released_blobs)
            return "refused"
        saved = destination.saved.pop(job.job_id)
        if job is self.trial:
            return "done"
        status = await self.operator.get_job(self.main.job_id)
        if all(end in saved.versions for _, end in status.numbering.gaps):
            # It is the live job's own backup, and `--all` includes that job's archive.
            destination.archived_blobs -= {
                item for item in destination.archived_blobs if item.version in saved.versions
            }
        return "done"

    async def restore_backup(self, source=None):
        """Follow the runbook, while the periodic commands continue for the other job."""
        job_id, operator = self.main.job_id, self.operator
        candidates = [item for item in self.destinations if job_id in item.saved]
        if not candidates:
            return "skipped"
        source = source or self.random.choice(candidates)
        saved = source.saved[job_id]
        is_damaged = bool(saved.blobs & source.damaged_blobs)
        is_damaged |= bool(self.list_damaged_files(source, saved))
        await delete_job(self.main)
        for destination in self.destinations:
            destination.archived_blobs = set()
        await operator.prune_job(
            self.trial.job_id, (await operator.get_job(self.trial.job_id)).latest.version - 3
        )
        await back_up_jobs(operator, [self.trial.job_id], source.address)
        source.saved[self.trial.job_id] = await self.read_contents(self.trial)
        await self.expire_backup(source, self.trial)
        try:
            await restore_job(
                operator,
                job_id,
                source.address,
                served_release=saved.last_release,
                withdraw_missing_releases=is_damaged,
            )
            outcome = "done"
        except IncompleteRestoreError:
            outcome = "incomplete"
        await operator.resume_job(job_id)
        self.main.devices = [Device(self.main, f"device-{next(self.value_counter)}")]
        self.removed_items = set(saved.removed_items)
        restored = await self.read_contents(self.main)
        assert (outcome == "incomplete") == is_damaged
        if is_damaged:
            self.lost_blobs |= source.damaged_blobs
        else:
            assert (restored.items, restored.versions[:-1]) == (saved.items, saved.versions)
            await self.check_restored_blobs(saved, restored)
        return outcome

    async def check_restored_blobs(self, saved, restored):
        for blob_id in saved.blobs - restored.blobs:
            # The restore's own version displaces the oldest verifiable one.
            record = await self.operator.get_version(blob_id.job_id, blob_id.version)
            assert blob_id.digest in (record.sum_digest, record.optimizer_digest)
            assert blob_id.version <= saved.versions[-3]
        for blob_id in saved.released_blobs:
            await self.operator.get_blob(blob_id.job_id, blob_id.version, blob_id.digest)
