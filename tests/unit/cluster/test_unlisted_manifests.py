"""The search for manifests among the blobs of a backup that no version record names."""

import pytest

from rookfl.cluster.archive import read_unlisted_manifests
from rookfl.cluster.backup.directories import open_directory
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.releases import ARTIFACT_VERSION
from rookfl.tensors import compute_digest


@pytest.mark.parametrize(
    "config", [b'"decoder.cfg"', b"[1]", b'{"optimizer": 1}', b"[" * 10**5 + b"]" * 10**5], ids=len
)
@pytest.mark.parametrize("format_version", [1, 6])
def test_artifact_that_resembles_a_manifest_is_skipped(tmp_path, format_version, config):
    content = b'{"format_version": %d, "config": %s}' % (format_version, config)
    blob_id = BlobId("job", ARTIFACT_VERSION, compute_digest(content))
    directory = open_directory(tmp_path)
    directory.write_blob(blob_id, content)
    assert list(read_unlisted_manifests(directory, [blob_id], [])) == []
