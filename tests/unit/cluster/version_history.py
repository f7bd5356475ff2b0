"""A job's history of versions, as a backup has it."""

import numpy as np

from rookfl.core.records.manifest import decode_manifest
from rookfl.core.rounds import transitions
from rookfl.core.versions.publication import create_initial_version
from rookfl.core.versions.rollback import derive_rollback
from rookfl.protocol.administration import JobBackup
from rookfl.storage.state.records import encode_record


def create_history(config, version_count):
    """Return a backup, and its blobs by version and digest."""
    publication = create_initial_version("job", config, {"a": np.ones(2, np.float32)})
    job = transitions.create_job("job", "0" * 32, config, publication.record, 0.0)
    publications = [publication]
    for _ in range(version_count - 1):
        record, blobs = publication.record, publication.blobs
        manifest = decode_manifest(blobs[record.manifest_digest])
        publication = derive_rollback(record, manifest, config, 0, blobs[record.model_digest])
        job = transitions.add_version(job, publication.record)
        publications.append(publication)
    backup = JobBackup(encode_record(job), [item.record for item in publications])
    return backup, [item.blobs for item in publications]
