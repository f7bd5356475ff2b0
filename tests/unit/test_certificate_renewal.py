"""`rookfl certificate renew` on the files of a local cluster."""

from rookfl.cluster.local import LocalCluster
from rookfl.cluster.rotation import AuthorityRotation


def test_key_holders_without_tls_do_not_prevent_a_renewal(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", use_key_holders=True)
    certificates = {path: path.read_text() for path in cluster.directory.rglob("node.pem")}
    AuthorityRotation(cluster).renew_certificates()
    assert len(certificates) == len(cluster.node_names)
    assert all(path.read_text() != text for path, text in certificates.items())


def test_byte_order_mark_of_the_ca_file_reaches_no_node(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", use_tls=True)
    expected, name = cluster.ca_file.read_text(), cluster.node_names[0]
    cluster.ca_file.write_text(expected, encoding="utf-8-sig", newline="\r\n")
    cluster.copy_secrets_to_nodes()
    assert cluster.read_node_config(name).peer_tls.ca_file.read_bytes() == expected.encode()
    assert not cluster.is_node_ready(name)
