"""Which noise a key holder accepts, and the secret from which its pair draws it."""

import hashlib
from concurrent.futures import Future

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from numpy.typing import NDArray

from rookfl.core.masking.descriptor import Descriptor, MaskingError
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.core.privacy.accounting import compute_budget_epsilon
from rookfl.core.privacy.holder_noise import draw_noise
from rookfl.core.secure.plans import get_max_norm
from rookfl.node.key_holders.config import KeyHolderConfig
from rookfl.system.serialization.hashing import hash_parts
from rookfl.system.tasks import start_daemon_thread

_FIELD_PRIME = 2**255 - 19
# The leader computes the same epsilon from other floating-point terms.
_EPSILON_TOLERANCE = 1 + 1e-9


class NoiseSource:
    def __init__(self, config: KeyHolderConfig, signing_key: Ed25519PrivateKey) -> None:
        self._config = config
        self._signing_key = signing_key
        self._pinned_keys = [list(map(bytes.fromhex, keys)) for keys in config.holder_keys]

    def check_plan(self, job_id: str, noise: NoisePlan | None) -> None:
        """Raise `MaskingError` unless the node file allows the sums of `job_id` with `noise`."""
        name, limits = self._config.name, self._config.job_budgets
        if noise and not self._pinned_keys:
            raise MaskingError(
                f"the node file of {name} has no holder_keys, without which it cannot add noise; "
                "generate it again"
            )
        if not limits:
            if noise and noise.is_listed:
                raise MaskingError(f"the noise has is_listed, and {name} has no job_budgets")
            return
        if not (noise and (limit := limits.get(job_id))):
            raise MaskingError(
                f"{name} serves only the private jobs in its job_budgets, and job {job_id!r} is "
                + ("not listed" if noise else "not private")
            )
        epsilon = compute_budget_epsilon(noise.budget, limit.delta)
        if epsilon > _EPSILON_TOLERANCE * limit.epsilon:
            raise MaskingError(
                f"job {job_id!r} has epsilon {epsilon:.4g} at delta {limit.delta:g}; the limit in "
                f"job_budgets of {name} is {limit.epsilon:g}"
            )

    def start_drawing(self, descriptor: Descriptor, noise: NoisePlan) -> Future[NDArray[np.int32]]:
        """Draw the words of every slice while the round is open. Raises `MaskingError`."""
        # With two holders of their own, servers could read this index's noise from a sum of zeros.
        descriptor.verify_keys(self._pinned_keys)
        index = self._config.holder_index ^ 1
        keys = {key.holder_index: key.signing_key for key in descriptor.attempt_keys}
        secret = derive_pair_secret(self._signing_key, keys.get(index, self._pinned_keys[index][0]))
        max_norm, count = get_max_norm(descriptor), descriptor.slice_count * descriptor.value_count
        return start_daemon_thread(
            lambda: draw_noise(secret, descriptor.attempt.job_id, noise, max_norm, count)
        )


def derive_pair_secret(signing_key: Ed25519PrivateKey, partner_key: bytes) -> bytes:
    """Return the X25519 secret of two Ed25519 keys, by the map of RFC 7748, section 4.1."""
    scalar = hashlib.sha512(signing_key.private_bytes_raw()).digest()[:32]
    y = int.from_bytes(partner_key, "little") & (2**255 - 1)
    u = (1 + y) * pow(1 - y, _FIELD_PRIME - 2, _FIELD_PRIME) % _FIELD_PRIME
    public_key = X25519PublicKey.from_public_bytes(u.to_bytes(32, "little"))
    shared = X25519PrivateKey.from_private_bytes(scalar).exchange(public_key)
    return hash_parts("pair-secret", shared)
