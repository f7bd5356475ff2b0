"""The releases that 0.6.0 has stored, in its cluster and in its backup in a bucket."""

import shutil

from rookfl.auth.signing_keys import ensure_signing_key
from rookfl.client import AsyncDeviceClient, issue_device_token
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.local import LocalCluster
from testkit.clusters import create_operator
from testkit.compilation import compile_nodes
from testkit.stored_fixtures import StoredReleases
from tests.fixtures.generate_releases import ENTRY_JOB_ID, ROUTES


def describe_files(reply):
    return reply.model and reply.model.digest, {k: v.digest for k, v in reply.artifacts.items()}


async def check_reads(cluster, transport, reads):
    """Each device has pinned the key, and still gets the files that 0.6.0 gave it."""
    public_key = ensure_signing_key(cluster.secrets_directory / "release.key")
    for read in reads:
        device = AsyncDeviceClient(
            cluster.device_urls,
            read.job_id,
            issue_device_token(cluster.device_key, read.device_id),
            transport,
            locale=read.locale,
            app_version=read.app_version,
            highest_release=read.reply.release,
            release_keys=[public_key],
        )
        reply = await device.get_release()
        assert describe_files(reply) == describe_files(read.reply), read
        for file in filter(None, [reply.model, *reply.artifacts.values()]):
            assert len(await device.download_model(file)) == file.size


async def test_stored_releases_are_served_to_the_same_devices(tmp_path, transport):
    compile_nodes()
    fixture = StoredReleases(tmp_path)
    with fixture.open_cluster() as cluster:
        await check_reads(cluster, transport, fixture.reads)


async def test_stored_backup_in_a_bucket_restores_in_a_new_cluster(tmp_path, transport, s3_url):
    compile_nodes()
    fixture = StoredReleases(tmp_path)
    fixture.upload_backup(s3_url)
    cluster = LocalCluster.create(tmp_path / "new", coordinator_count=1, aggregator_count=2)
    shutil.copy(fixture.cluster_directory / "secrets/release.key", cluster.secrets_directory)
    cluster.copy_secrets_to_nodes()
    with cluster:
        operator = create_operator(cluster, transport)
        for job_id in ("trial", *ROUTES, ENTRY_JOB_ID):
            last_number = max((item.number for item in fixture.releases[job_id]), default=0)
            await restore_job(operator, job_id, s3_url, served_release=last_number)
            for version in (1, 2, 3):
                assert (await operator.verify_version(job_id, version)).is_rederived
        await check_reads(cluster, transport, fixture.reads)
