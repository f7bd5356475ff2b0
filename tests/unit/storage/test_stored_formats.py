"""`format_1/` holds a job as format version 1 stores it. Never regenerate it."""

import itertools
import shutil

import msgspec
import numpy as np
import pytest

from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import decode_manifest, decode_manifest_updates
from rookfl.core.versions.publication import Publication
from rookfl.core.versions.verification import verify_version
from rookfl.storage.blobs import BlobStore
from rookfl.storage.state import records
from rookfl.tensors import count_parameters, decode_tensors, get_schema
from tests.unit.core.builders import publish_updates
from tests.unit.storage.format_1_job import FIXTURE_DIRECTORY, JOB_RECORD


def decode_job(content):
    return records.decode_job(content)


@pytest.fixture
def blobs(tmp_path):
    store = BlobStore(shutil.copytree(FIXTURE_DIRECTORY / "blobs", tmp_path / "blobs"))
    return {
        digest: store.read_blob(BlobId("job", record.version, digest))
        for record in decode_job(JOB_RECORD).recent_versions
        for digest in record.digests
    }


def test_stored_versions_are_rederived_bit_for_bit(blobs):
    pairs = itertools.pairwise(decode_job(JOB_RECORD).recent_versions)
    results = [verify_version(record, parent, blobs) for parent, record in pairs]
    assert [(result.version, result.is_rederived) for result in results] == [(1, True), (2, True)]


def test_later_formats_are_refused(blobs):
    job = msgspec.msgpack.decode(JOB_RECORD)
    with pytest.raises(ValueError, match="format_version 8"):
        decode_job(msgspec.msgpack.encode(job | {"format_version": 8}))
    manifest = msgspec.json.decode(blobs[decode_job(JOB_RECORD).latest.manifest_digest])
    for decode in (decode_manifest, decode_manifest_updates):
        with pytest.raises(ValueError, match="format_version 8"):
            decode(msgspec.json.encode(manifest | {"format_version": 8}))


def test_format_1_job_continues_with_its_optimizer_state(blobs):
    job = decode_job(JOB_RECORD)
    assert (job.requested_state, job.first_sum_version) == ("running", 0)
    assert decode_job(records.encode_record(job)) == job
    model = decode_tensors(blobs[job.latest.model_digest])
    delta = np.ones(count_parameters(get_schema(model)))
    published = publish_updates(Publication(job.latest, blobs), [(delta, 1)] * job.config.quorum)
    manifest = decode_manifest(published.blobs[published.record.manifest_digest])
    assert (manifest.format_version, manifest.optimizer_step_count) == (2, 3)
    assert verify_version(published.record, job.latest, blobs | published.blobs).is_rederived
