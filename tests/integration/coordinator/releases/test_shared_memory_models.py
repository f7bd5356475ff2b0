"""A private job omits the views of shared memory, and other jobs of the same file keep them."""

import pytest

from rookfl.client import RefusalError, VersionReference
from rookfl.core.tensor_ties import encode_aliases
from rookfl.tensors import decode_tensors, encode_tensors
from testkit.jobs import encode_values
from tests.integration.coordinator.leader.job_setup import PRIVATE
from tests.integration.coordinator.releases.test_release_gate import score_and_release


def encode_model(values, metadata):
    return encode_tensors(decode_tensors(encode_values(values)), metadata)


async def test_private_and_plain_jobs_of_one_file_use_each_others_versions(create_job):
    content = encode_model({"owner": [1, 2], "view": [2]}, encode_aliases({"view": "owner"}))
    plain = await create_job(2, 2, content, min_metric_group_size=2)
    private = await create_job(3, 3, content, **PRIVATE)
    operator, source = plain.operator, {"source_job_id": private.job_id}
    await operator.pause_job(plain.job_id)
    evaluation = await operator.start_evaluation(
        private.job_id, 0, VersionReference(0, plain.job_id)
    )
    assert evaluation.baseline.job_id == plain.job_id

    # An app that loads by name needs the view.
    with pytest.raises(RefusalError, match=r"invalid_model.* the view 'view'.* through a gate"):
        await operator.release_version(plain.job_id, 0, skip_gate=True, **source)
    status = await score_and_release(plain, len, 0, **source)
    assert status.releases[-1].model.job_id == private.job_id


@pytest.mark.parametrize("owners", ['{"view": "absent"}', '{"owner": "view"}', "[invalid"])
async def test_tensor_without_an_owner_in_both_models_is_no_view(create_job, owners):
    metadata = dict.fromkeys(encode_aliases({"view": "owner"}), owners)
    source = await create_job(1, 1, encode_model({"owner": [1], "view": [2]}, metadata))
    job = await create_job(1, 1, {"owner": [1]})
    with pytest.raises(RefusalError, match=r"invalid_model.* has the tensor 'view'"):
        await job.operator.start_evaluation(job.job_id, VersionReference(0, source.job_id))
