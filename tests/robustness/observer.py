"""Follows a growing history for the fault injector, and samples the nodes' memory."""

import contextlib
import math
import threading
from collections import defaultdict
from pathlib import Path

import psutil

from rookfl.cluster.local import LocalCluster
from tests.robustness.history import (
    EVENT_DECODER,
    Exchange,
    Fault,
    HistoryWriter,
    MemorySample,
    Run,
    get_time,
)
from tests.robustness.index import extract_version


class HistoryFollower:
    def __init__(self, directory: Path) -> None:
        self.job_id = ""
        self.accepted_ids: set[str] = set()
        # Version to the digests of its model and manifest, as far as replies have named them.
        self.digests: dict[int, set[str]] = defaultdict(set)
        # Version to the digest of its model, and the first version whose model is not pruned.
        self.model_digests: dict[int, str] = {}
        self.first_model_version = 0
        # When each feature was last seen, as the checker counts them.
        self._feature_times: dict[str, float] = {}
        self._early_round_ids: set[int] = set()
        self._first_fault_start = math.inf
        self._difference_digests: set[str] = set()
        self._directory = directory
        self._offsets: dict[Path, int] = defaultdict(int)

    @property
    def latest_version(self) -> int:
        return max(self.digests, default=-1)

    @property
    def features(self) -> set[str]:
        """Those that were seen since the first fault began."""
        times = self._feature_times
        return {name for name, time in times.items() if time > self._first_fault_start}

    def is_pruned(self, version: int, digest: str) -> bool:
        return version < self.first_model_version and digest == self.model_digests[version]

    def read_new_events(self) -> None:
        for path in self._directory.glob("*.jsonl"):
            with path.open("rb") as file:
                file.seek(self._offsets[path])
                complete_lines, separator, _ = file.read().rpartition(b"\n")
            self._offsets[path] += len(complete_lines + separator)
            for event in EVENT_DECODER.decode_lines(complete_lines):
                if isinstance(event, Run):
                    self.job_id = event.job_id
                elif isinstance(event, Fault):
                    self._first_fault_start = min(self._first_fault_start, event.start)
                elif isinstance(event, Exchange):
                    self._record_exchange(event)

    def _record_exchange(self, exchange: Exchange) -> None:
        if exchange.reply.get("status") == "accepted":
            self.accepted_ids.add(exchange.reply["update_id"])
        self._record_features(exchange)
        first_version = exchange.reply.get("first_model_version", 0)
        self.first_model_version = max(self.first_model_version, first_version)
        if (read := extract_version(exchange)) and read.model_digest:
            self.model_digests[read.version] = read.model_digest
            self.digests[read.version] |= {read.model_digest, read.manifest_digest} - {None}

    def _record_features(self, exchange: Exchange) -> None:
        for item in exchange.reply.get("ended_rounds", []):
            is_early = item["phase"] == "published" and item["phase_started_at"] < item["deadline"]
            if is_early and item["round_id"] not in self._early_round_ids:
                self._early_round_ids.add(item["round_id"])
                self._record_feature("early_close", exchange.end)
        difference = (exchange.reply.get("quantized_model") or {}).get("difference")
        if difference and difference["base_digest"]:
            self._difference_digests.add(difference["digest"])
        if exchange.content_digest in self._difference_digests:
            self._record_feature("difference_download", exchange.end)

    def _record_feature(self, name: str, time: float) -> None:
        self._feature_times[name] = max(time, self._feature_times.get(name, time))


def sample_memory(cluster: LocalCluster, writer: HistoryWriter, stop: threading.Event) -> None:
    """Resident memory includes mapped shared memory, and each node includes its etcd member."""
    while not stop.wait(1.0):
        for name, process_id in cluster.get_process_ids().items():
            with contextlib.suppress(psutil.NoSuchProcess):
                node = psutil.Process(process_id)
                size = sum(item.memory_info().rss for item in [node, *node.children(True)])
                writer.write_event(MemorySample(node=name, time=get_time(), resident_bytes=size))
