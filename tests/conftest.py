"""Fixtures that run real clusters."""

from contextlib import ExitStack

import pytest
from hypothesis import settings

from rookfl.cluster.local import LocalCluster

settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
settings.load_profile("seeded")


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """A running cluster that one worker's tests share. Each test uses its own job ID."""
    with LocalCluster.create(tmp_path_factory.mktemp("shared-cluster")) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def create_cluster(tmp_path_factory):
    """A function that starts a private cluster, with the options of `LocalCluster.create`."""
    with ExitStack() as stack:

        def start_private_cluster(**options):
            directory = tmp_path_factory.mktemp("cluster")
            return stack.enter_context(LocalCluster.create(directory, **options))

        yield start_private_cluster
