"""In-memory etcd, network and disks around the real aggregator and coordinator logic."""

import asyncio
import bisect
import collections
import contextvars
import itertools
import logging
from dataclasses import dataclass, field

from msgspec import structs

from rookfl.aggregator.service import Aggregator
from rookfl.aggregator.uploads.buffers import UploadBuffers
from rookfl.auth.key_rings import KeyRing
from rookfl.coordinator.service import Coordinator
from rookfl.core.records.identifiers import BlobId
from rookfl.core.rounds.nodes import Node, create_instance
from rookfl.protocol.errors import ProtocolError, UnavailableError
from rookfl.storage.etcd.transactions import Entry, MetadataStore, Reply
from rookfl.storage.state.records import HEARTBEAT_PREFIX, NODE_PREFIX
from rookfl.storage.state.snapshot import Snapshot, update_snapshot
from rookfl.storage.state.view import ClusterView
from tests.state_machine.virtual_loop import Process

NODE_TIMEOUT_SECONDS = 2.0
ETCD = "etcd"
DEVICE = "device"
# By host name. Every other host is a failure domain of its own.
FAILURE_DOMAINS = {}


class MemoryDisk:
    def __init__(self):
        self.blobs = {}
        self.identity = "disk"
        self._max_generation = 0
        self.is_full = False
        self.failing_job_id = None

    def write_blob(self, blob_id, content):
        if self.is_full or blob_id.job_id == self.failing_job_id:
            raise OSError("No space left on device")
        self.blobs[blob_id] = bytes(content)
        self._max_generation = max(self._max_generation, blob_id.generation)

    def read_blob(self, blob_id):
        blob_ids = (structs.replace(blob_id, generation=n) for n in range(self._max_generation + 1))
        return next((self.blobs[item] for item in blob_ids if item in self.blobs), None)

    find_blob = read_blob

    def list_blobs(self, job_id, version, generation=0):
        return {
            key.digest: len(content)
            for key, content in self.blobs.items()
            if (key.job_id, key.version, key.generation) == (job_id, version, generation)
        }

    def delete_blob(self, blob_id):
        self.blobs.pop(blob_id, None)

    def list_job_ids(self):
        return [blob_id.job_id for blob_id in self.blobs]

    def delete_generations(self, job_id, before_generation):
        for blob_id in list(self.blobs):
            if blob_id.job_id == job_id and blob_id.generation < before_generation:
                del self.blobs[blob_id]

    def read_identity(self):
        return self.identity

    def read_progress(self, job_id, generation):
        return self.blobs.get(BlobId(job_id, -2, "progress", generation), b"")

    def get_last_generation(self, job_id):
        return max((key.generation for key in self.blobs if key.job_id == job_id), default=0)

    def has_complete_blob(self, blob_id):
        return blob_id in self.blobs

    def list_blob_ids(self, job_id, first_version, stop_version):
        return [
            key
            for key in self.blobs
            if (key.job_id, key.generation) == (job_id, self.get_last_generation(job_id))
            and first_version <= key.version
            and (stop_version is None or key.version < stop_version)
        ]

    def stage_progress(self, job_id, generation, content):
        self.write_blob(BlobId(job_id, -2, "staged", generation), content)

    def commit_progress(self, job_id, generation):
        content = self.blobs.pop(BlobId(job_id, -2, "staged", generation))
        self.write_blob(BlobId(job_id, -2, "progress", generation), content)

    def retain_blobs(self, job_id, version, digests, generation=0):
        blob_ids = [key for key in self.blobs if (key.job_id, key.version) == (job_id, version)]
        for blob_id in blob_ids:
            if blob_id.digest not in digests:
                del self.blobs[blob_id]
        return {blob_id.digest for blob_id in blob_ids if blob_id in self.blobs}


@dataclass
class Host:
    name: str
    role: str
    disk: MemoryDisk = field(default_factory=MemoryDisk)
    process: Process | None = None
    view: ClusterView | None = None
    service: Aggregator | Coordinator | None = None


class Watch:
    def __init__(self, name, key_range):
        self.name, self.key_range = name, key_range
        self.sent, self.received = collections.deque(), asyncio.Queue()


class Connection(MetadataStore):
    """A host's `MetadataStore` and `PeerTransport`."""

    def __init__(self, environment, name):
        self._environment = environment
        self._name = name

    async def run_transaction(self, transaction):
        async def apply():
            return self._environment.apply_transaction(transaction)

        return await self._environment.send(self._name, ETCD, apply, NODE_TIMEOUT_SECONDS)

    async def watch_range(self, key_range, origin):
        watch = Watch(self._name, key_range)
        environment = self._environment
        environment.watches.append(watch)
        try:
            for entries in environment.history:
                environment.send_events(watch, entries)
            while True:
                yield await watch.received.get()
        finally:
            environment.watches.remove(watch)

    async def call(self, peer_url, request):
        host = self._environment.hosts[peer_url]
        return await self._environment.send(
            self._name,
            peer_url,
            lambda: host.service.handle_peer_request(request),
            3 * NODE_TIMEOUT_SECONDS,
        )


class ExceptionRecorder(logging.Handler):
    """Nodes log an unexpected exception and carry on, but it must still fail a test."""

    def __init__(self, errors):
        super().__init__()
        self._errors = errors

    def emit(self, record):
        if record.exc_info:
            self._errors.append(record.exc_info[1])


class Environment:
    """Any message may be delayed, lost, repeated, or applied after its sender has given up."""

    def __init__(self, rng, coordinator_count, aggregator_count, anomaly_rate):
        self.rng = rng
        self.anomaly_rate = anomaly_rate
        self.values = {}
        self.revision, self.key_revisions, self.key_versions = 0, {}, collections.Counter()
        # The events of the recent revisions.
        self.watches, self.history = [], collections.deque(maxlen=64)
        self.blocked_links = set()
        # By host name: the seconds for which its watch lags.
        self.event_delays = {}
        # Called with the values before and after each write, and before each message is delivered.
        self.write_listeners = []
        self.message_listeners = []
        self.errors = []
        self.processes = []
        self.hosts = {
            f"{role}-{index}": Host(f"{role}-{index}", role)
            for role, count in [
                ("coordinator", coordinator_count),
                ("aggregator", aggregator_count),
            ]
            for index in range(count)
        }
        self._instance_numbers = itertools.count()
        self._etcd = Process(ETCD)
        self._network_context = contextvars.Context()
        self._recorder = ExceptionRecorder(self.errors)
        logging.getLogger("rookfl").addHandler(self._recorder)

    def get_hosts(self, role):
        return [host for host in self.hosts.values() if host.role == role]

    def fail_blob_writes(self, job_id):
        for host in self.get_hosts("coordinator"):
            host.disk.failing_job_id = job_id

    def start_host(self, host):
        host.process, host.service = Process(host.name), None
        self.processes.append(host.process)
        host.process.spawn(self._run_host(host))

    async def shut_down(self):
        """End every other task, those of killed processes too. Raise the first node failure."""
        errors = list(self.errors)
        logging.getLogger("rookfl").removeHandler(self._recorder)
        self.write_listeners.clear()
        for process in self.processes:
            process.kill()
            process.resume()
        await asyncio.sleep(0)
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        if errors:
            raise errors[0]

    async def _run_host(self, host):
        instance = create_instance(host.name, str(next(self._instance_numbers)))
        domain = FAILURE_DOMAINS.get(host.name, host.name)
        node = Node(host.name, instance, host.role, domain, host.name, host.name)
        connection = Connection(self, host.name)
        host.view = view = ClusterView(
            connection, node, NODE_TIMEOUT_SECONDS, asyncio.get_running_loop().time
        )
        try:
            if host.role == "coordinator":
                urls = {other.name: other.name for other in self.get_hosts("coordinator")}
                host.service = Coordinator(view, connection, None, host.disk, urls)
                await host.service.run()
            async with asyncio.TaskGroup() as task_group:
                buffers = UploadBuffers(2**30, spill_directory=None)
                host.service = Aggregator(
                    view,
                    connection,
                    None,
                    b"cluster key",
                    KeyRing("ticket key"),
                    buffers,
                    task_group,
                )
                await view.run()
        except Exception as error:
            self.errors.append(error)

    def apply_transaction(self, transaction):
        before = self.values
        is_applied = all(before.get(key) == value for key, value in transaction.expected.items())
        if not is_applied and transaction.puts and transaction.failure_key:
            self._write_values({transaction.failure_key: b""}, ())
        if is_applied:
            prefixes = tuple(transaction.delete_prefixes)
            deleted = [key for key in before if key.startswith(prefixes)] if prefixes else []
            deleted += [key for key in transaction.delete_keys if key in before]
            self._write_values(transaction.puts, deleted)
            # Every heartbeat compares its node's registration.
            if any(not key.startswith(NODE_PREFIX) for key in transaction.expected):
                for listener in self.write_listeners:
                    listener(before, self.values)
        keys = sorted(self.values)
        entries = [
            self._get_entry(key, has_value=max_value_size > 0)
            for start, end, max_value_size, min_revision in transaction.read_ranges
            for key in keys[bisect.bisect_left(keys, start) : bisect.bisect_left(keys, end)]
            if self.key_revisions.setdefault(key, self.revision) >= min_revision
        ]
        return Reply(entries, self.revision, is_applied)

    def _get_entry(self, key, has_value=True):
        value = self.values[key] if has_value else b""
        return Entry(key, value, self.key_revisions[key], self.key_versions[key])

    def _write_values(self, puts, deleted_keys):
        self.revision += 1
        self.values = self.values | puts
        self.key_revisions |= dict.fromkeys(puts, self.revision)
        self.key_versions.update(puts.keys())
        entries = [self._get_entry(key) for key in puts if not key.startswith(HEARTBEAT_PREFIX)]
        for key in deleted_keys:
            self.values.pop(key, None)
            del self.key_versions[key]
            entries.append(Entry(key, b"", self.revision, 0))
        if entries:
            self.history.append(entries)
            for watch in self.watches:
                self.send_events(watch, entries)

    def send_events(self, watch, entries):
        """As in etcd's old releases, a revision may be lost, or overtake another."""
        start, end, _, min_revision = watch.key_range
        entries = [e for e in entries if start <= e.key < end and e.revision >= min_revision]

        def deliver_events():
            is_reordered = self.anomaly_rate and self.rng.random() < self.anomaly_rate
            events = watch.sent.pop() if is_reordered else watch.sent.popleft()
            if self.blocked_links.isdisjoint([(watch.name, ETCD), (ETCD, watch.name)]):
                watch.received.put_nowait(events)

        if entries and not (self.anomaly_rate and self.rng.random() < self.anomaly_rate):
            watch.sent.append(entries)
            self._schedule(deliver_events, delay_seconds=self.event_delays.get(watch.name))

    async def send(self, source, target, handler, timeout_seconds):
        loop = asyncio.get_running_loop()
        reply = loop.create_future()

        def deliver_reply(set_outcome, outcome):
            if not reply.done() and (target, source) not in self.blocked_links:
                set_outcome(outcome)

        def send_reply(set_outcome, outcome):
            self._notify_listeners(source, target)
            self._schedule(deliver_reply, set_outcome, outcome)

        async def handle():
            try:
                send_reply(reply.set_result, await handler())
            except ProtocolError as error:
                send_reply(reply.set_exception, error)
            except Exception as error:
                self.errors.append(error)

        def deliver_request():
            host = self.hosts.get(target)
            if (source, target) in self.blocked_links:
                return
            if host is None:
                self._etcd.spawn(handle())
            elif host.process.is_killed or host.service is None:
                send_reply(reply.set_exception, UnavailableError("connection refused"))
            else:
                host.process.spawn(handle())

        self._schedule(deliver_request)
        if self.rng.random() < self.anomaly_rate:
            self._schedule(deliver_request, delay_seconds=self.rng.uniform(0, 5))
        try:
            async with asyncio.timeout(timeout_seconds):
                return await reply
        except TimeoutError:
            raise UnavailableError("timeout") from None

    def _notify_listeners(self, source, target):
        for listener in list(self.message_listeners):
            listener(source, target)

    def _schedule(self, callback, *arguments, delay_seconds=None):
        if delay_seconds is None:
            is_delayed = self.rng.random() < self.anomaly_rate
            delay_seconds = self.rng.uniform(0, 6 if is_delayed else 0.02)
        loop = asyncio.get_running_loop()
        loop.call_later(delay_seconds, callback, *arguments, context=self._network_context)


def decode_snapshot(values):
    """Decode the values under `STATE_PREFIX`. `live_nodes` is left empty."""
    return update_snapshot(Snapshot(), values)
