"""A derivation reads its parent's large blobs after the close, and not a whole round before."""

import pytest

from rookfl.coordinator.leader import derivation
from rookfl.coordinator.leader.derivation import VersionDeriver
from tests.state_machine.reduction_faults import keep_reply, publish_versions


@pytest.mark.parametrize("max_early_read_count", [0, 4])
def test_preload_keeps_no_model_that_the_disk_has(monkeypatch, max_early_read_count):
    monkeypatch.setattr(derivation, "_MIN_PARALLEL_MODEL_SIZE", 0)
    monkeypatch.setattr(derivation, "_MAX_EARLY_READ_COUNT", max_early_read_count)
    load_inputs, kept_digests = VersionDeriver._load_inputs, []

    async def record_inputs(deriver, job, round_id):
        stored = await deriver._replicator.list_local_blobs(job, job.latest.version)
        inputs = await load_inputs(deriver, job, round_id)
        if job.latest.model_digest in stored:
            kept_digests.append(inputs.blobs.keys() & stored - {job.latest.manifest_digest})
        return inputs

    monkeypatch.setattr(VersionDeriver, "_load_inputs", record_inputs)
    publish_versions(monkeypatch, keep_reply)
    assert kept_digests
    assert not any(kept_digests)
