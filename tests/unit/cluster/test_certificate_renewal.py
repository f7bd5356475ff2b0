"""`rookfl certificate renew` on the files of a local cluster."""

from msgspec.structs import replace

from rookfl.auth.certificates import read_certificate_status
from rookfl.cluster.local import LocalCluster
from rookfl.cluster.rotation import AuthorityRotation
from rookfl.protocol.administration import NodeCredentials


def test_key_holders_without_tls_do_not_prevent_a_renewal(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", use_key_holders=True)
    certificates = {path: path.read_text() for path in cluster.directory.rglob("node.pem")}
    AuthorityRotation(cluster).renew_certificates()
    assert len(certificates) == len(cluster.node_names)
    assert all(path.read_text() != text for path, text in certificates.items())


def test_only_a_key_holder_with_an_old_ca_of_the_cluster_prevents_its_retirement(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", use_tls=True, use_key_holders=True)
    path = cluster.read_holder_config("key-holder-0").tls.certificate_file
    old_status = read_certificate_status(path, cluster.ca_file)
    statuses = old_status, replace(old_status, issuer="CN=Public CA"), None
    rotation = AuthorityRotation(cluster)
    for run_step in rotation.add_authority, rotation.retire_authorities:
        run_step()
        results = [rotation.is_holder_retirement_safe(NodeCredentials({}, s)) for s in statuses]
        assert results == [False, True, True]


def test_byte_order_mark_of_the_ca_file_reaches_no_node(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", use_tls=True)
    expected, name = cluster.ca_file.read_text(), cluster.node_names[0]
    cluster.ca_file.write_text(expected, encoding="utf-8-sig", newline="\r\n")
    cluster.copy_secrets_to_nodes()
    assert cluster.read_node_config(name).peer_tls.ca_file.read_bytes() == expected.encode()
    assert not cluster.is_node_ready(name)
