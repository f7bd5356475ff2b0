"""Commands that must not remove the regression guard's flag from a model."""

import asyncio
import contextlib
import secrets
import shutil

import pytest
from msgspec import UNSET, structs

from rookfl.client import OperatorClient, RefusalError
from rookfl.cluster.backup import back_up_job, read_backup, restore_job, write_backup
from rookfl.core.settings.source import SourceConfig
from rookfl.storage.blobs import BlobStore
from rookfl.storage.state.records import encode_record
from rookfl.tensors import decode_tensors, encode_tensors, get_metadata
from rookfl.tensors.control_variates import remove_controls
from testkit.jobs import create_config
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.integration.test_isolation import list_version_directories, wait_for_state
from tests.integration.test_job_deletion import delete_job
from tests.integration.test_regression_guard import create_flagged_job, run_rounds


@pytest.mark.parametrize(
    ("original_has_controls", "copy_has_controls"), [(False, True), (True, False), (True, True)]
)
async def test_exported_file_keeps_its_flag_with_control_variates(
    create_job, original_has_controls, copy_has_controls
):
    job = await create_flagged_job(create_job, control_variates=original_has_controls)
    operator, job_id = job.operator, job.job_id
    config = create_config(2, 2, control_variates=copy_has_controls)
    for name, version in [("good", 1), ("copy", 3)]:
        content = remove_controls(await operator.get_model(job_id, version))
        await operator.create_job(f"{job_id}-{name}", config, content)
    source = SourceConfig(f"{job_id}-copy", 0)
    await operator.create_job(f"{job_id}-derived", create_config(2, 2, source=source))
    await operator.release_version(job_id, 0)
    await operator.release_version(job_id, 0, source_job_id=f"{job_id}-copy", percentage=1)
    await run_rounds(job, [9])

    message = f"gate_failed.* copy of {job_id}:3"
    for name in ("copy", "derived"):
        with pytest.raises(RefusalError, match=message):
            await operator.release_version(f"{job_id}-{name}", 0)
    with pytest.raises(RefusalError, match=message):
        await operator.extend_rollout(job_id, 2, 100)
    await operator.release_version(f"{job_id}-good", 0)


@pytest.mark.parametrize(
    ("original_has_controls", "copy_has_controls"), [(False, False), (False, True), (True, False)]
)
async def test_uploaded_file_keeps_the_flag_of_a_deleted_job(
    create_job, tmp_path, original_has_controls, copy_has_controls
):
    job = await create_flagged_job(create_job, control_variates=original_has_controls)
    operator, job_id = job.operator, job.job_id
    await run_rounds(job, [9])
    good, flagged = [remove_controls(await operator.get_model(job_id, n)) for n in (1, 3)]
    config = create_config(2, 2, control_variates=copy_has_controls)
    await operator.create_job(f"{job_id}-before", config, flagged)
    await delete_job(job)
    await operator.create_job(f"{job_id}-good", config, good)
    for copy_id in (f"{job_id}-after", job_id):
        await operator.create_job(copy_id, config, flagged)

    for copy_id in (f"{job_id}-before", f"{job_id}-after", job_id):
        with pytest.raises(RefusalError, match=r"gate_failed.* has flagged version 0 "):
            await operator.release_version(copy_id, 0)
        # The cluster into which this backup is restored may not know the deleted job.
        await back_up_job(operator, copy_id, tmp_path)
        assert read_backup(tmp_path, copy_id).job.is_flagged(0)
    await operator.release_version(f"{job_id}-good", 0)


@contextlib.contextmanager
def add_metadata(metadata):
    create_original = OperatorClient.create_job

    async def create_with_metadata(operator, job_id, config, content):
        content = encode_tensors(decode_tensors(content), metadata)
        return await create_original(operator, job_id, config, content)

    with pytest.MonkeyPatch.context() as context:
        context.setattr(OperatorClient, "create_job", create_with_metadata)
        yield


async def create_job_with_metadata(create_job, metadata, **changes):
    with add_metadata(metadata):
        return await create_flagged_job(create_job, **changes)


@pytest.mark.parametrize("has_controls", [False, True])
@pytest.mark.parametrize("metadata", [None, {"author": "first"}])
async def test_file_that_is_saved_with_other_metadata_keeps_its_flag(
    create_job, tmp_path, metadata, has_controls
):
    job = await create_job_with_metadata(create_job, metadata, control_variates=has_controls)
    operator, job_id = job.operator, job.job_id
    assert get_metadata(await operator.get_model(job_id, 3)) == (metadata or {})
    good, flagged = [
        decode_tensors(remove_controls(await operator.get_model(job_id, n))) for n in (1, 3)
    ]

    async def create_copy(name, model):
        config = create_config(2, 2, control_variates=has_controls)
        await operator.create_job(f"{job_id}-{name}", config, encode_tensors(model, {"name": name}))
        return f"{job_id}-{name}"

    copy_id, good_id = await create_copy("before", flagged), await create_copy("good", good)
    for source_id in (copy_id, good_id):
        await operator.release_version(good_id, 0, source_job_id=source_id)
    await run_rounds(job, [9])
    with pytest.raises(RefusalError, match=f"gate_failed.* copy of {job_id}:3"):
        await operator.release_version(copy_id, 0)
    assert (await operator.withdraw_release(good_id, 2)).releases[-1].model is None

    await delete_job(job)
    for flagged_id in (copy_id, await create_copy("after", flagged)):
        with pytest.raises(RefusalError, match=r"gate_failed.* has flagged version 0 "):
            await operator.release_version(flagged_id, 0)
        await back_up_job(operator, flagged_id, tmp_path)
        assert read_backup(tmp_path, flagged_id).job.is_flagged(0)
    await operator.release_version(good_id, 0)


@pytest.mark.parametrize("is_deleted_first", [False, True])
async def test_deleted_extension_passes_its_flag_to_its_copies(create_job, is_deleted_first):
    job = await create_flagged_job(create_job)
    operator, job_id, extended_id = job.operator, job.job_id, f"{job.job_id}-extended"
    source = SourceConfig(job_id, 3, old_vocabulary_size=1, new_vocabulary_size=2)
    await operator.create_job(extended_id, create_config(2, 2, source=source))
    await operator.create_job(
        f"{job_id}-arm", create_config(2, 2, source=SourceConfig(extended_id, 0))
    )
    if not is_deleted_first:
        await run_rounds(job, [9])
    await operator.stop_job(extended_id)
    await operator.delete_job(extended_id)
    if is_deleted_first:
        await operator.release_version(f"{job_id}-arm", 0)
        await run_rounds(job, [9])
    with pytest.raises(RefusalError, match=r"gate_failed.* has flagged version 0 "):
        await operator.release_version(f"{job_id}-arm", 0)


async def test_backup_from_before_the_regression_removes_no_flag(create_job, tmp_path):
    job = await create_flagged_job(create_job)
    operator, job_id = job.operator, job.job_id
    await back_up_job(operator, job_id, tmp_path)
    await run_rounds(job, [9])
    lost_model = await operator.get_model(job_id, 5)
    await delete_job(job)
    await restore_job(operator, job_id, tmp_path, 7, 99)
    await operator.create_job(f"{job_id}-file", create_config(2, 2), lost_model)

    for arguments in [(job_id, 2), (job_id, 8), (f"{job_id}-file", 0)]:
        with pytest.raises(RefusalError, match=r"gate_failed.* has flagged"):
            await operator.release_version(*arguments)
    await operator.release_version(job_id, 1)


async def test_resume_accepts_the_regression_of_a_deleted_and_restored_job(create_job, tmp_path):
    job = await create_flagged_job(create_job)
    operator, job_id = job.operator, job.job_id
    await run_rounds(job, [9])
    await back_up_job(operator, job_id, tmp_path)
    await delete_job(job)
    await restore_job(operator, job_id, tmp_path, 5, 99)
    await operator.resume_job(job_id)

    content = await operator.get_model(job_id, 3)
    await operator.create_job(f"{job_id}-file", create_config(2, 2), content)
    for arguments in [(job_id, 3), (f"{job_id}-file", 0)]:
        assert (await operator.release_version(*arguments)).releases[-1].model


async def test_retry_of_a_blocked_job_accepts_no_regression(create_job):
    job = await create_flagged_job(create_job, regression_guard="alert")
    await run_rounds(job, [9])
    # A file in place of the version's directory makes each write of its blobs fail.
    paths = list_version_directories(job, 6)
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.touch()
    async with asyncio.TaskGroup() as task_group:
        task_group.create_task(run_rounds(job, [9]))
        await wait_for_state(job, "blocked")
        status = await job.operator.resume_job(job.job_id)
        for path in paths:
            path.unlink()

    assert status.regression.last_good_version == 1
    with pytest.raises(RefusalError, match=r"gate_failed.* has flagged version 5 "):
        await job.operator.release_version(job.job_id, 5)


@pytest.mark.parametrize("deleted_name", ["trial", "upload"])
async def test_deleted_link_in_a_chain_of_copies_removes_no_flag(create_job, deleted_name):
    job = await create_flagged_job(create_job)
    operator, job_id = job.operator, job.job_id
    content = encode_tensors(decode_tensors(await operator.get_model(job_id, 3)), {"a": "b"})
    await operator.create_job(f"{job_id}-upload", create_config(2, 2), content)
    sizes = {"old_vocabulary_size": 1, "new_vocabulary_size": 2}
    for origin, name in [("upload", "extended"), ("extended", "trial"), ("trial", "arm")]:
        source = SourceConfig(f"{job_id}-{origin}", 0, **(sizes if name == "extended" else {}))
        await operator.create_job(f"{job_id}-{name}", create_config(2, 2, source=source))
    if deleted_name == "upload":
        await run_rounds(job, [9])
    await operator.stop_job(f"{job_id}-{deleted_name}")
    await operator.delete_job(f"{job_id}-{deleted_name}")
    if deleted_name == "trial":
        await run_rounds(job, [9])
    with pytest.raises(RefusalError, match=r"gate_failed.* has flagged version 0 "):
        await operator.release_version(f"{job_id}-arm", 0)


async def test_lost_models_of_a_flagged_job_block_no_other_release(create_job):
    job, other = await create_flagged_job(create_job), await create_job(2, 2)
    await run_rounds(job, [9])
    await job.operator.stop_job(job.job_id)
    for version in range(2, 6):
        for path in list_version_directories(job, version):
            shutil.rmtree(path, ignore_errors=True)
    assert (await job.operator.release_version(other.job_id, 0)).releases[-1].model


async def test_withdrawal_skips_the_same_tensors_with_other_metadata(create_job):
    job, source = await create_job(2, 2, {"b": [1]}), await create_job(2, 2, {"b": [2]})
    operator, copy_id = job.operator, f"{source.job_id}-copy"
    content = encode_tensors(decode_tensors(await operator.get_model(source.job_id, 0)), {"a": "b"})
    await operator.create_job(copy_id, create_config(2, 2), content)
    for source_id in (job.job_id, source.job_id, copy_id):
        await operator.release_version(job.job_id, 0, source_job_id=source_id)
    assert (await operator.withdraw_release(job.job_id, 3)).releases[-1].model.job_id == job.job_id


async def test_second_withdrawal_skips_the_tensors_of_the_first(create_job):
    job, other = await create_job(2, 2, {"b": [1]}), await create_job(2, 2, {"b": [2]})
    operator, copy_id = job.operator, f"{job.job_id}-copy"
    content = encode_tensors(decode_tensors(await operator.get_model(job.job_id, 0)), {"a": "b"})
    await operator.create_job(copy_id, create_config(2, 2), content)
    for source_id in (job.job_id, other.job_id, copy_id):
        await operator.release_version(job.job_id, 0, source_job_id=source_id)
    await operator.withdraw_release(job.job_id, 3)
    assert (await operator.withdraw_release(job.job_id, 4)).releases[-1].model is None


async def test_exported_extension_with_control_variates_keeps_its_flag(create_job):
    job = await create_flagged_job(create_job)
    operator, job_id = job.operator, job.job_id
    for version in (1, 3):
        source = SourceConfig(job_id, version, old_vocabulary_size=1, new_vocabulary_size=2)
        config = create_config(2, 2, source=source, control_variates=True)
        await operator.create_job(f"{job_id}-{version}", config)
        model = decode_tensors(remove_controls(await operator.get_model(f"{job_id}-{version}", 0)))
        content = encode_tensors(model, create_metadata(16))
        await operator.create_job(f"{job_id}-{version}-upload", create_config(2, 2), content)
    await run_rounds(job, [9])
    with pytest.raises(RefusalError, match=f"gate_failed.* copy of {job_id}:3"):
        await operator.release_version(f"{job_id}-3-upload", 0)
    await operator.release_version(f"{job_id}-1-upload", 0)


def create_metadata(size):
    """A search tries the metadata of every flagged job, so no other test's job may have this."""
    return {"comment": secrets.token_hex(size // 2)} if size else None


async def delete_jobs(operator, *job_ids):
    for job_id in job_ids:
        await operator.stop_job(job_id)
        await operator.delete_job(job_id)


async def remove_tensor_digests(job, directory):
    """Restore `job` with version records that lack `tensor_digest`, as those of format 4 do."""

    def convert_records(records):
        return [structs.replace(record, tensor_digest=UNSET) for record in records]

    async def fetch_blob(blob_id):
        return BlobStore(directory / "saved" / "blobs").read_blob(blob_id)

    await back_up_job(job.operator, job.job_id, directory / "saved")
    saved = read_backup(directory / "saved", job.job_id)
    record = structs.replace(saved.job, recent_versions=convert_records(saved.job.recent_versions))
    versions = convert_records(saved.backup.versions)
    backup = structs.replace(saved.backup, job_record=encode_record(record), versions=versions)
    await write_backup(backup, fetch_blob, directory / "converted")
    await delete_job(job)
    await restore_job(job.operator, job.job_id, directory / "converted", record.latest.version, 99)
    await job.operator.resume_job(job.job_id)


@pytest.mark.parametrize(
    ("metadata_size", "has_tensor_digests"), [(0, False), (16, False), (300_000, False), (16, True)]
)
async def test_copy_of_a_pruned_model_keeps_the_flag_of_a_deleted_job(
    create_job, tmp_path, metadata_size, has_tensor_digests
):
    metadata = create_metadata(metadata_size)
    job = await create_job_with_metadata(create_job, metadata, regression_guard="alert")
    if not has_tensor_digests:
        await remove_tensor_digests(job, tmp_path)
    operator, job_id = job.operator, job.job_id
    good, flagged = [
        encode_tensors(decode_tensors(await operator.get_model(job_id, n))) for n in (1, 3)
    ]
    await operator.create_job(f"{job_id}-before", create_config(2, 2), flagged)
    await run_rounds(job, [9] * 3)
    await operator.prune_job(job_id, 4)
    await delete_job(job)
    await operator.create_job(f"{job_id}-after", create_config(2, 2), flagged)
    await operator.create_job(f"{job_id}-good", create_config(2, 2), good)
    for copy_id in (f"{job_id}-before", f"{job_id}-after"):
        with pytest.raises(RefusalError, match=r"gate_failed.* has flagged version 0 "):
            await operator.release_version(copy_id, 0)
        await back_up_job(operator, copy_id, tmp_path)
        assert read_backup(tmp_path, copy_id).job.is_flagged(0)
    await operator.release_version(f"{job_id}-good", 0)


@pytest.mark.parametrize(
    ("metadata_size", "has_controls", "deleted_names"),
    [(0, False, ["upload"]), (16, True, ["upload"]), (16, False, ["extended", "upload"])],
)
@pytest.mark.parametrize("upload_metadata_size", [0, 16])
async def test_extension_of_a_deleted_upload_gets_a_later_flag(
    create_job, metadata_size, has_controls, deleted_names, upload_metadata_size
):
    metadata, config = create_metadata(metadata_size), create_config(2, 2)
    job = await create_job_with_metadata(create_job, metadata, control_variates=has_controls)
    operator, job_id = job.operator, job.job_id
    for version in (1, 3):
        prefix = f"{job_id}-{version}"
        model = decode_tensors(remove_controls(await operator.get_model(job_id, version)))
        content = encode_tensors(model, create_metadata(upload_metadata_size))
        await operator.create_job(f"{prefix}-upload", config, content)
        source = SourceConfig(f"{prefix}-upload", 0, old_vocabulary_size=1, new_vocabulary_size=2)
        await operator.create_job(f"{prefix}-extended", create_config(2, 2, source=source))
        source = SourceConfig(f"{prefix}-extended", 0)
        await operator.create_job(f"{prefix}-arm", create_config(2, 2, source=source))
        await delete_jobs(operator, *(f"{prefix}-{name}" for name in deleted_names))
    assert (await run_rounds(job, [9])).regression.last_good_version == 1
    with pytest.raises(RefusalError, match=f"gate_failed.* copy of {job_id}:3"):
        await operator.release_version(f"{job_id}-3-arm", 0)
    await delete_job(job)
    with pytest.raises(RefusalError, match=r"gate_failed.* has flagged version 0 "):
        await operator.release_version(f"{job_id}-3-arm", 0)
    await operator.release_version(f"{job_id}-1-arm", 0)


async def test_extension_of_a_pruned_upload_gets_a_later_flag(create_job):
    job = await create_job_with_metadata(create_job, create_metadata(16))
    operator, extended_id = job.operator, f"{job.job_id}-extended"
    upload = await create_job(2, 2, decode_tensors(await operator.get_model(job.job_id, 3)))
    source = SourceConfig(upload.job_id, 0, old_vocabulary_size=1, new_vocabulary_size=2)
    await operator.create_job(extended_id, create_config(2, 2, source=source))
    await run_rounds(upload, [1] * 5)
    await operator.prune_job(upload.job_id, 1)
    await run_rounds(job, [9])
    with pytest.raises(RefusalError, match=f"gate_failed.* copy of {job.job_id}:3"):
        await operator.release_version(extended_id, 0)


@pytest.mark.parametrize("upload_metadata_size", [0, 16])
async def test_extension_of_a_rollback_to_a_pruned_upload_gets_a_later_flag(
    create_job, upload_metadata_size
):
    job = await create_job_with_metadata(create_job, create_metadata(16))
    operator, extended_id = job.operator, f"{job.job_id}-extended"
    with add_metadata(create_metadata(upload_metadata_size)):
        upload = await create_job(2, 2, decode_tensors(await operator.get_model(job.job_id, 3)))
    await run_rounds(upload, [1] * 4)
    await operator.roll_back_job(upload.job_id, 0)
    assert (await operator.prune_job(upload.job_id, 1)).kept_versions == ()
    source = SourceConfig(upload.job_id, 5, old_vocabulary_size=1, new_vocabulary_size=2)
    await operator.create_job(extended_id, create_config(2, 2, source=source))
    await delete_job(upload)
    await run_rounds(job, [9])
    with pytest.raises(RefusalError, match=f"gate_failed.* copy of {job.job_id}:3"):
        await operator.release_version(extended_id, 0)


@pytest.mark.parametrize("has_policy", [False, True])
async def test_copy_of_a_pruned_model_with_control_variates_keeps_its_flag(create_job, has_policy):
    job = await create_job_with_metadata(
        create_job, create_metadata(16), control_variates=True, regression_guard="alert"
    )
    operator, job_id, config = job.operator, job.job_id, create_config(2, 2)
    good, flagged = [remove_controls(await operator.get_model(job_id, n)) for n in (1, 3)]
    await operator.create_job(f"{job_id}-good", config, good)
    await operator.create_job(f"{job_id}-before", config, flagged)
    await run_rounds(job, [9] * 3)
    if has_policy:
        policy = {"recent_version_count": 4, "versions_per_doubling": 0}
        status = await operator.update_config(job_id, {"retention": policy})
    else:
        status = await operator.prune_job(job_id, 4)
    assert status.first_model_version == 4 and 3 not in status.kept_versions
    with pytest.raises(RefusalError, match=f"gate_failed.* copy of {job_id}:3"):
        await operator.release_version(f"{job_id}-before", 0)

    await delete_job(job)
    await operator.create_job(f"{job_id}-after", config, flagged)
    for copy_id in (f"{job_id}-before", f"{job_id}-after"):
        with pytest.raises(RefusalError, match=r"gate_failed.* has flagged version 0 "):
            await operator.release_version(copy_id, 0)
    await operator.release_version(f"{job_id}-good", 0)


@mark_known_bug("absent-model-hides-flagged-copy")
async def test_copy_of_a_pruned_model_without_a_tensor_digest_keeps_its_flag(create_job, tmp_path):
    job = await create_flagged_job(create_job, control_variates=True, regression_guard="alert")
    await remove_tensor_digests(job, tmp_path)
    operator, copy_id = job.operator, f"{job.job_id}-copy"
    content = remove_controls(await operator.get_model(job.job_id, 3))
    await operator.create_job(copy_id, create_config(2, 2), content)
    await run_rounds(job, [9] * 3)
    with pytest.raises(RefusalError, match="gate_failed"):
        await operator.release_version(copy_id, 0)
    await operator.prune_job(job.job_id, 4)
    with expect_bug(), pytest.raises(RefusalError, match="gate_failed"):
        await operator.release_version(copy_id, 0)


async def test_extension_of_an_upload_keeps_its_flag_without_metadata(create_job):
    job, config = await create_flagged_job(create_job), create_config(2, 2)
    operator, job_id = job.operator, job.job_id
    model = decode_tensors(await operator.get_model(job_id, 3))
    await operator.create_job(f"{job_id}-a", config, encode_tensors(model, create_metadata(16)))
    source = SourceConfig(f"{job_id}-a", 0, old_vocabulary_size=1, new_vocabulary_size=2)
    await operator.create_job(f"{job_id}-b", create_config(2, 2, source=source))
    await run_rounds(job, [9])
    model = decode_tensors(await operator.get_model(f"{job_id}-b", 0))
    await operator.create_job(f"{job_id}-c", config, encode_tensors(model))
    with pytest.raises(RefusalError, match=f"gate_failed.* copy of {job_id}:3"):
        await operator.release_version(f"{job_id}-c", 0)
