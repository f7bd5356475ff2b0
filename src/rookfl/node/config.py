"""The configuration files of coordinator and aggregator nodes (docs/operations.md)."""

import ipaddress
import ssl
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

from msgspec import Meta
from msgspec.structs import astuple

from rookfl.core.config import PositiveInt, Settings
from rookfl.core.masking.descriptor import HOLDER_COUNT
from rookfl.system.serialization.config_files import ConfigError

PLUGIN_TIMEOUT_SECONDS = 60.0

NodeName = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9_.-]{0,62}\Z")]
Url = Annotated[str, Meta(pattern=r"\Ahttps?://[^/\s]+\Z")]
PublicKeyText = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]


class TlsConfig(Settings, frozen=True):
    certificate_file: Path
    key_file: Path

    def create_server_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(self.certificate_file, self.key_file)
        return context


class PeerTlsConfig(TlsConfig, frozen=True):
    """Mutual TLS between nodes, and between nodes and etcd."""

    ca_file: Path

    def create_server_context(self) -> ssl.SSLContext:
        context = super().create_server_context()
        context.load_verify_locations(self.ca_file)
        context.verify_mode = ssl.CERT_REQUIRED
        return context

    def create_client_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self.ca_file)
        context.load_cert_chain(self.certificate_file, self.key_file)
        return context


class ListenerConfig(Settings, frozen=True):
    """An address to bind, and the `url` at which others reach it."""

    port: Annotated[int, Meta(ge=1, le=65_535)]
    url: Url
    host: str = "127.0.0.1"
    # Allows plain HTTP on a non-loopback `host`, which saves this node the TLS handshakes. It is
    # off because tokens and updates would be unencrypted. Set it only behind a proxy that ends TLS
    # on a trusted network (journal/deployment.md).
    behind_tls_proxy: bool = False

    def check_encryption(self, table_name: str, tls_table_name: str, has_tls: bool) -> None:
        if has_tls and not self.url.startswith("https://"):
            raise ValueError(f"{table_name}.url must use https when [{tls_table_name}] is set")
        if not (has_tls or self.behind_tls_proxy or is_loopback(self.host)):
            raise ValueError(
                f"{table_name}.host ({self.host!r}) is not a loopback address: "
                f"set [{tls_table_name}], or set {table_name}.behind_tls_proxy = true"
            )


class KeyHolderAddress(Settings, frozen=True):
    name: NodeName
    url: Url
    # The signing keys that apps pin: one, or two during a rotation.
    public_keys: Annotated[list[PublicKeyText], Meta(min_length=1)]
    # The bearer token of this holder alone, so that no holder can call another.
    token_file: Path


class NodeConfig(Settings, frozen=True, kw_only=True):
    name: NodeName
    data_directory: Path
    secrets_directory: Path
    # `reload_addresses` changes this, `coordinators` and `members` in place while the node runs.
    etcd_endpoints: Annotated[list[Url], Meta(min_length=1)]
    # Devices connect to an aggregator's listener, and operators to a coordinator's.
    listener: ListenerConfig
    peer_listener: ListenerConfig
    tls: TlsConfig | None = None
    peer_tls: PeerTlsConfig | None = None
    # For an external etcd with a CA of its own. The default is `peer_tls`.
    etcd_tls: PeerTlsConfig | None = None
    etcd_prefix: str = "rookfl/"
    node_timeout_seconds: Annotated[float, Meta(ge=0.5, le=600)] = 2.0
    # The free space that blobs and uploads never use. The default depends on the disk's size.
    min_free_disk_bytes: Annotated[int, Meta(ge=0, le=2**60)] | None = None
    # By holder index. `reload_addresses` changes it in place.
    key_holders: list[KeyHolderAddress] = []  # noqa: RUF012

    def __post_init__(self) -> None:
        if len(self.key_holders) not in (0, HOLDER_COUNT):
            raise ValueError(
                f"key_holders has {len(self.key_holders)} entries; expected {HOLDER_COUNT} or none"
            )
        self.listener.check_encryption("listener", "tls", self.tls is not None)
        self.peer_listener.check_encryption("peer_listener", "peer_tls", self.peer_tls is not None)
        if self.etcd_tls and not all(url.startswith("https://") for url in self.etcd_endpoints):
            raise ValueError("etcd_endpoints must use https when [etcd_tls] is set")

    @property
    def tls_tables(self) -> dict[str, TlsConfig]:
        tables = {"tls": self.tls, "peer_tls": self.peer_tls, "etcd_tls": self.etcd_tls}
        return {table_name: tls for table_name, tls in tables.items() if tls is not None}

    def check_tls_files(self) -> None:
        check_tls_files(self.tls_tables)


class ArtifactStoreConfig(Settings, frozen=True):
    url: Annotated[str, Meta(pattern=r"\As3://[A-Za-z0-9_.=:+/-]+\Z")]


class AggregatorConfig(NodeConfig, frozen=True, kw_only=True):
    # Aggregators that can fail together, such as those on one host, share a failure domain.
    failure_domain: NodeName
    upload_memory_bytes: Annotated[int, Meta(ge=0)] | None = None
    # For partial uploads that do not fit in memory. The default is half of the file system.
    upload_disk_bytes: Annotated[int, Meta(ge=0)] | None = None
    # Keeps uploads from waiting for a TLS handshake among a storm of check-ins. It is off because
    # devices must reach a second public address or port. Set it if the fleet can exceed the
    # aggregators' handshake rate, as after an outage (journal/admission.md).
    upload_listener: ListenerConfig | None = None
    # A CDN whose origin is any aggregator. It serves encrypted files, and gets no token. It takes
    # most of the aggregators' traffic, and is off because it needs one (journal/cdn.md).
    download_url: Url | None = None
    # A bucket as the CDN's first origin, so that its misses cost the aggregators nothing. It is off
    # because it needs one. Set it for a CDN with many edges (journal/artifact-store.md).
    artifact_store: ArtifactStoreConfig | None = None
    # They verify EdDSA device tokens. `reload_addresses` changes them in place.
    enrollment_keys: list[PublicKeyText] = []  # noqa: RUF012

    def __post_init__(self) -> None:
        super().__post_init__()
        url = self.download_url or self.listener.url
        if url.startswith("http:") and self.listener.url.startswith("https:"):
            raise ValueError(f"download_url ({url!r}) must use https when listener.url does")
        if listener := self.upload_listener:
            listener.check_encryption("upload_listener", "tls", self.tls is not None)
            if listener.url == self.listener.url:
                raise ValueError(f"upload_listener.url equals listener.url ({listener.url!r})")


class EtcdMemberConfig(Settings, frozen=True):
    """The etcd member that a coordinator runs as a child process."""

    client_listener: ListenerConfig
    peer_listener: ListenerConfig
    # Coordinator name to the peer URL of its etcd member, this coordinator included.
    members: dict[NodeName, Url]
    binary: Path | None = None
    quota_bytes: Annotated[int, Meta(ge=2**24, le=2**33)] = 2**31


class WebhookConfig(Settings, frozen=True):
    """It is no job setting, so that no operator token can direct a coordinator's requests."""

    url: str
    secret_file: Path

    def __post_init__(self) -> None:
        with suppress(ValueError):
            url = urlsplit(self.url)
            if url.scheme in ("http", "https") and url.hostname and url.port != 0:
                return
        raise ValueError("webhook.url must be an http or https URL with a host and a valid port")


class CoordinatorConfig(NodeConfig, frozen=True, kw_only=True):
    # Coordinator name to its `peer_listener.url`. A version is stored on a majority of these.
    coordinators: dict[NodeName, Url]
    # Unset when `etcd_endpoints` names an etcd cluster that is managed elsewhere.
    etcd_member: EtcdMemberConfig | None = None
    # No job may have a lower quorum. `reload_addresses` raises it in place.
    min_quorum: PositiveInt = 1
    # No job without `[secure_aggregation]` opens a round. `reload_addresses` sets it in place.
    require_secure_aggregation: bool = False
    plugin_timeout_seconds: Annotated[float, Meta(ge=1, le=86_400)] = PLUGIN_TIMEOUT_SECONDS
    webhook: WebhookConfig | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.require_secure_aggregation and not self.key_holders:
            raise ValueError("require_secure_aggregation needs key_holders")
        if self.name not in self.coordinators:
            raise ValueError(f"[coordinators] has no entry for name ({self.name!r})")
        if member := self.etcd_member:
            if member.members.keys() != self.coordinators.keys():
                raise ValueError(
                    "[etcd_member.members] and [coordinators] must list the same names"
                )
            if member.members[self.name] != member.peer_listener.url:
                raise ValueError(
                    f"etcd_member.members.{self.name} must equal etcd_member.peer_listener.url"
                )
            has_tls = self.peer_tls is not None
            member.client_listener.check_encryption(
                "etcd_member.client_listener", "peer_tls", has_tls
            )
            member.peer_listener.check_encryption("etcd_member.peer_listener", "peer_tls", has_tls)


def check_tls_files(tls_tables: Mapping[str, TlsConfig]) -> None:
    """Load the certificates, because the errors of the ssl module do not name the file."""
    for table_name, tls in tls_tables.items():
        try:
            tls.create_server_context()
        except OSError as error:
            paths = ", ".join(str(path) for path in astuple(tls))
            raise ConfigError(f"cannot load [{table_name}] ({paths}): {error}") from error


def create_data_directory(path: Path) -> None:
    try:
        path.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise ConfigError(f"cannot create data_directory: {error}") from error


def format_url(host: str, port: int, has_tls: bool) -> str:
    authority = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    return f"{'https' if has_tls else 'http'}://{authority}"


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
