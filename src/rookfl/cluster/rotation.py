"""The steps of a secret's or a CA's rotation, on a cluster directory (journal/signing-keys.md).

Each step changes one file per node, so the order in which files are copied does not matter. A step
is safe only once every node has loaded the previous one, which its `is_..._safe` function tests.
"""

import json
import secrets

from rookfl.auth.certificates import CertificateAuthority, read_authorities, read_hosts
from rookfl.auth.key_history import KeyHistory, extend_history, read_history
from rookfl.auth.key_rings import compute_key_id, get_accepted_path, read_accepted_keys
from rookfl.auth.secret_files import Secret
from rookfl.cluster.directory import (
    AUTHORITY_KEY_FILE,
    CERTIFICATE_FILE,
    SECRETS_DIRECTORY,
    ClusterDirectory,
    read_authority,
    write_certificate,
)
from rookfl.protocol.administration import NodeCredentials
from rookfl.system.durable_files import replace_file
from rookfl.system.errors import ClusterError
from rookfl.system.private_files import write_private_file


class SecretRotation:
    """During a rotation, the accepted keys are the old one and then the new one."""

    def __init__(self, cluster: ClusterDirectory, secret: Secret) -> None:
        cluster.check_secrets()
        cluster.check_certificates()
        self._cluster = cluster
        self._secret = secret
        self._path = cluster.secrets_directory / secret
        self._active_key = cluster.read_active_key(secret)
        self._accepted_keys = read_accepted_keys(self._path)

    @property
    def new_key_id(self) -> str:
        return compute_key_id(self._get_new_key().encode())

    def add_key(self) -> None:
        if self._accepted_keys and self._active_key == self._get_new_key():
            raise ClusterError(f"retire the old key of {self._secret} before adding another")
        # A pending key has been on the nodes, so it may have leaked with the active one.
        self._write_accepted_keys([self._active_key, secrets.token_hex(32)])

    def check_addition(self) -> None:
        if not self._accepted_keys:
            raise ClusterError(f"add a new key of {self._secret} before activating it")

    def is_activation_safe(self, node: NodeCredentials) -> bool:
        return self._secret not in node.key_ids or self.new_key_id in node.key_ids[self._secret]

    def activate_key(self) -> None:
        write_private_file(self._path, self._get_new_key())
        extend_history(self._path, KeyHistory(replaced_ids=self._get_old_key_ids()))
        self._cluster.copy_secrets_to_nodes()

    def check_activation(self) -> None:
        if self._active_key != self._get_new_key():
            raise ClusterError(f"activate the new key of {self._secret} before retiring the old")

    def is_retirement_safe(self, node: NodeCredentials) -> bool:
        return self._secret not in node.key_ids or self.new_key_id == node.key_ids[self._secret][0]

    def retire_key(self) -> None:
        self.check_activation()
        extend_history(self._path, KeyHistory(retired_ids=self._get_old_key_ids()))
        self._write_accepted_keys([])

    def _get_old_key_ids(self) -> frozenset[str]:
        old_keys = set(self._accepted_keys) - {self._get_new_key()}
        return frozenset(compute_key_id(key.encode()) for key in old_keys)

    def _get_new_key(self) -> str:
        return self._accepted_keys[-1] if self._accepted_keys else self._active_key

    def _write_accepted_keys(self, keys: list[str]) -> None:
        write_private_file(get_accepted_path(self._path), json.dumps(keys))
        self._accepted_keys = keys
        self._cluster.copy_secrets_to_nodes()


class AuthorityRotation:
    """The CA whose key the directory holds issues certificates. `ca.pem` lists the trusted CAs."""

    def __init__(self, cluster: ClusterDirectory) -> None:
        if cluster.ca_file is None:
            raise ClusterError(f"{cluster.directory} does not use TLS")
        cluster.check_secrets()
        self._cluster = cluster
        self._ca_file = cluster.ca_file

    def add_authority(self) -> None:
        if not self._ca_file.read_text().strip():
            raise ClusterError(f"{self._ca_file} is empty; replace it by a node's copy")
        authority = CertificateAuthority.create()
        self._write_authorities([self._ca_file.read_text(), authority.issue_own_certificate()])
        # Written last, so that no certificate comes from a CA that `ca.pem` lacks.
        write_private_file(self._cluster.directory / AUTHORITY_KEY_FILE, authority.encode_key())

    def is_renewal_safe(self, node: NodeCredentials) -> bool:
        name = read_authority(self._cluster.directory).name
        return node.certificate is not None and name in node.certificate.trusted_issuers

    def renew_certificates(self) -> None:
        authority = read_authority(self._cluster.directory)
        for name in self._cluster.process_names:
            directory = self._cluster.directory / name
            # With TLS only between peers, a key holder has no certificate.
            if (
                name in self._cluster.key_holder_names
                and not self._cluster.read_holder_config(name).tls
            ):
                continue
            hosts = read_hosts(directory / SECRETS_DIRECTORY / CERTIFICATE_FILE)
            write_certificate(directory, authority, hosts, name in self._cluster.node_names)

    def is_retirement_safe(self, node: NodeCredentials) -> bool:
        name = read_authority(self._cluster.directory).name
        return node.certificate is not None and name == node.certificate.issuer

    def is_holder_retirement_safe(self, holder: NodeCredentials) -> bool:
        """A key holder's certificate may also come from a CA that the system trusts."""
        names = read_authorities(self._ca_file).keys() | read_history(self._ca_file).retired_ids
        old_names = names - {read_authority(self._cluster.directory).name}
        return holder.certificate is None or holder.certificate.issuer not in old_names

    def retire_authorities(self) -> None:
        name = read_authority(self._cluster.directory).name
        certificates = read_authorities(self._ca_file)
        if name not in certificates:
            raise ClusterError(f"{self._ca_file} lacks the CA of {AUTHORITY_KEY_FILE} ({name})")
        self._write_authorities([certificates[name]], frozenset(certificates) - {name})

    def _write_authorities(
        self, certificates: list[str], retired_names: frozenset[str] = frozenset()
    ) -> None:
        temporary_path = self._ca_file.with_name(f".{self._ca_file.name}.tmp")
        replace_file(self._ca_file, "".join(certificates).encode(), temporary_path, mode=0o644)
        extend_history(self._ca_file, KeyHistory(retired_ids=retired_names))
        self._cluster.copy_secrets_to_nodes()
