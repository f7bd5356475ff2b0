"""The CAs that a node trusts for key holders, and the certificate that a holder serves."""

import asyncio
import ssl
from urllib.parse import urlsplit

from cryptography import x509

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
    replies = await asyncio.gather(
        *(_fetch_credentials(address, context, timeout_seconds) for address in addresses)
    )
    return {address.name: reply for address, reply in zip(addresses, replies, strict=True)}


async def _fetch_credentials(
    address: KeyHolderAddress, context: ssl.SSLContext, timeout_seconds: float
) -> NodeCredentials | None:
    url = urlsplit(address.url)
    if url.scheme != "https":
        return NodeCredentials({}, None)
    try:
        # A pooled connection would show the certificate from before a renewal.
        async with asyncio.timeout(timeout_seconds):
            _, writer = await asyncio.open_connection(url.hostname, url.port or 443, ssl=context)
    except OSError:
        return None
    content = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
    writer.close()
    certificate = x509.load_der_x509_certificate(content)
    issuer = certificate.issuer.rfc4514_string()
    return NodeCredentials({}, CertificateStatus(issuer, [], certificate.not_valid_after_utc))
