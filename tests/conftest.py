"""Fixtures that run real clusters."""

import gc
import os
import shutil
import tempfile
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from hypothesis import settings

from rookfl.cluster.local import LocalCluster
from rookfl.etcd_supervisor.host_counter import delete_host_counters
from rookfl.system.process.file_limit import raise_file_limit
from testkit.compilation import compile_nodes
from testkit.workers import limit_numeric_threads
from tests.programs import extend_search_path, use_sparse_etcd

MAX_RETAINED_FILE_SIZE = 2**20

settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
settings.load_profile("seeded")
extend_search_path()
raise_file_limit()
# By default, each worker and each of its nodes would start one thread per core and library.
limit_numeric_threads()


def pytest_configure(config):
    """Workers and other subprocesses inherit TMPDIR, so a killed one leaks no files."""
    if not hasattr(config, "workerinput"):
        directory = Path(tempfile.mkdtemp(prefix="rookfl-"))
        config.add_cleanup(lambda: shutil.rmtree(directory, ignore_errors=True))
        config.add_cleanup(lambda: delete_host_counters(directory))
        os.environ["TMPDIR"] = str(directory)
        use_sparse_etcd(directory)


@pytest.fixture(scope="session", autouse=True)
def delete_counters_at_exit(tmp_path_factory):
    yield
    delete_host_counters(tmp_path_factory.getbasetemp())


def delete_large_files(directory):
    """Reduce the directory of a failed test to its logs and small files."""
    for parent, _, names in os.walk(directory):
        for path in (Path(parent, name) for name in names if not name.endswith(".log")):
            with suppress(FileNotFoundError):
                if path.lstat().st_size > MAX_RETAINED_FILE_SIZE:
                    path.unlink()


@pytest.fixture
def tmp_path(tmp_path):
    yield tmp_path
    delete_large_files(tmp_path)


def pytest_collection_finish():
    """Every full garbage collection would scan PyTorch and the other imports, and stall a test."""
    gc.freeze()


def reject_skip_in_ci(report):
    # pytest reports an expected failure as a skip with the attribute `wasxfail`.
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("CI") == "true":
        report.outcome = "failed"
        report.longrepr = f"no test may be skipped when CI=true: {report.longrepr}"
    return report


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    return reject_skip_in_ci((yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    return reject_skip_in_ci((yield))


@pytest.fixture
def disable_garbage_collection():
    thresholds = gc.get_threshold()
    gc.disable()
    yield
    gc.set_threshold(*thresholds)
    gc.enable()


@pytest.fixture(scope="session")
def run_cluster(request, tmp_path_factory):
    """A context manager that runs a cluster, and keeps its logs only if a test has failed."""
    compile_nodes()

    @contextmanager
    def run_temporary_cluster(**options):
        # Tests read and edit etcd's keys without a certificate.
        options.setdefault("use_peer_tls", False)
        directory = tmp_path_factory.mktemp("cluster")
        failure_count = request.session.testsfailed
        try:
            with LocalCluster.create(directory, **options) as temporary_cluster:
                yield temporary_cluster
        finally:
            delete_large_files(directory)
        if request.session.testsfailed == failure_count:
            shutil.rmtree(directory)

    return run_temporary_cluster


@pytest.fixture(scope="session")
def cluster(run_cluster):
    """A running cluster that one worker's tests share. Each test uses its own job ID."""
    with run_cluster() as shared_cluster:
        yield shared_cluster


@pytest.fixture
def create_cluster(run_cluster):
    """A function that starts a private cluster, with the options of `LocalCluster.create`."""
    with ExitStack() as stack:

        def start_private_cluster(**options):
            return stack.enter_context(run_cluster(**options))

        yield start_private_cluster
