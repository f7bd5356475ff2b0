import datetime
import re
import ssl

from cryptography import x509

from rookfl.auth import certificates
from rookfl.auth.secret_files import Secret, load_key_ring
from rookfl.client import HttpTransport
from testkit.jobs import send_request


async def test_expiry_is_that_of_the_served_certificate(create_cluster, monkeypatch):
    cluster = create_cluster(coordinator_count=1, aggregator_count=1, use_tls=True)
    monkeypatch.setattr(certificates, "_NODE_LIFETIME", datetime.timedelta(days=9000))
    for name in cluster.node_names:
        config = cluster.read_node_config(name)
        renewed, _ = certificates.CertificateAuthority.create().issue_certificate(name, ["::1"])
        config.tls.certificate_file.write_text(renewed)
        token = load_key_ring(config.secrets_directory, Secret.MONITORING_TOKEN).get_active_key()
        async with HttpTransport(cluster.ca_file) as transport:
            reply = await send_request(transport, "GET", f"{config.listener.url}/metrics", token)
        served = ssl.get_server_certificate((config.listener.host, config.listener.port))
        expected = x509.load_pem_x509_certificate(served.encode()).not_valid_after_utc.timestamp()
        values = re.findall(r"^rookfl_certificate_expiry\S+ (.*)", reply.body.decode(), re.M)
        assert list(map(float, values)) == [expected, expected]
