import pytest

from rookfl.client import HttpTransport
from tests.integration.harness import INITIAL_MODEL, Job, create_config


@pytest.fixture
async def transport():
    async with HttpTransport() as http_transport:
        yield http_transport


@pytest.fixture
def create_job(cluster, transport):
    """A function that creates a job on the shared cluster, with the keys of `create_config`."""

    async def create_shared_job(cohort_size, quorum, model=INITIAL_MODEL, **changes):
        job = Job(cluster, transport)
        await job.create(create_config(cohort_size, quorum, **changes), model)
        return job

    return create_shared_job
