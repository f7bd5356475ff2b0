"""The lineage of an uploaded model that is a job's version (journal/release-provenance.md)."""

import asyncio
from collections.abc import Mapping

from rookfl.coordinator.releases.provenance import read_provenance
from rookfl.core.records.provenance import Provenance
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.versions import VersionIndex, get_page_index, list_page_indices
from rookfl.tensors import compute_digest
from rookfl.tensors.control_variates import compute_tensor_digest


async def find_upload_provenance(
    versions: VersionIndex, jobs: Mapping[str, Job], content: bytes
) -> Provenance:
    """Return the provenance of the version whose model is `content`, or else the defaults."""
    digest = await asyncio.to_thread(compute_digest, content)
    # An export lacks the controls of its version.
    tensor_digest = await asyncio.to_thread(compute_tensor_digest, content) or digest
    matches: list[tuple[bool, bool, str, Provenance]] = []

    async def search_job(job: Job) -> None:
        for page_index in _list_searched_pages(job):
            try:
                # A portfolio can have hundreds of untrained jobs, which need no read of etcd.
                is_trained = job.latest.version > 0
                page = await versions.read_page(job, page_index) if is_trained else [job.latest]
                for record in page:
                    # A rollback repeats a model, which only its first version has trained.
                    if record.model_digest == digest or record.tensor_digest == tensor_digest:
                        provenance = await read_provenance(versions, jobs, job, record)
                        rank = provenance == Provenance(), record.version > 0, job.job_id
                        matches.append((*rank, provenance))
                        return
            except RefusalError as error:
                # One job's lost page must not prevent the creation of another.
                if error.code != ErrorCode.BLOB_LOST:
                    raise

    candidates = (
        job
        for job in jobs.values()
        if job.config.control_variates or job.latest.model_size == len(content)
    )
    await asyncio.gather(*map(search_job, candidates))
    # Jobs that start from one file get one lineage, so that each can release the others' models.
    # A job without a lineage may have started from the file before it could be recognized.
    return min(matches)[3] if matches else Provenance()


def _list_searched_pages(job: Job) -> list[int]:
    """Return the pages that have a retained model. A job's whole history can have thousands."""
    retained = job.numbering.list_indices(job.first_model_version, job.latest.version + 1)
    return sorted(
        {0, *(get_page_index(job, version) for version in job.kept_versions)}
        | {*list_page_indices(retained)}
    )
