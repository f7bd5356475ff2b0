"""The CAs that a node trusts for key holders, and the certificate that a holder serves."""

import asyncio
import contextlib
import ssl
from urllib.parse import urlsplit

from cryptography import x509

from rookfl.auth.certificates import read_authorities
from rookfl.node.config import KeyHolderAddress, NodeConfig
from rookfl.protocol.administration import CertificateStatus, NodeCredentials


def create_holder_context(config: NodeConfig) -> ssl.SSLContext:
    """A key holder's certificate comes from the cluster's CA or from one that the system trusts."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if config.peer_tls:
        context.load_verify_locations(config.peer_tls.ca_file)
    context.set_default_verify_paths()
    return context


async def fetch_holder_credentials(config: NodeConfig) -> dict[str, NodeCredentials | None]:
    """Return them by holder name, with None if the TLS handshake fails."""
    context, addresses = (
        await asyncio.to_thread(create_holder_context, config),
        [*config.key_holders],
    )
    timeout_seconds = config.node_timeout_seconds
    authorities: dict[str, str] = {}
    if config.peer_tls and addresses:
        authorities = await asyncio.to_thread(read_authorities, config.peer_tls.ca_file)

    async def fetch_with_root_issuer(address: KeyHolderAddress) -> NodeCredentials | None:
        """Replace an intermediate CA as the issuer by the cluster's CA that verifies the chain."""
        credentials = None
        with contextlib.suppress(ssl.SSLCertVerificationError):
            credentials = await _fetch_credentials(address, context, timeout_seconds)
        status = credentials.certificate if credentials else None
        if status is None or status.issuer in authorities:
            return credentials
        # Python 3.11 has no public access to the verified chain, so each CA needs a handshake.
        for name, certificate in authorities.items():
            root_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            root_context.load_verify_locations(cadata=certificate)
            with contextlib.suppress(ssl.SSLCertVerificationError):
                if await _fetch_credentials(address, root_context, timeout_seconds) is None:
                    return None
                return NodeCredentials({}, CertificateStatus(name, [], status.expires_at))
        return credentials

    replies = await asyncio.gather(*map(fetch_with_root_issuer, addresses))
    return {address.name: reply for address, reply in zip(addresses, replies, strict=True)}


async def _fetch_credentials(
    address: KeyHolderAddress, context: ssl.SSLContext, timeout_seconds: float
) -> NodeCredentials | None:
    """Raise `ssl.SSLCertVerificationError`, and return None after any other failure."""
    url = urlsplit(address.url)
    if url.scheme != "https":
        return NodeCredentials({}, None)
    try:
        # A pooled connection would show the certificate from before a renewal.
        async with asyncio.timeout(timeout_seconds):
            _, writer = await asyncio.open_connection(url.hostname, url.port or 443, ssl=context)
    except ssl.SSLCertVerificationError:
        raise
    except OSError:
        return None
    content = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
    writer.close()
    certificate = x509.load_der_x509_certificate(content)
    issuer = certificate.issuer.rfc4514_string()
    return NodeCredentials({}, CertificateStatus(issuer, [], certificate.not_valid_after_utc))
