"""No command on a cluster directory destroys a `release.key`."""

import pytest

from rookfl.auth.secret_files import Secret
from rookfl.auth.signing_keys import FIRST_KEY_HEADER, create_signing_key
from rookfl.cluster.rotation import AuthorityRotation, SecretRotation
from rookfl.system.serialization.config_files import ConfigError
from tests.unit.cluster.generated_files import generate_files, read_files

COMMANDS = {
    "generate": lambda cluster: generate_files(cluster.directory.parent),
    "secret": lambda cluster: SecretRotation(cluster, Secret.PEER_TOKEN).add_key(),
    "certificate": lambda cluster: AuthorityRotation(cluster).add_authority(),
}


def read_keys(cluster):
    return [path.read_text().strip() for path in cluster.directory.rglob("release.key")]


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("names", [["c2"], ["c1", "c2", "c3"]])
@pytest.mark.parametrize("deleted_name", [None, "release.key.copied"])
def test_replaced_copy_is_refused_and_nothing_changes(tmp_path, command, names, deleted_name):
    cluster, new_key = generate_files(tmp_path), create_signing_key()
    for name in names:
        (cluster.directory / name / "secrets/release.key").write_text(new_key)
    if deleted_name:
        (cluster.secrets_directory / deleted_name).unlink()
    files = read_files(cluster.directory)
    with pytest.raises(ConfigError, match=rf"{names[0]}/secrets/release\.key differs from"):
        COMMANDS[command](cluster)
    assert read_files(cluster.directory) == files


@pytest.mark.parametrize("command", COMMANDS)
def test_replaced_original_reaches_every_copy(tmp_path, command):
    cluster, new_key = generate_files(tmp_path), create_signing_key().strip()
    (cluster.secrets_directory / "release.key").write_text(new_key)
    COMMANDS[command](cluster)
    assert read_keys(cluster) == [new_key] * 4


def test_only_a_key_for_an_existing_directory_has_the_header(tmp_path):
    cluster = generate_files(tmp_path)
    assert not any(key.startswith(FIRST_KEY_HEADER) for key in read_keys(cluster))
    for path in list(cluster.directory.rglob("release.key*")):
        path.unlink()
    [key] = set(read_keys(generate_files(tmp_path)))
    assert key.startswith(FIRST_KEY_HEADER)
