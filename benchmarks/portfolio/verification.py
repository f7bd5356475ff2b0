"""Derives every version of every job again, on all cores."""

import asyncio
import multiprocessing
import time

from threadpoolctl import threadpool_limits

from rookfl.client.http.transport import HttpTransport
from rookfl.cluster.directory import ClusterDirectory
from testkit.clusters import CORES, create_operator, verify_history

# A process waits for several linearizable reads per version.
_PROCESSES_PER_CORE = 3


def verify_languages(directory, languages, timeout_seconds=900):
    """`unverified_jobs` has the reason for each job that failed or exceeded `timeout_seconds`."""
    deadline, version_count, reasons = time.monotonic() + timeout_seconds, 0, {}
    process_count = min(_PROCESSES_PER_CORE * len(CORES), len(languages))
    with multiprocessing.get_context("forkserver").Pool(process_count) as pool:
        results = {
            x.job_id: pool.apply_async(_verify_job, (directory, x.job_id)) for x in languages
        }
        for job_id, result in results.items():
            try:
                version_count += result.get(max(0, deadline - time.monotonic()))
            except (multiprocessing.TimeoutError, RuntimeError) as error:
                reasons[job_id] = str(error) or f"no result within {timeout_seconds} s"
    return {
        "unverified_jobs": reasons,
        "verified_version_count": version_count,
        "verified": not reasons,
    }


def _verify_job(directory, job_id):
    """Return the number of versions."""

    async def verify_versions():
        cluster = ClusterDirectory(directory)
        async with HttpTransport(cluster.ca_file) as transport:
            operator = create_operator(cluster, transport)
            version = (await operator.get_job(job_id)).latest.version
            if not await verify_history(operator, job_id, version):
                raise ValueError(f"one of the versions 1 to {version} was not derived again")
            return version

    threadpool_limits(1)
    try:
        return asyncio.run(verify_versions())
    except Exception as error:
        # The client's errors cannot be unpickled, which would stop the pool's results.
        raise RuntimeError(repr(error)) from None
