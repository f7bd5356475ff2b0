"""Backups of several jobs, which together hold the model of every saved release."""

from collections.abc import Iterable, Mapping

from rookfl.client.operator import OperatorClient
from rookfl.cluster.backup.directories import (
    DirectoryAddress,
    open_directory,
)
from rookfl.cluster.backup.files import BackupFile
from rookfl.cluster.backup.missing_blobs import find_record
from rookfl.cluster.backup.saving import back_up_job
from rookfl.core.records.releases import ReleasedModel, list_pinned_models
from rookfl.protocol.errors import ProtocolError
from rookfl.system.errors import ClusterError, ObjectStoreError

_MAX_PASS_COUNT = 4


async def back_up_jobs(
    client: OperatorClient, job_ids: Iterable[str], directory: DirectoryAddress
) -> tuple[list[BackupFile], list[str]]:
    """Return the backups and the errors.

    A job can release another job's version after that one was saved, which is then saved again.
    If it still lacks the model or its pin, the release may have ended, so both are saved again.
    """
    backup_files, reasons = dict[str, BackupFile](), dict[str, str]()
    directory, unsaved_models = open_directory(directory), list[tuple[str, ReleasedModel]]()
    for _ in range(_MAX_PASS_COUNT):
        for job_id in job_ids:
            # One job that cannot be saved, or is being deleted, must not cost the others' backups.
            try:
                backup_files[job_id] = await back_up_job(client, job_id, directory)
            except (ClusterError, ProtocolError, OSError) as error:
                reasons[job_id] = str(error)
            except ObjectStoreError as error:
                # This raises in an outage, for which each further job would wait again.
                directory.has_directory("")
                reasons[job_id] = str(error)
        previous_models, unsaved_models = unsaved_models, _list_unsaved_models(backup_files)
        releasing_ids = {item[0] for item in unsaved_models if item in previous_models}
        source_ids = {model.job_id for _, model in unsaved_models}
        job_ids = sorted((releasing_ids | source_ids) - reasons.keys())
    errors = [f"job {job_id!r} is not saved: {reason}" for job_id, reason in reasons.items()]
    errors += [
        f"job {job_id!r} has released version {model.version} of job {model.job_id!r}, "
        "which is not saved"
        for job_id, model in unsaved_models
        if model.job_id not in reasons
    ]
    return list(backup_files.values()), errors


def _list_unsaved_models(backup_files: Mapping[str, BackupFile]) -> list[tuple[str, ReleasedModel]]:
    """Return each released model that its job's backup lacks or does not pin, by releasing job."""

    def is_saved(job_id: str, model: ReleasedModel) -> bool:
        source = backup_files.get(model.job_id)
        # Without the pin, the retention policy of the restored job can prune the model.
        if not source or model.version not in source.job.release_pins.get(job_id, ()):
            return False
        record = find_record(source.backup.versions, model.version)
        return record is not None and record.model_digest == model.digest

    return [
        (job_id, model)
        for job_id, backup_file in backup_files.items()
        for model in list_pinned_models(backup_file.job.releases)
        if model.job_id != job_id and not is_saved(job_id, model)
    ]
