import secrets

import pytest

from rookfl.client import HttpTransport
from testkit.jobs import INITIAL_MODEL, Job, create_config
from testkit.object_store import S3Proxy, run_s3_server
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


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory):
    require_program("weed")
    with run_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def s3_proxy(s3_server, monkeypatch):
    """The endpoint in the environment of this test and its subprocesses."""
    with S3Proxy(s3_server.address) as proxy:
        s3_server._replace(address=proxy.address).set_environment(monkeypatch)
        yield proxy


@pytest.fixture
def s3_url(s3_server, s3_proxy):
    """An empty prefix behind `s3_proxy`."""
    return f"s3://{s3_server.bucket}/{secrets.token_hex(8)}/backup"


@pytest.fixture
async def pages():
    """A browser tab at desktop size, and one at phone size."""
    require_program("chromium")
    async with open_tabs() as tabs:
        yield tabs


@pytest.fixture
def page(pages):
    return pages[0]
