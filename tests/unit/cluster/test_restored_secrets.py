"""The secrets that the runbook copies to a new cluster before a restore."""

import re
import shutil

from rookfl.auth.key_rings import read_accepted_keys
from rookfl.auth.secret_files import Secret
from rookfl.cluster.rotation import SecretRotation
from testkit.known_bugs import ROOT_DIRECTORY
from tests.unit.cluster.generated_files import generate_files


def test_new_cluster_accepts_both_device_keys_of_an_unfinished_rotation(tmp_path):
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
    old, new = generate_files(tmp_path / "old"), generate_files(tmp_path / "new")
    earlier_key, rotation = old.device_key, SecretRotation(old, Secret.DEVICE_KEY)
    rotation.add_key()
    rotation.activate_key()

    [step] = re.findall("In a new one, copy .*", (ROOT_DIRECTORY / "docs/runbook.md").read_text())
    for pattern in re.findall("`(secrets/.*?)`", step):
        for path in old.directory.glob(pattern):
            shutil.copy(path, new.secrets_directory)
    generate_files(tmp_path / "new")

    path = new.directory / "a1/secrets" / Secret.DEVICE_KEY
    assert read_accepted_keys(path) == [earlier_key, old.device_key]
    key_files = (item.directory / "c1/secrets/release.key" for item in (old, new))
    assert len({path.read_text() for path in key_files}) == 1
