"""Four key holders' keys in memory, for sums that need no cluster."""

from collections.abc import Sequence

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from rookfl.core.masking.descriptor import HOLDER_COUNT, Attempt, AttemptKey, sign_attempt_key
from rookfl.system.serialization.hashing import hash_parts


class VirtualHolders:
    """Every key follows from `name`."""

    def __init__(self, name: str = "test") -> None:
        indices = range(HOLDER_COUNT)
        self.signing_keys = [
            Ed25519PrivateKey.from_private_bytes(hash_parts("signing", name, i)) for i in indices
        ]
        self.decryption_keys = [
            X25519PrivateKey.from_private_bytes(hash_parts("decryption", name, i)) for i in indices
        ]
        self.public_keys = [key.public_key().public_bytes_raw() for key in self.signing_keys]

    def create_attempt_keys(
        self, attempt: Attempt, counts: Sequence[int | None] = (0,) * HOLDER_COUNT
    ) -> tuple[AttemptKey, ...]:
        """A holder whose count is None is absent."""
        return tuple(
            sign_attempt_key(
                self.signing_keys[index],
                attempt,
                index,
                self.decryption_keys[index].public_key().public_bytes_raw(),
                count,
            )
            for index, count in enumerate(counts)
            if count is not None
        )
