"""Releases while the record of another job, and so its flags, cannot be decoded."""

import pytest

from rookfl.cluster.backup import back_up_job, restore_job
from rookfl.core.settings.source import SourceConfig
from rookfl.protocol.errors import RefusalError
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from rookfl.tensors import decode_tensors, encode_tensors
from rookfl.tensors.control_variates import remove_controls
from testkit.jobs import Job, create_config
from tests.integration.test_isolation import connect_store, poll_until
from tests.integration.test_job_deletion import delete_job
from tests.integration.test_regression_guard import run_rounds


@pytest.mark.parametrize(("has_controls", "has_page"), [(False, False), (True, True)])
async def test_unreadable_job_prevents_only_withdrawals_to_its_models(
    create_cluster, transport, tmp_path, has_controls, has_page
):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    blocked, config = Job(cluster, transport, "blocked"), create_config(2, 2)
    operator = blocked.operator
    await blocked.create(
        create_config(2, 2, min_metric_group_size=2, control_variates=has_controls), {"b": [1000]}
    )
    await run_rounds(blocked, [1, 1, 9, 9])
    model = decode_tensors(remove_controls(await operator.get_model("blocked", 3)))
    await operator.create_job("upload", config, encode_tensors(model, {"a": "b"}))
    source = SourceConfig("blocked", 3, old_vocabulary_size=1, new_vocabulary_size=2)
    await operator.create_job("extended", create_config(2, 2, source=source))
    await operator.create_job("extended-upload", config, await operator.get_model("extended", 0))
    await Job(cluster, transport, "unrelated").create(config, {"b": [5]})
    sizes = {"upload": 1, "extended": 2, "extended-upload": 2, "unrelated": 1}
    for size in (1, 2):
        await Job(cluster, transport, f"size-{size}").create(config, {"b": [7] * size})
    for job_id, size in sizes.items():
        for source_id in (job_id, f"size-{size}"):
            await operator.release_version(job_id, 0, source_job_id=source_id)
    if has_page:
        await back_up_job(operator, "blocked", tmp_path)
        await delete_job(blocked)
        await restore_job(operator, "blocked", tmp_path, 120, 99)
    else:
        assert (await run_rounds(blocked, [9])).regression.last_good_version == 1

    key = records.JOB_PREFIX + "blocked"
    async with connect_store(cluster) as store:
        await store.transact(Transaction(key, puts={key: b"undecodable"}))
    await poll_until(operator.get_cluster, lambda status: status.unreadable_jobs)
    for job_id in ("upload", "extended", "extended-upload"):
        with pytest.raises(RefusalError, match="job 'blocked' is blocked"):
            await operator.withdraw_release(job_id, 2)
    status = await operator.withdraw_release("unrelated", 2)
    assert status.releases[-1].model.job_id == "unrelated"
    await operator.release_version("size-1", 0, percentage=1)
    assert (await operator.extend_rollout("size-1", 1, 100)).releases[-1].percentage == 100
