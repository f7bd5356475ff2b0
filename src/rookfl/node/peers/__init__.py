"""Requests between nodes. Each is one MessagePack POST or poll, and each reply is bytes."""

from msgspec import Struct


class PeerRequest(Struct, frozen=True, tag=True):
    """The name of a subclass is its tag on the wire."""


class ContentRequest(PeerRequest, frozen=True):
    """Its last field is a large `content`, which is sent and decoded without a copy."""


class FileRequest(PeerRequest, frozen=True):
    """Its reply is a whole file, which would cost more than a new connection if it is cancelled."""


class TransferRequest(PeerRequest, frozen=True):
    """The next round waits for its large reply, so such requests have their own connections."""


class PollRequest(PeerRequest, frozen=True):
    """It is frequent, and its handler never waits, so all polls share a connection."""
