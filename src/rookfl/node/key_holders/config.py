"""A key holder's node file (docs/operations.md). No request can change what it sets."""

from pathlib import Path
from typing import Annotated

from msgspec import Meta, field

from rookfl.core.config import Settings
from rookfl.core.masking.descriptor import HOLDER_COUNT, HolderIndex
from rookfl.core.masking.policy import HolderPolicy
from rookfl.node.config import ListenerConfig, NodeName, PublicKeyText, TlsConfig

SIGNING_KEY_FILE = "signing.key"
ACCESS_TOKEN_FILE = "access.token"


class JobBudget(Settings, frozen=True):
    epsilon: Annotated[float, Meta(gt=0, le=1000)]
    delta: Annotated[float, Meta(ge=1e-20, le=1e-3)]


class KeyHolderConfig(Settings, frozen=True, kw_only=True):
    name: NodeName
    holder_index: HolderIndex
    data_directory: Path
    secrets_directory: Path
    listener: ListenerConfig
    tls: TlsConfig | None = None
    enrollment_keys: Annotated[list[PublicKeyText], Meta(min_length=1)]
    # By holder index, as apps pin them. The holder adds noise only together with these.
    holder_keys: tuple[Annotated[list[PublicKeyText], Meta(min_length=1)], ...] = ()
    policy: HolderPolicy = HolderPolicy()
    # By job ID. If set, the holder serves only these jobs, and only with enough noise. Otherwise a
    # job's first noised sum fixes its budget (journal/holder-noise.md). Set it if all are private.
    job_budgets: dict[str, JobBudget] = field(default_factory=dict)
    # For the mask sums and seeds of all attempts. The least recently used attempts are erased.
    max_memory_bytes: Annotated[int, Meta(ge=2**16)] = 2**31
    # An attempt's key is erased after this time without a request.
    attempt_timeout_seconds: Annotated[float, Meta(ge=1, le=30 * 86_400)] = 6 * 3600.0

    def __post_init__(self) -> None:
        self.listener.check_encryption("listener", "tls", self.tls is not None)
        if (count := len(self.holder_keys)) not in (0, HOLDER_COUNT):
            raise ValueError(f"holder_keys has {count} items; expected {HOLDER_COUNT}")

    @property
    def tls_tables(self) -> dict[str, TlsConfig]:
        return {"tls": self.tls} if self.tls else {}
