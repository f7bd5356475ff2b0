"""The records of the cluster's nodes and of its leader."""

from collections import Counter
from collections.abc import Iterable
from functools import lru_cache
from urllib.parse import urlsplit

from msgspec import Struct

from rookfl.core.records.health import NodeHealth
from rookfl.core.records.identifiers import Role


class Leader(Struct, frozen=True):
    """Every write by a leader compares this record, so a deposed leader changes nothing."""

    term: int = 0
    instance: str | None = None


class Node(Struct, frozen=True):
    """`instance` names one run of a process: a restarted node has lost its memory."""

    name: str
    instance: str
    role: Role
    failure_domain: str
    url: str
    peer_url: str

    @property
    def host(self) -> str:
        """The nodes of one host share its link."""
        return _parse_host(self.peer_url)


@lru_cache(maxsize=4096)
def _parse_host(url: str) -> str:
    host = urlsplit(url).hostname or ""
    return "localhost" if host.startswith("127.") or host == "::1" else host


class ReturnTimes(Struct, frozen=True, array_like=True):
    """The cluster times by which the devices that an aggregator sent away return to one job."""

    # See `DeferredDevices`.
    retargeted: float = 0.0
    continued: float = 0.0
    # The devices that no evaluation can invite, and that sleep longer than the others.
    omitted: float = 0.0


class Membership(Struct, frozen=True, array_like=True):
    """What the leader of a large cluster has concluded from all heartbeats."""

    dead_names: list[str]
    # Changes with `dead_names`, and with any node's readiness, impairment or job failures.
    checksum: int


class Heartbeat(Struct, frozen=True, omit_defaults=True):
    instance: str
    cluster_time: float
    is_ready: bool
    jobs_with_candidates: list[str]
    # Of an aggregator's `upload_listener`.
    upload_url: str | None = None
    # The highest format that the node reads and writes. A stored heartbeat of format 2 has none.
    format_version: int = 2
    # By job: why this aggregator takes none of its shards.
    job_failures: dict[str, str] = {}
    # The free space above `min_free_disk_bytes`.
    available_disk_bytes: int | None = None
    min_quorum: int = 1
    # Identifies an aggregator's `cluster.key`, on which a private job's device tags depend.
    cluster_key_id: str | None = None
    # The `[coordinators]` table of a coordinator's node file.
    coordinator_names: list[str] | None = None
    # None in a cluster on one host.
    health: NodeHealth | None = None
    requires_secure_aggregation: bool = False
    # True for a coordinator whose node file lists them.
    has_key_holders: bool = False
    # Whether enough key holders for a round answer this node.
    reaches_key_holders: bool = False
    reaches_all_key_holders: bool = False
    # An impairment that needs no comparison of hosts.
    isolation: str | None = None
    # By the instance of a shard's owner: when this aggregator last redirected a device to it.
    redirect_times: dict[str, float] = {}
    # With the same keys: how many devices it has redirected in the last seconds.
    redirect_counts: dict[str, int] = {}
    # The whole `[coordinators]` table, if the cluster has an external etcd.
    coordinator_urls: dict[str, str] | None = None
    # By job ID. The empty ID has a bound for all jobs that are not listed.
    return_times: dict[str, ReturnTimes] = {}
    # The `cluster_time` of the last heartbeat of this node's previous instance.
    predecessor_time: float = 0.0
    # Whether the node has been short of cores for the last seconds.
    is_saturated: bool = False
    membership: Membership | None = None
    # Of a coordinator. See `LocalStatus`.
    is_compiling: bool = False
    # Only a leader of format 6 reads it.
    has_resigned: bool = False
    # The live peers that do not answer this coordinator.
    unreachable_instances: list[str] = []
    lacks_blobs: bool = False
    # An aggregator's `[artifact_store]`, and its last failure unless a probe has succeeded since.
    artifact_store_url: str | None = None
    artifact_store_problem: str | None = None

    def get_return_times(self, job_id: str) -> ReturnTimes:
        return self.return_times.get(job_id, self.return_times.get("", ReturnTimes()))


def create_instance(node_name: str, nonce: str) -> str:
    return f"{node_name}:{nonce}"


def get_node_name(instance: str) -> str:
    return instance.partition(":")[0]


def count_domains(nodes: Iterable[Node]) -> int:
    return len({node.failure_domain for node in nodes if node.role == "aggregator"})


def get_domain_ranks(nodes: Iterable[Node]) -> dict[str, int]:
    """Return each instance's index among the `nodes` of its failure domain."""
    domain_counts: Counter[str] = Counter()
    ranks = {}
    for node in nodes:
        ranks[node.instance] = domain_counts[node.failure_domain]
        domain_counts[node.failure_domain] += 1
    return ranks
