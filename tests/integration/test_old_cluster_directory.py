"""Commands on a copy of the cluster directory that predates a rotation."""

import contextlib
import shutil

from rookfl.auth.secret_files import Secret
from rookfl.cluster.directory import SECRETS_DIRECTORY
from testkit.jobs import Job
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.integration.test_retention import run_command


@mark_known_bug("old-cluster-directory-reverts-secrets")
async def test_old_secrets_do_not_bring_back_a_retired_key(create_cluster, transport, tmp_path):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    job, old_directory = Job(cluster, transport), tmp_path / "old"
    shutil.copytree(cluster.secrets_directory, old_directory)
    for step in [["add"], ["activate"], ["retire", "--force"]]:
        await run_command(job, "secret", *step, Secret.DEVICE_KEY)
    path = cluster.directory / cluster.aggregator_names[0] / SECRETS_DIRECTORY / Secret.DEVICE_KEY
    expected_key = path.read_text()

    shutil.rmtree(cluster.secrets_directory)
    shutil.copytree(old_directory, cluster.secrets_directory)
    # A refusal is as good as a rotation that keeps the other secrets.
    with contextlib.suppress(AssertionError):
        await run_command(job, "secret", "add", Secret.MONITORING_TOKEN)
    with expect_bug():
        assert path.read_text() == expected_key
