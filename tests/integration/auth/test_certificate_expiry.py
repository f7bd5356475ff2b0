import asyncio
import datetime
import re
import ssl

from cryptography import x509

from rookfl.auth import certificates
from rookfl.auth.secret_files import Secret, load_key_ring
from rookfl.client import HttpTransport
from rookfl.cluster.directory import read_authority
from rookfl.cluster.local import LOG_FILE
from testkit.jobs import Job, create_config, send_request
from testkit.waiting import WAIT_TIMEOUT_SECONDS, wait_until


async def read_expiries(cluster, name):
    """Return the expiry of the served certificate, and the metric of each table."""
    config = cluster.read_node_config(name)
    token = load_key_ring(config.secrets_directory, Secret.MONITORING_TOKEN).get_active_key()
    async with HttpTransport(cluster.ca_file) as transport:
        reply = await send_request(transport, "GET", f"{config.listener.url}/metrics", token)
    served = ssl.get_server_certificate((config.listener.host, config.listener.port))
    values = re.findall(r"^rookfl_certificate_expiry\S+ (.*)", reply.body.decode(), re.M)
    return [parse_expiry(served), *map(float, values)]


async def list_reported_expiries(job):
    credentials = await job.operator.get_credentials()
    return [credentials[name].certificate.expires_at.timestamp() for name in job.cluster.node_names]


def parse_expiry(certificate):
    return x509.load_pem_x509_certificate(certificate.encode()).not_valid_after_utc.timestamp()


async def test_renewed_certificate_is_served_once_its_key_is_there(create_cluster, monkeypatch):
    lifetime = datetime.timedelta(days=1)
    monkeypatch.setattr(certificates, "_NODE_LIFETIME", lifetime)
    cluster = create_cluster(coordinator_count=1, aggregator_count=2, use_tls=True)
    monkeypatch.setattr(certificates, "_NODE_LIFETIME", 2 * lifetime)

    async def renew_certificate(name):
        config, log_path = cluster.read_node_config(name), cluster.directory / name / LOG_FILE
        old_expiry = parse_expiry(config.tls.certificate_file.read_text())
        authority = read_authority(cluster.directory)
        certificate, key = authority.issue_certificate(name, [config.listener.host])
        config.tls.certificate_file.write_text(certificate)
        await wait_until(lambda: "keeping the loaded" in log_path.read_text())
        assert await read_expiries(cluster, name) == 3 * [old_expiry]
        config.tls.key_file.write_text(key)
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while await read_expiries(cluster, name) != 3 * [parse_expiry(certificate)]:  # noqa: ASYNC110
                await asyncio.sleep(0.2)
        return parse_expiry(certificate)

    expiries = await asyncio.gather(*map(renew_certificate, cluster.node_names))
    config = cluster.read_node_config(cluster.coordinator_names[0])
    listener, context = config.etcd_member.client_listener, config.peer_tls.create_client_context()
    _, writer = await asyncio.open_connection(listener.host, listener.port, ssl=context)
    assert ssl.cert_time_to_seconds(writer.get_extra_info("peercert")["notAfter"]) == expiries[0]
    writer.close()
    async with HttpTransport(cluster.ca_file) as transport:
        job = Job(cluster, transport)
        await job.create(create_config(1, 1))
        await job.open_round()
        await job.report_updates(({"a": [1, 1], "b": [1]}, 1))
        status, _ = await job.wait_for_round_end()
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while await list_reported_expiries(job) != expiries:  # noqa: ASYNC110
                await asyncio.sleep(0.2)
    assert status.latest.version == 1
