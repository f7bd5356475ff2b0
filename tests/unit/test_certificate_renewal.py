"""`rookfl certificate renew` on the files of a local cluster."""

from rookfl.cluster.local import LocalCluster
from rookfl.cluster.rotation import AuthorityRotation


def test_key_holders_without_tls_do_not_prevent_a_renewal(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", use_key_holders=True)
    certificates = {path: path.read_text() for path in cluster.directory.rglob("node.pem")}
    AuthorityRotation(cluster).renew_certificates()
    assert len(certificates) == len(cluster.node_names)
    assert all(path.read_text() != text for path, text in certificates.items())
