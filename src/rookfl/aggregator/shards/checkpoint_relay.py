"""Sends a checkpoint through a coordinator to a failure domain that this node cannot reach."""

import asyncio
import secrets

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from rookfl.auth.key_rings import derive_key
from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.tasks import PutCheckpoint, RelayCheckpoint
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.view import ClusterView

_NONCE_SIZE = 12


class CheckpointRelay:
    """A checkpoint may have a single update, so it is encrypted with a key of the aggregators."""

    def __init__(self, view: ClusterView, transport: PeerTransport, cluster_key: bytes) -> None:
        self._view = view
        self._transport = transport
        self._key = derive_key(cluster_key, "checkpoint relay")
        # Each failure selects the next coordinator.
        self._failure_count = 0

    async def send_checkpoint(self, node: Node, checkpoint: PutCheckpoint) -> bytes:
        """Return the reply of `node`, as to `PutCheckpoint`."""
        snapshot, failure_count = self._view.snapshot, self._failure_count
        nodes = [item for item in snapshot.live_nodes.values() if item.role == "coordinator"]
        # The traffic could delay the leader's heartbeats.
        assignment = snapshot.get_job_assignment(checkpoint.job_id)
        nodes.sort(key=lambda item: (assignment.is_led_by(item), item.name))
        if not nodes:
            raise UnavailableError(f"no coordinator is live to relay a checkpoint to {node.name}")
        request = await asyncio.to_thread(self._encrypt_checkpoint, node, checkpoint)
        try:
            return await self._transport.call(nodes[failure_count % len(nodes)].peer_url, request)
        except UnavailableError:
            self._failure_count = failure_count + 1
            raise

    def _encrypt_checkpoint(self, node: Node, checkpoint: PutCheckpoint) -> RelayCheckpoint:
        nonce = secrets.token_bytes(_NONCE_SIZE)
        content = AESGCM(self._key).encrypt(nonce, msgspec.msgpack.encode(checkpoint), None)
        return RelayCheckpoint(node.instance, nonce, memoryview(content))

    def decrypt_checkpoint(self, request: RelayCheckpoint) -> PutCheckpoint:
        try:
            content = AESGCM(self._key).decrypt(request.nonce, request.content, None)
        except (InvalidTag, ValueError):
            message = "the relayed checkpoint is corrupt, or its sender has another cluster.key"
            raise UnavailableError(message) from None
        return msgspec.msgpack.decode(content, type=PutCheckpoint)
