"""Earlier releases, extracted from the repository's history."""

import subprocess
import tempfile
from pathlib import Path

import pytest

from rookfl.system.file_lock import lock_file

ROOT_DIRECTORY = Path(__file__).parents[1]
# By stored format, the last release that writes it.
RELEASE_COMMITS = {2: "3d137c9", 3: "89660e7", 4: "1cf5af5"}


def create_release_prefix(commit=RELEASE_COMMITS[2]):
    """Return a command prefix under which `import rookfl` finds the source of `commit`."""
    directory = ROOT_DIRECTORY / "build" / "releases" / commit
    directory.parent.mkdir(parents=True, exist_ok=True)
    with lock_file(directory.parent / "lock"):
        if not directory.exists():
            command = ["git", "-C", ROOT_DIRECTORY, "archive", commit, "src"]
            archive = subprocess.run(command, capture_output=True)
            if archive.returncode:
                pytest.skip(f"the checkout does not have commit {commit}")
            staging_directory = Path(tempfile.mkdtemp(dir=directory.parent))
            subprocess.run(["tar", "-xC", staging_directory], input=archive.stdout, check=True)
            staging_directory.rename(directory)
    return ["env", f"PYTHONPATH={directory / 'src'}"]
