"""Runs a cluster in private namespaces, puts it under load and injects faults. Checks no history.

Usage: python -m tests.robustness.faults OUTPUT_DIRECTORY --seed N --duration SECONDS
Unknown options go to `tests.robustness.load`.
"""

import contextlib
import enum
import itertools
import math
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Annotated

import typer

from rookfl.auth.secret_files import Secret
from rookfl.cluster.directory import ENROLLMENT_KEY_FILE
from rookfl.cluster.local import LocalCluster
from rookfl.cluster.node_files import SECRETS_DIRECTORY
from rookfl.node.key_holders.config import SIGNING_KEY_FILE
from rookfl.storage.state.versions import PAGE_SIZE
from rookfl.system.serialization.config_files import read_config
from testkit.network import enter_private_namespaces
from tests.robustness.backups import BackupRunner, check_backups
from tests.robustness.history import CallCounts, Fault, Finding, HistoryWriter, get_time
from tests.robustness.nodes import HOLDER_LIMITS, IsolatedCluster
from tests.robustness.observer import HistoryFollower, sample_memory
from tests.robustness.rotation import rotate_secrets
from tests.robustness.schedule import Action, FaultKind, ScheduledFault, Script, generate_faults

_RECOVERY_TIMEOUT_SECONDS = 60.0
_TRIGGER_TIMEOUT_SECONDS = 180.0
_SLOW_MEGABYTES_PER_SECOND = 1.5
_FULL_MEGABYTES_PER_SECOND = 10_000
_LOSS_PERCENT = 10
_OTHER_COHORT_SIZE = 40
# The sum has three slices, and a stalled upload holds much of a small pool, so it moves to disk.
_LARGE_MODEL_OPTIONS = ("--parameter-count=270001", "--stall-probability=0.1")
_SMALL_POOL_BYTES = 3 * 2**19
_STOPPING_KINDS = (
    FaultKind.KILL,
    FaultKind.WIPE_DISK,
    FaultKind.OLD_DISK,
    FaultKind.COPIED_DISK,
    FaultKind.ZEROED_LOG,
)
_RUNNING_DISK_KINDS = (
    FaultKind.WIPE_RUNNING_DISK,
    FaultKind.REVERT_RUNNING_DISK,
    FaultKind.CORRUPT_RECORD,
)
# Losing a majority to one of these kinds leaves no etcd majority at all.
_ISOLATING_KINDS = (*_STOPPING_KINDS, FaultKind.STOP, FaultKind.PAUSE, FaultKind.PARTITION)
# A holder has no key of an attempt that began before it recovered. A fault of another holder is
# within the fault model only once that attempt has ended.
_HOLDER_CHANGE_SECONDS = 30.0


class SecureJob(enum.StrEnum):
    EXTRA = "extra"
    # The faults' triggers follow the first job.
    FIRST = "first"
    NONE = "none"


class FaultInjector:
    def __init__(
        self, cluster: IsolatedCluster, history_directory: Path, seed: int, load: subprocess.Popen
    ) -> None:
        self._cluster = cluster
        self._load = load
        self._follower = HistoryFollower(history_directory)
        self._writer = HistoryWriter(history_directory, "faults")
        self._generator = random.Random(f"targets/{seed}")
        self._holder_generator = random.Random(f"holder-targets/{seed}")
        self._holder_name, self._holder_recovered_at = "", -math.inf
        self._majority_count = len(cluster.coordinator_names) // 2 + 1
        self._start_time = get_time()
        # Node, version and digest of the blobs that the current fault has destroyed.
        self._lost_blobs: list[tuple[str, int, str]] = []

    def run_schedule(
        self, faults: Iterable[ScheduledFault], duration_seconds: float, end_version: int = 0
    ) -> None:
        """Inject faults until `duration_seconds` have passed or the cluster fails to recover."""
        if not self._wait_for_publication():
            return
        for name in self._cluster.node_names:
            self._cluster.save_disk(name)
        self._start_time = get_time()
        for fault in faults:
            if get_time() - self._start_time > duration_seconds:
                break
            if not self._run_fault(fault):
                return
        if self._wait_for_publication():
            self._wait_for_version(end_version)

    def wait_for_features(self, features: frozenset[str]) -> None:
        """Keep an aggregator down while `features` are missing, so that they occur in a fault."""

        def wait_during_fault() -> None:
            timeout_seconds = _TRIGGER_TIMEOUT_SECONDS
            if not self._wait_until(lambda: features <= self._follower.features, timeout_seconds):
                self._report("P18", f"no {sorted(features - self._follower.features)} under faults")

        if not features <= self._follower.features:
            actions = [Action(kind=FaultKind.KILL, targets=["aggregator"])]
            self._run_fault(ScheduledFault(actions=actions, duration_seconds=1), wait_during_fault)

    def _wait_until(self, condition: Callable[[], bool], timeout_seconds: float) -> bool:
        deadline = get_time() + timeout_seconds
        while True:
            if self._load.poll() is not None:
                raise RuntimeError(f"the load exited early with code {self._load.returncode}")
            self._follower.read_new_events()
            if (is_true := condition()) or get_time() > deadline:
                return is_true
            time.sleep(0.01)

    def _report(self, promise: str, message: str) -> None:
        print(f"{time.strftime('%X')} {promise}: {message}", flush=True)
        self._writer.write_event(Finding(promise=promise, message=message))

    def _wait_for_publication(self) -> bool:
        self._follower.read_new_events()
        version = max(1, self._follower.latest_version + 1)
        is_published = self._wait_until(
            lambda: self._follower.latest_version >= version, _TRIGGER_TIMEOUT_SECONDS
        )
        if not is_published:
            self._report("P18", f"version {version} was not published")
        return is_published

    def _wait_for_version(self, version: int) -> bool:
        while self._follower.latest_version < version:
            if not self._wait_for_publication():
                return False
        return True

    def _run_fault(
        self, fault: ScheduledFault, extend_fault: Callable[[], None] = lambda: None
    ) -> bool:
        cluster, follower = self._cluster, self._follower
        if self._generator.random() < 0.25:
            cluster.save_disk(self._generator.choice(cluster.coordinator_names))
        if not self._wait_for_version(fault.at_version):
            return False
        time.sleep(max(fault.delay_seconds, self._start_time + fault.at_seconds - get_time()))
        # Finding a leader takes requests, which would delay the fault beyond its trigger.
        leaders = {"leader": cluster.find_leader(), "etcd_leader": cluster.find_etcd_leader()}
        if any("job_leader" in action.targets for action in fault.actions):

            def find_job_leader() -> bool:
                time.sleep(0.5)
                leaders["job_leader"] = cluster.find_job_leader()
                return leaders["job_leader"] is not None

            if not self._wait_until(find_job_leader, _TRIGGER_TIMEOUT_SECONDS):
                self._report("P18", f"no job got a leader of its own before {fault}")
                return False
        if not self._wait_until(
            lambda: len(follower.accepted_ids) >= fault.at_accepted_count, _TRIGGER_TIMEOUT_SECONDS
        ):
            self._report("P18", f"the run never reached the trigger of {fault}")
            return False
        if fault.after_publication and not self._wait_for_publication():
            return False
        self._check_latest_copies()
        if (fault.after_seal or fault.after_close) and not fault.after_publication:
            # Clients see a phase too late. A large model is sealed only with its publication.
            message = "is sealed|derivation seconds" if fault.after_seal else "is draining"
            cluster.wait_for_round_log(follower.job_id, message, fault.phase_timeout_seconds)

        affected: list[str] = []
        descriptions = []
        with contextlib.ExitStack() as undo:
            isolated_count = 0
            for action in fault.actions:
                names = self._resolve_targets(action.targets, leaders, affected)
                affected += names
                peers = [name for name in cluster.process_names if name not in names]
                if action.kind is FaultKind.PARTITION_PAIR:
                    peers = self._resolve_targets([action.peer], leaders, names)
                    descriptions.append(f"with {peers[0]}:")
                if action.kind in _ISOLATING_KINDS:
                    isolated_count += len(set(names) & set(cluster.coordinator_names))
                self._apply_action(action.kind, names, peers, undo)
                descriptions.append(f"{action.kind} {','.join(names)}")
            start = get_time()
            description = f"{' '.join(descriptions)} {leaders}"
            print(f"{time.strftime('%X')} {fault.duration_seconds:.1f} s {description}", flush=True)
            time.sleep(fault.duration_seconds)
            extend_fault()
            end = get_time()
        is_recovered = self._wait_for_recovery(description)

        coordinator_count = len(set(affected) & set(cluster.coordinator_names))
        domains = {cluster.domains[name] for name in affected if name in cluster.domains}
        is_tolerated = coordinator_count < self._majority_count and len(domains) <= 1
        scopes = ["coordinator"] * (coordinator_count > 0) + ["aggregator"] * bool(domains)
        if selector_names := set(affected) & set(cluster.selector_names):
            is_tolerated &= len(selector_names) < len(cluster.selector_names)
            scopes.append("selector")
        if holder_names := set(affected) & set(cluster.key_holder_names):
            self._holder_recovered_at = get_time()
            is_tolerated &= len(holder_names) == 1
            scopes.append("key_holder")
        if not is_tolerated:
            scopes = ["all" if len(affected) == len(cluster.process_names) else "majority"]
        kind = fault.actions[0].kind if len(fault.actions) == 1 else "combined"
        self._writer.write_event(
            Fault(
                kind=f"{kind}/{'+'.join(scopes)}",
                start=start,
                end=end,
                description=description,
                is_tolerated=is_tolerated,
                has_majority=isolated_count < self._majority_count,
                recovery_seconds=get_time() - end,
            )
        )
        return is_recovered

    def _resolve_targets(
        self, targets: list[str], leaders: dict[str, str | None], excluded: list[str]
    ) -> list[str]:
        cluster = self._cluster
        names: list[str] = []
        for target in targets:
            is_aggregator = target in ("aggregator", "domain")
            candidates = cluster.aggregator_names if is_aggregator else cluster.coordinator_names
            candidates = [name for name in candidates if name not in names + excluded]
            if target == "all":
                return list(cluster.process_names)
            if target in cluster.process_names:
                names.append(target)
            elif target == "key_holder":
                can_change = get_time() > self._holder_recovered_at + _HOLDER_CHANGE_SECONDS
                if can_change or not self._holder_name:
                    self._holder_name = self._holder_generator.choice(cluster.key_holder_names)
                names.append(self._holder_name)
            elif leaders.get(target) in candidates:
                names.append(leaders[target])
            elif target == "domain":
                domain = cluster.domains[self._generator.choice(candidates)]
                names += [name for name in candidates if cluster.domains[name] == domain]
            elif target == "follower":
                names.append(self._generator.choice(sorted({*candidates} - {leaders["leader"]})))
            elif target in ("coordinator", "aggregator", *leaders):
                names.append(self._generator.choice(candidates))
            else:
                raise ValueError(f"target {target!r} is neither a role nor a node name")
        return names

    def _apply_action(
        self, kind: FaultKind, names: list[str], peers: list[str], undo: contextlib.ExitStack
    ) -> None:
        cluster = self._cluster
        if kind in _STOPPING_KINDS:
            cluster.signal_nodes(names, signal.SIGKILL)
            for name in names:
                cluster.stop_node(name, signal.SIGKILL)
                undo.callback(cluster.start_node, name)
                if kind is not FaultKind.KILL:
                    self._replace_disk(name, kind)
        elif kind in _RUNNING_DISK_KINDS:
            # The pause makes the change atomic for the node.
            cluster.signal_nodes(names, signal.SIGSTOP)
            for name in names:
                self._replace_disk(name, kind)
            cluster.signal_nodes(names, signal.SIGCONT)
        elif kind is FaultKind.STOP:
            # The fault starts with the signal, so that its cost includes the handover.
            for name in names:
                os.kill(cluster.get_process_ids()[name], signal.SIGTERM)
                undo.callback(cluster.start_node, name)
                undo.callback(self._wait_for_exit, name)
        elif kind is FaultKind.PAUSE:
            cluster.signal_nodes(names, signal.SIGSTOP)
            undo.callback(cluster.signal_nodes, names, signal.SIGCONT)
        elif kind is FaultKind.CORRUPT_BLOB:
            self._corrupt_blobs(names, undo)
        elif kind is FaultKind.FULL_DISK:
            for name in names:
                cluster.fill_disk(name)
                undo.callback(cluster.free_disk, name)
        elif kind is FaultKind.SLOW_LINK:
            for name in names:
                cluster.network.set_rate(name, _SLOW_MEGABYTES_PER_SECOND)
                undo.callback(cluster.network.set_rate, name, _FULL_MEGABYTES_PER_SECOND)
        elif kind is FaultKind.LOSSY_LINK:
            for name in names:
                cluster.network.set_random_loss(name, _LOSS_PERCENT)
                undo.callback(cluster.network.set_random_loss, name, 0)
        elif kind is FaultKind.PARTITION_CLIENTS:
            for name in names:
                cluster.network.set_client_loss(name, is_lost=True)
                undo.callback(cluster.network.set_client_loss, name, is_lost=False)
        elif kind is FaultKind.SKEW_CLOCK:
            for name in names:
                offset_seconds = self._generator.choice([-1, 1]) * self._generator.choice([20, 4e3])
                cluster.set_clock_offset(name, offset_seconds)
                undo.callback(cluster.set_clock_offset, name, 0)
        else:
            links = []
            if "inbound" not in kind:
                links += itertools.product(names, peers)
            if "outbound" not in kind:
                links += itertools.product(peers, names)
            if len(set(names) & set(cluster.coordinator_names)) >= self._majority_count:
                links += itertools.permutations(names, 2)
            requests_only = "requests" in kind
            set_packet_loss = cluster.network.set_packet_loss
            set_packet_loss(links, is_lost=True, requests_only=requests_only)
            undo.callback(set_packet_loss, links, is_lost=False, requests_only=requests_only)

    def _wait_for_exit(self, name: str) -> None:
        def has_exited() -> bool:
            return name not in self._cluster.get_process_ids()

        if not self._wait_until(has_exited, _RECOVERY_TIMEOUT_SECONDS):
            self._report("P18", f"{name} did not exit after SIGTERM")
        self._cluster.stop_node(name, signal.SIGKILL)

    def _replace_disk(self, name: str, kind: FaultKind) -> None:
        if kind in (FaultKind.WIPE_DISK, FaultKind.WIPE_RUNNING_DISK):
            self._cluster.wipe_disk(name)
        elif kind is FaultKind.COPIED_DISK:
            source_name = min(set(self._cluster.coordinator_names) - {name})
            self._cluster.save_disk(source_name)
            self._cluster.restore_disk(name, source_name)
        elif kind is FaultKind.ZEROED_LOG:
            self._cluster.zero_log_block(name)
        elif kind is FaultKind.CORRUPT_RECORD:
            # Earlier pages of records have left etcd.
            first_version = self._follower.latest_version // PAGE_SIZE * PAGE_SIZE
            digests = self._follower.model_digests
            version = min(number for number in digests if number >= first_version)
            self._cluster.corrupt_stored_digest(name, digests[version])
        else:
            self._cluster.restore_disk(name)
        if name in self._cluster.coordinator_names:
            for version, digests in self._follower.digests.items():
                self._lost_blobs += [(name, version, digest) for digest in digests]

    def _corrupt_blobs(self, names: list[str], undo: contextlib.ExitStack) -> None:
        """Flip one bit in every blob of the latest version and of an earlier one."""
        job_id, latest = self._follower.job_id, self._follower.latest_version
        for name, version in itertools.product(names, {latest, self._generator.randint(0, latest)}):
            for path in self._cluster.get_blob_directory(name, job_id, version).glob("*"):
                with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                    content = bytearray(file.read())
                    content[self._generator.randrange(len(content))] ^= 0x40
                    file.seek(0)
                    file.write(content)
                # A coordinator notices corruption when it reads the blob.
                undo.callback(self._cluster.request_blob, name, job_id, version, path.stem)
            self._lost_blobs += [(name, version, item) for item in self._follower.digests[version]]

    def _check_latest_copies(self) -> None:
        cluster, job_id = self._cluster, self._follower.job_id
        version = self._follower.latest_version
        for digest in self._follower.digests[version]:
            copy_count = sum(
                cluster.has_blob(name, job_id, version, digest)
                for name in cluster.coordinator_names
            )
            if copy_count < self._majority_count:
                self._report("P14", f"blob {digest} of version {version} has {copy_count} copies")

    def _wait_for_recovery(self, description: str) -> bool:
        cluster, job_id = self._cluster, self._follower.job_id

        def is_recovered() -> bool:
            for name in set(cluster.process_names) - cluster.get_process_ids().keys():
                self._report("P18", f"{name} exited by itself after {description}")
                cluster.start_node(name)
            time.sleep(0.2)
            self._lost_blobs = [
                (name, version, digest)
                for name, version, digest in self._lost_blobs
                if not cluster.has_blob(name, job_id, version, digest)
                and not self._follower.is_pruned(version, digest)
            ]
            return not self._lost_blobs and all(map(cluster.is_node_ready, cluster.process_names))

        if self._wait_until(is_recovered, _RECOVERY_TIMEOUT_SECONDS):
            return True
        unready = [name for name in cluster.process_names if not cluster.is_node_ready(name)]
        self._report(
            "P13",
            f"no recovery after {description}: {unready} are not ready, and "
            f"{len(self._lost_blobs)} blobs are not restored, such as {self._lost_blobs[:1]}",
        )
        return False


def start_load(
    cluster: IsolatedCluster, history_directory: Path, options: list[str], is_secure: bool = False
) -> subprocess.Popen:
    secrets_directory = cluster.directory / SECRETS_DIRECTORY
    key_file = secrets_directory / Secret.DEVICE_KEY
    if is_secure:
        key_file = cluster.directory / ENROLLMENT_KEY_FILE
        options = [*options, *(f"--holder-key={key}" for [key] in cluster.key_holder_public_keys)]
        for name in cluster.key_holder_names:
            path = cluster.directory / name / SECRETS_DIRECTORY / SIGNING_KEY_FILE
            options.append(f"--holder-key-file={path}")
    return subprocess.Popen(
        [
            *(sys.executable, "-m", "tests.robustness.load", history_directory),
            *(f"--device-url={url}" for url in cluster.device_urls),
            *(f"--operator-url={url}" for url in cluster.operator_urls),
            f"--device-key-file={key_file}",
            f"--operator-token-file={secrets_directory / Secret.OPERATOR_TOKEN}",
            f"--ca-file={cluster.ca_file}",
            "--duration=inf",
            *options,
        ]
    )


app = typer.Typer(add_completion=False)


@app.command(context_settings={"allow_extra_args": True, "ignore_unknown_options": True})
def inject_faults(
    context: typer.Context,
    output_directory: Path,
    seed: int = 0,
    duration_seconds: Annotated[float, typer.Option("--duration")] = 60.0,
    coordinator_count: Annotated[
        int | None, typer.Option(min=3, help="Default: 3 for an even seed, and 5 for an odd one.")
    ] = None,
    aggregator_count: Annotated[int, typer.Option(min=3)] = 4,
    job_count: Annotated[int, typer.Option(min=1)] = 2,
    secure_job: Annotated[
        SecureJob | None,
        typer.Option(
            help="Which job has secure aggregation. Default: an extra one beside two or more."
        ),
    ] = None,
    has_shared_phones: Annotated[
        bool | None,
        typer.Option(
            "--shared-phones/--no-shared-phones",
            help="The second job's phones serve one more job. Default: for 1 of 3 seeds.",
        ),
    ] = None,
    has_large_model: Annotated[
        bool | None,
        typer.Option("--large-model/--small-model", help="Default: large for 4 of 7 seeds."),
    ] = None,
    has_device_tls: Annotated[
        bool,
        typer.Option("--device-tls/--no-device-tls", help="Aggregators behind a proxy have none."),
    ] = True,
    has_backups: Annotated[
        bool,
        typer.Option("--backups", help="Also back up, and restore into a new cluster at the end."),
    ] = False,
    script_file: Annotated[
        Path | None, typer.Option("--script", help="All of these faults instead of random ones.")
    ] = None,
) -> None:
    """Write node logs to OUTPUT_DIRECTORY/cluster and the history to OUTPUT_DIRECTORY/history.

    The histories of further jobs are in history-1, history-2 and so on, in history-secure and in
    history-shared. The seed also decides which jobs have differential privacy, and
    whether one has evaluations.
    """
    enter_private_namespaces()
    coordinator_count = coordinator_count or (3, 5)[seed % 2]
    script = script_file and read_config(script_file, Script)
    history_directory = output_directory / "history"
    history_directory.mkdir(parents=True)
    has_own_job = any(option.startswith(("--config", "--scenario")) for option in context.args)
    if secure_job is None:
        secure_job = SecureJob.NONE if job_count == 1 or has_own_job else SecureJob.EXTRA
    has_key_holders = secure_job is not SecureJob.NONE
    cluster = IsolatedCluster(
        output_directory / "cluster",
        coordinator_count,
        aggregator_count,
        has_key_holders,
        script.selector_count if script else 0,
    )
    if script and script.replication_delay_seconds:
        os.environ["ROOKFL_REPLICATION_DELAY_SECONDS"] = str(script.replication_delay_seconds)
    if not has_device_tls:
        cluster.disable_device_tls()
    other_directories = [output_directory / f"history-{index}" for index in range(1, job_count)]
    options = [*context.args, f"--cohort-size={_OTHER_COHORT_SIZE}"]
    secure_options = [*options, f"--seed={seed + 10**9}"]
    if seed % 4 == 3:
        secure_options.append(f"--private-round-count={int(duration_seconds) + 100}")
    first_options = [f"--seed={seed}", *context.args]
    if script and "difference_download" in script.end_features:
        first_options.append("--needs-difference")
    if has_large_model is None:
        has_large_model = seed % 7 >= 3
    if has_large_model:
        first_options = [*_LARGE_MODEL_OPTIONS, *first_options]
        for name in cluster.aggregator_names[:2]:
            cluster.set_upload_memory(name, _SMALL_POOL_BYTES)
    if seed % 4 >= 2:
        # The first job must outlast the faults. The budget of the others ends during them.
        options.append(f"--private-round-count={max(3, int(duration_seconds / 10))}")
    if seed % 5 == 4:
        first_options.append(f"--private-round-count={int(duration_seconds) + 100}")
    if seed % 3 == 0 and other_directories and secure_job is not SecureJob.FIRST:
        first_options.append("--evaluations")
    load_options = {
        directory: [f"--seed={seed + 10**6 * index}", *options]
        for index, directory in enumerate(other_directories, start=1)
    }
    if has_shared_phones is None:
        has_shared_phones = seed % 3 == 1 and not has_own_job
    if has_shared_phones and other_directories:
        other_directories.append(directory := output_directory / "history-shared")
        load_options[directory] = [f"--seed={seed + 2 * 10**9}", *options, "--process-count=0"]
        load_options[other_directories[0]].append(f"--other-history={directory}")
    stop_event = threading.Event()
    memory_writer = HistoryWriter(history_directory, "memory")
    sampler = threading.Thread(
        target=sample_memory, args=(cluster, memory_writer, stop_event), daemon=True
    )
    backup_runner = BackupRunner(cluster.directory, output_directory / "backups")
    with cluster:
        sampler.start()
        load = start_load(cluster, history_directory, first_options, secure_job is SecureJob.FIRST)
        loads = [load, *(start_load(cluster, *item) for item in load_options.items())]
        if secure_job is SecureJob.EXTRA:
            other_directories.append(output_directory / "history-secure")
            loads.append(start_load(cluster, other_directories[-1], secure_options, is_secure=True))
        injector = FaultInjector(cluster, history_directory, seed, load)
        if has_backups:
            backup_runner.start()
        if script:
            injector.run_schedule(script.faults, float("inf"), script.end_version)
            if script.end_features:
                injector.wait_for_features(script.end_features)
        else:
            rotation_writer = HistoryWriter(history_directory, "rotation")
            arguments = cluster.directory, seed, rotation_writer, stop_event
            threading.Thread(target=rotate_secrets, args=arguments, daemon=True).start()
            faults = generate_faults(
                seed, coordinator_count, 0.5 if has_large_model else 0.0, has_key_holders
            )
            injector.run_schedule(faults, duration_seconds)
        if has_backups:
            backup_runner.stop()
        for process in loads:
            process.terminate()
        exit_code = max(abs(process.wait()) for process in loads)
        stop_event.set()
    call_counts = CallCounts(counts=cluster.count_logged_calls())
    HistoryWriter(history_directory, "calls").write_event(call_counts)
    endorsement_writer = HistoryWriter(history_directory, "endorsements")
    for event in [HOLDER_LIMITS, *cluster.list_endorsements()]:
        endorsement_writer.write_event(event)
    for directory, name in itertools.product(other_directories, ["faults", "endorsements"]):
        shutil.copy(history_directory / f"{name}.jsonl", directory)
    if has_backups and not exit_code:
        directory = output_directory / "restored-cluster"
        with LocalCluster.create(directory, use_key_holders=has_key_holders) as new_cluster:
            directories = [history_directory, *other_directories]
            check_backups(backup_runner.backups, directories, new_cluster)
    cluster.delete_saved_disks()
    raise typer.Exit(exit_code)


if __name__ == "__main__":
    app()
