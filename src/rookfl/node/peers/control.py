"""The control plane's requests."""

from rookfl.node.peers import PeerRequest, PollRequest


class ConfirmLiveness(PollRequest, frozen=True):
    """To a coordinator. The reply is its instance, or empty if it cannot write heartbeats."""


class GetActivity(PollRequest, frozen=True):
    """To any node. The reply has the monitoring records that changed after `sequence`."""

    sequence: int


class GetAttempts(PeerRequest, frozen=True):
    """To a coordinator, for the archived attempts after `sequence`, or all if its ID differs."""

    archive_id: str
    sequence: int
