import pytest

from rookfl.client import HttpTransport
from testkit.jobs import INITIAL_MODEL, Job, create_config
from tests.integration.coordinator.dashboard.browser import open_tabs
from tests.programs import require_program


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


@pytest.fixture
async def pages():
    """A browser tab at desktop size, and one at phone size."""
    require_program("chromium")
    async with open_tabs() as tabs:
        yield tabs


@pytest.fixture
def page(pages):
    return pages[0]
