"""Derives every version of every job again, on all cores."""

import asyncio
import functools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from threadpoolctl import threadpool_limits

from rookfl.client.http.transport import HttpTransport
from rookfl.cluster.directory import ClusterDirectory
from testkit.clusters import CORES, create_operator, verify_history


def verify_languages(directory, languages):
    context = multiprocessing.get_context("forkserver")
    with ProcessPoolExecutor(min(len(CORES), len(languages)), context) as executor:
        job_ids = [language.job_id for language in languages]
        return all(executor.map(functools.partial(_verify_job, directory), job_ids))


def _verify_job(directory, job_id):
    async def verify_versions():
        cluster = ClusterDirectory(directory)
        async with HttpTransport(cluster.ca_file) as transport:
            operator = create_operator(cluster, transport)
            job = await operator.get_job(job_id)
            return await verify_history(operator, job_id, job.latest.version)

    threadpool_limits(1)
    return asyncio.run(verify_versions())
