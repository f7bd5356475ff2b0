"""A gate compares its cohort with the devices that check in, on a real cluster."""

import asyncio
import signal

import pytest
from msgspec import UNSET, json, structs

from rookfl.cli.job.evaluations import print_evaluation
from rookfl.client import Gate, RefusalError, TrainingResult
from rookfl.core.config import TargetingConfig
from rookfl.protocol.device import MASKED_ENCODING, MASKED_EXACT_ENCODING, CheckIn
from rookfl.protocol.disclosure import redact_evaluation
from testkit.jobs import Device, Job, send_request
from testkit.secure_jobs import create_secure_config
from tests.integration.coordinator.leader.job_setup import refresh_aggregators


@pytest.fixture(scope="module")
def cluster(run_cluster):
    policy = {"min_slice_update_count": 2}
    with run_cluster(use_key_holders=True, holder_policy=policy) as shared_cluster:
        yield shared_cluster


@pytest.mark.parametrize("cause", ["secure_job", "not_targeted", "cannot_evaluate"])
async def test_gate_refuses_a_cohort_that_omits_half_of_the_fleet(create_job, capsys, cause):
    targeting = TargetingConfig(excluded_app_versions=("2",)) if cause == "not_targeted" else None
    entry = await create_job(2, 2, {"b": [0]}, min_metric_group_size=2, targeting=targeting)
    source = await create_job(1, 1, {"b": [1]})
    operator, job_id = entry.operator, entry.job_id
    await operator.pause_job(job_id)
    routed = entry
    if cause == "secure_job":
        routed = Job(entry.cluster, entry.transport)
        targeting = TargetingConfig(entry_job=job_id, app_versions=("2",))
        await routed.create(create_secure_config(2, 2, targeting=targeting), {"b": [0]})
        await operator.pause_job(routed.job_id)
    await refresh_aggregators(entry)
    request = CheckIn(
        encodings=(MASKED_ENCODING, MASKED_EXACT_ENCODING),
        can_evaluate=cause != "cannot_evaluate",
        app_version="2",
        routed_round_ids={},
    )
    url = f"{entry.cluster.device_urls[0]}/v1/jobs/{job_id}/check-in"
    for token in (Device(routed, name).token for name in "ab"):
        await send_request(entry.transport, "POST", url, token, body=json.encode(request))

    def score_model(model, settings):
        return TrainingResult(model, 1, metrics={"loss": 2 - model["b"].item()})

    rounds = asyncio.gather(*(device.client.run_round(score_model) for device in entry.devices))
    message = f"omitted={cause} has 50.0% of the fleet, but 0 of 2 invitations"
    options = {"source_job_id": source.job_id}
    with pytest.raises(
        RefusalError, match=f"gate_failed.* {message}.* app_version=2 has 50.0%"
    ) as caught:
        await operator.release_version(job_id, 0, gate=Gate(), **options)
    assert "(min_locale_share 0.51 passes," in caught.value.message
    await rounds

    evaluation = await operator.get_evaluation(job_id, 1)
    print_evaluation(evaluation, as_json=False)
    assert f"Warning: {message}" in capsys.readouterr().out
    [group] = redact_evaluation(evaluation, "viewer").underrepresented_groups
    assert group.name == f"omitted={cause}"
    private_evaluation = structs.replace(evaluation, is_private=True)
    assert redact_evaluation(private_evaluation, "viewer").underrepresented_groups is UNSET
    gate = Gate(min_locale_share=0.6)
    status = await operator.release_version(job_id, 0, gate=gate, evaluation_id=1, **options)
    assert status.releases[-1].evaluation_id == 1


async def test_gate_refuses_after_all_aggregators_were_killed_at_once(cluster, create_job):
    entry = await create_job(2, 2, {"b": [0]}, min_metric_group_size=2)
    await entry.operator.pause_job(entry.job_id)
    for name in cluster.aggregator_names:
        await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
    await asyncio.to_thread(cluster.start)

    def score_model(model, settings):
        return TrainingResult(model, 1, metrics={"loss": 2})

    rounds = asyncio.gather(*(device.client.run_round(score_model) for device in entry.devices))
    with pytest.raises(RefusalError, match=r"gate_failed.* repeat the evaluation 20 min"):
        await entry.operator.release_version(entry.job_id, 0, gate=Gate())
    await rounds
    gate = Gate(min_locale_share=1)
    await entry.operator.release_version(entry.job_id, 0, gate=gate, evaluation_id=1)
