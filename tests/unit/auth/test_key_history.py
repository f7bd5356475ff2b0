"""Files from before a rotation bring back no key and no CA."""

import shutil

import pytest

from rookfl.auth import key_rings
from rookfl.auth.certificates import read_certificate_status
from rookfl.auth.key_rings import FileKeyRing
from rookfl.auth.secret_files import Secret, load_key_ring
from rookfl.cluster.key_holder_files import create_holder_tokens
from rookfl.cluster.local import LocalCluster
from rookfl.cluster.rotation import AuthorityRotation, SecretRotation
from rookfl.node import certificate_reload
from rookfl.node.runtime import create_runtime
from rookfl.system.errors import ClusterError
from rookfl.system.serialization.config_files import ConfigError
from testkit.waiting import wait_until
from tests.unit.cluster.generated_files import generate_files, read_files

STEPS = 2 * ["add_key", "activate_key", "retire_key"]
MESSAGE = "from before a rotation"


@pytest.fixture(autouse=True)
def reload_at_once(monkeypatch):
    monkeypatch.setattr(key_rings, "_RELOAD_SECONDS", 0)
    monkeypatch.setattr(certificate_reload, "_POLL_SECONDS", 0.01)


def replace_directory(directory, source):
    shutil.rmtree(directory)
    shutil.copytree(source, directory)


@pytest.mark.parametrize("step_count", range(1, len(STEPS) + 1))
def test_no_earlier_files_change_the_active_key_or_revive_one(tmp_path, step_count):
    cluster = generate_files(tmp_path)
    directory = cluster.directory / "a1/secrets"
    ring = load_key_ring(directory, Secret.DEVICE_KEY)
    for index, step in enumerate(STEPS[:step_count]):
        shutil.copytree(directory, tmp_path / str(index))
        getattr(SecretRotation(cluster, Secret.DEVICE_KEY), step)()
    expected_keys = ring.get_keys()

    for index in range(step_count):
        replace_directory(directory, tmp_path / str(index))
        assert ring.get_keys()[0] == expected_keys[0]
        assert set(ring.get_keys()) <= set(expected_keys)


def test_commands_on_old_secrets_change_no_file(tmp_path):
    cluster = generate_files(tmp_path)
    shutil.copytree(cluster.secrets_directory, tmp_path / "old")
    for step in STEPS[:2]:
        getattr(SecretRotation(cluster, Secret.DEVICE_KEY), step)()
    replace_directory(cluster.secrets_directory, tmp_path / "old")
    expected_files = read_files(cluster.directory)

    with pytest.raises(ConfigError, match=rf"device\.key is {MESSAGE}"):
        SecretRotation(cluster, Secret.PEER_TOKEN).add_key()
    with pytest.raises(ConfigError, match=MESSAGE):
        generate_files(tmp_path, {"aggregators": {"a3": {"host": "192.0.2.13"}}})
    assert read_files(cluster.directory) == expected_files


async def test_retired_authority_is_neither_reloaded_nor_started_with(tmp_path, caplog):
    cluster = LocalCluster.create(tmp_path / "cluster")
    config, rotation = cluster.read_node_config("aggregator-0"), AuthorityRotation(cluster)
    shutil.copytree(config.secrets_directory, tmp_path / "old")
    rotation.add_authority()
    rotation.renew_certificates()
    rotation.retire_authorities()

    async with create_runtime(config, "aggregator", "domain"):
        replace_directory(config.secrets_directory, tmp_path / "old")
        await wait_until(lambda: MESSAGE in caplog.text, timeout_seconds=10)
    with pytest.raises(ConfigError, match=rf"ca\.pem is {MESSAGE}"):
        async with create_runtime(config, "aggregator", "domain"):
            pass


def test_replaced_access_token_of_a_key_holder_stays_refused(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", use_key_holders=True)
    name = cluster.key_holder_names[0]
    path = cluster.directory / name / "secrets/access.token"
    ring, old_token = FileKeyRing(path), path.read_text().strip()
    (cluster.secrets_directory / f"{name}.access.token").unlink()
    create_holder_tokens(cluster.directory, name)
    cluster.copy_secrets_to_nodes()
    assert not ring.accepts_token(old_token)

    path.write_text(old_token)
    assert not ring.accepts_token(old_token)


async def test_current_ca_file_does_not_admit_the_certificates_of_a_retired_ca(tmp_path, caplog):
    cluster = generate_files(tmp_path)
    shutil.copytree(cluster.directory, tmp_path / "old", ignore=shutil.ignore_patterns("ca.pem"))
    rotation, tls = AuthorityRotation(cluster), cluster.read_node_config("a1").tls
    rotation.add_authority()
    rotation.renew_certificates()
    rotation.retire_authorities()
    context = tls.create_server_context()
    certificate_reload.watch_server_context(tls, context)
    shutil.copytree(tmp_path / "old", cluster.directory, dirs_exist_ok=True)

    with pytest.raises(ClusterError, match=rf"node\.pem is {MESSAGE}"):
        generate_files(tmp_path)
    with pytest.raises(ClusterError, match=rf"ca\.key is {MESSAGE}"):
        rotation.renew_certificates()
    await wait_until(lambda: f"node.pem is {MESSAGE}" in caplog.text, timeout_seconds=10)
    assert context.sni_callback is None

    AuthorityRotation(cluster).add_authority()
    rotation.renew_certificates()
    generate_files(tmp_path)


def test_node_that_is_added_again_after_a_rotation_gets_a_new_certificate(tmp_path):
    addition = {"aggregators": {"a3": {"host": "192.0.2.13"}}}
    generate_files(tmp_path, addition)
    rotation = AuthorityRotation(generate_files(tmp_path))
    rotation.add_authority()
    rotation.renew_certificates()
    rotation.retire_authorities()

    cluster = generate_files(tmp_path, addition)

    status = read_certificate_status(cluster.directory / "a3/secrets/node.pem", cluster.ca_file)
    assert status.trusted_issuers == [status.issuer]
    generate_files(tmp_path, addition)
