"""What a node has measured about itself."""

from msgspec import Struct

SLOW = "slow"
LOSSY = "lossy"
FLAPPING = "flapping"
UNREACHABLE = "unreachable"
WITHOUT_KEY_HOLDERS = "without_key_holders"


class NodeHealth(Struct, frozen=True, array_like=True):
    """Every heartbeat has one, so it is stored without field names. Only append fields.

    Rates are in bytes per second. Rates cover the node's whole host.
    """

    # One of the constants above, or None.
    impairment: str | None = None
    # The node's share of the devices, relative to that of the fastest nodes.
    weight: float = 1.0
    # The highest rates of the last seconds.
    send_rate: int = 0
    receive_rate: int = 0
    # The highest rate that the host has reached in both directions in the last minutes.
    link_rate: int = 0
    # The fraction of the last seconds' pings to other hosts that were retransmitted.
    loss: float = 0.0
    # The fraction of the time in which the event loop ran or waited for a core.
    cpu_utilization: float = 0.0
    # The mean rate over the highest one, in the busier direction.
    link_utilization: float = 0.0
    # The cluster times at which the node's recent outages ended.
    outage_times: tuple[float, ...] = ()
    # Of a coordinator: its round trip to a majority of the coordinators, plus an fsync.
    commit_seconds: float | None = None
    # The highest rate that the host can send, or 0 unless its link was full in the last minutes.
    send_capacity: int = 0
    # The host has sent at about that rate for the last second, and packets queue.
    is_link_full: bool = False
    # The host's mean rate in both directions together, divided among its aggregators.
    traffic_rate: int = 0
    # The node's heartbeats have repeatedly been late while the host's link was busy.
    is_congested: bool = False
