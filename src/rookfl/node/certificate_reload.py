"""Loading of renewed certificates while a node runs (journal/host-limits.md)."""

import asyncio
import contextlib
import logging
import ssl
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from msgspec.structs import astuple, replace

from rookfl.auth.certificates import read_certificate_status
from rookfl.auth.key_history import HistoryTracker
from rookfl.node.config import PeerTlsConfig, TlsConfig
from rookfl.system.errors import ClusterError
from rookfl.system.serialization.config_files import ConfigError

Owner = TypeVar("Owner")

_POLL_SECONDS = 2.0

_logger = logging.getLogger(__name__)


def watch_tls_files(tls: TlsConfig, owner: Owner, load_files: Callable[[Owner], None]) -> None:
    """Call `load_files` after each change that leaves the files valid, while `owner` exists.

    `load_files` must hold no reference to `owner`.
    """
    loop, reference = asyncio.get_running_loop(), weakref.ref(owner)
    check_authorities = _create_authority_check(tls)

    def check_files(previous_versions: object) -> None:
        if (current_owner := reference()) is None:
            return
        versions = _read_file_versions(tls)
        loop.call_later(_POLL_SECONDS, check_files, versions)
        if versions != previous_versions:
            try:
                # A key and its certificate are replaced one after the other.
                tls.create_server_context()
                check_authorities()
                load_files(current_owner)
            except (ClusterError, ConfigError, OSError) as error:
                _logger.warning("keeping the loaded %s: %s", tls.certificate_file, error)

    loop.call_later(_POLL_SECONDS, check_files, _read_file_versions(tls))


def _create_authority_check(
    tls: TlsConfig, data_directory: Path | None = None
) -> Callable[[], None]:
    """Return a function that raises `ConfigError` if the files trust or are from a retired CA."""
    # A public listener may use the node's certificate, which lies beside the cluster's CAs.
    path = (
        tls.ca_file if isinstance(tls, PeerTlsConfig) else tls.certificate_file.with_name("ca.pem")
    )
    tracker = HistoryTracker(path, data_directory)
    with contextlib.suppress(ConfigError, OSError):
        tracker.update_history()

    def check_authorities() -> None:
        if (history := tracker.update_history()).retired_ids:
            status = read_certificate_status(tls.certificate_file, path)
            history.check_active_ids(path, *status.trusted_issuers)
            history.check_active_ids(tls.certificate_file, status.issuer)

    return check_authorities


def watch_server_context(tls: TlsConfig, context: ssl.SSLContext) -> None:
    def redirect_handshakes(initial: ssl.SSLContext) -> None:
        # A load in place would keep serving the old certificate if the key's type has changed.
        renewed = tls.create_server_context()
        initial.sni_callback = lambda connection, *_: setattr(connection, "context", renewed)

    watch_tls_files(tls, context, redirect_handshakes)


def watch_client_context(tls: PeerTlsConfig, context: ssl.SSLContext) -> None:
    def load_files(loaded: ssl.SSLContext) -> None:
        loaded.load_verify_locations(tls.ca_file)
        loaded.load_cert_chain(tls.certificate_file, tls.key_file)

    watch_tls_files(tls, context, load_files)


class PeerCertificate:
    """etcd reads its CAs only at its start, so the issuers in `status` change only by a restart."""

    def __init__(self, tls: PeerTlsConfig, data_directory: Path | None = None) -> None:
        self._check_authorities = _create_authority_check(tls, data_directory)
        self._check_authorities()
        self.status = read_certificate_status(tls.certificate_file, tls.ca_file)
        self._tls = tls
        watch_tls_files(tls, self, PeerCertificate._read_expiry)

    def _read_expiry(self) -> None:
        self._check_authorities()
        renewed = read_certificate_status(self._tls.certificate_file, self._tls.ca_file)
        self.status = replace(self.status, expires_at=renewed.expires_at)


def _read_file_versions(tls: TlsConfig) -> list[tuple[int, int, int]] | None:
    try:
        statuses = [path.stat() for path in astuple(tls)]
    except OSError:
        return None
    return [(status.st_ino, status.st_size, status.st_ctime_ns) for status in statuses]
