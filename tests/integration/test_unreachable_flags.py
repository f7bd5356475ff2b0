"""Searches for flags while the only coordinator that may have a flagged model is down."""

import asyncio
import shutil

import pytest

from rookfl.core.settings.source import SourceConfig
from rookfl.protocol.errors import RefusalError
from rookfl.tensors import decode_tensors
from testkit.jobs import Device, Job, create_config
from tests.integration.test_blob_recovery import get_job_directory
from tests.integration.test_flagged_copies import create_job_with_metadata, remove_tensor_digests
from tests.integration.test_isolation import list_version_directories
from tests.integration.test_regression_guard import run_rounds


@pytest.mark.parametrize("is_copy", [False, True])
async def test_withdrawal_skips_only_a_copy(create_cluster, transport, is_copy):
    cluster = create_cluster(coordinator_count=3, aggregator_count=2)

    async def create_job(cohort_size, quorum, model, **changes):
        job = Job(cluster, transport)
        await job.create(create_config(cohort_size, quorum, **changes), model)
        return job

    job, last = await create_job(2, 2, {"b": [1]}), await create_job(2, 2, {"b": [2]})
    flagged = await create_job_with_metadata(create_job, {"a": "b"}, control_variates=not is_copy)
    operator, sources = job.operator, [job, last]
    if is_copy:
        model = decode_tensors(await operator.get_model(flagged.job_id, 3))
        sources.insert(1, await create_job(2, 2, model))
    for source in sources:
        await operator.release_version(job.job_id, 0, source_job_id=source.job_id)
    await run_rounds(flagged, [9])
    follower = min(set(cluster.coordinator_names) - {(await operator.get_cluster()).leader})
    await asyncio.to_thread(cluster.stop_node, follower)
    for version in range(2, 6):
        for path in list_version_directories(flagged, version):
            shutil.rmtree(path, ignore_errors=True)
    status = await operator.withdraw_release(job.job_id, len(sources))
    assert status.releases[-1].model.job_id == job.job_id


async def test_unreachable_initial_model_hides_no_flag_of_its_job(create_cluster, transport):
    cluster = create_cluster(coordinator_count=3, aggregator_count=2)
    base, trained = (Job(cluster, transport, name) for name in ("base", "trained"))
    operator = base.operator
    await base.create(create_config(2, 2), {"b": [1000]})
    source = SourceConfig("base", 0, old_vocabulary_size=1, new_vocabulary_size=2)
    await operator.create_job(
        "trained", create_config(2, 2, source=source, min_metric_group_size=2)
    )
    trained.devices = [Device(trained, f"device-{index}") for index in range(2)]
    await run_rounds(trained, [1, 1, 9, 9])
    source = SourceConfig("trained", 3, old_vocabulary_size=2, new_vocabulary_size=3)
    await operator.create_job("extended", create_config(2, 2, source=source))
    await operator.create_job("copy", create_config(2, 2), await operator.get_model("extended", 0))
    await run_rounds(trained, [9])
    follower = min(set(cluster.coordinator_names) - {(await operator.get_cluster()).leader})
    await asyncio.to_thread(cluster.stop_node, follower)
    for path in list_version_directories(trained, 0):
        shutil.rmtree(path, ignore_errors=True)
    with pytest.raises(RefusalError, match=r"gate_failed.* copy of trained:3"):
        await operator.release_version("copy", 0)


@pytest.mark.parametrize("has_tensor_digests", [False, True])
async def test_lost_flagged_model_prevents_no_unrelated_rollout(
    create_cluster, transport, tmp_path, has_tensor_digests
):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    older, flagged, younger = (Job(cluster, transport) for _ in range(3))
    operator, config = older.operator, create_config(2, 2)
    await older.create(config, {"b": [1]})
    await flagged.create(
        create_config(2, 2, min_metric_group_size=2, control_variates=True), {"b": [1000]}
    )
    await run_rounds(flagged, [1, 1, 9, 9])
    directory = get_job_directory(flagged, *cluster.coordinator_names)
    if not has_tensor_digests:
        await remove_tensor_digests(flagged, tmp_path)
        directory = directory.with_suffix(".1")
    await run_rounds(flagged, [9])
    await younger.create(config, {"b": [2]})
    await run_rounds(younger, [1])
    await operator.release_version(younger.job_id, 0)
    await operator.release_version(younger.job_id, 1, percentage=10)
    shutil.rmtree(directory / "2")

    assert (await operator.extend_rollout(younger.job_id, 2, 100)).releases[-1].percentage == 100
    # Without a `tensor_digest`, nothing shows that the younger initial model is no copy.
    for source in (older, younger) if has_tensor_digests else (older,):
        status = await operator.release_version(older.job_id, 0, source_job_id=source.job_id)
        assert status.releases[-1].model.job_id == source.job_id
