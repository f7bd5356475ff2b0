"""The state machine of releases, from the clusters that commits d4def0b and deead80c stored."""

import itertools
import random

from rookfl.auth.signing_keys import ensure_signing_key
from rookfl.client import AsyncDeviceClient, issue_device_token
from rookfl.core.config import FORMAT_VERSION
from rookfl.tensors import decode_tensors, encode_tensors
from testkit.clusters import create_operator
from testkit.compilation import compile_nodes
from testkit.jobs import create_config
from testkit.release_machine import (
    APP_VERSIONS,
    LOCALES,
    Phone,
    ReleaseMachine,
    convert_stored_releases,
    convert_targeting,
)
from testkit.stored_fixtures import StoredFixture, StoredReleases
from testkit.waiting import poll_until


async def run_machine(cluster, transport, job_ids, phones, histories=None):
    operator = create_operator(cluster, transport)
    keys = [ensure_signing_key(cluster.secrets_directory / "release.key")]

    async def read_release(phone):
        token = issue_device_token(cluster.device_key, phone.device_id)
        return await AsyncDeviceClient(
            *(cluster.device_urls, phone.job_id, token, transport),
            locale=phone.locale,
            app_version=phone.app_version,
            highest_release=phone.saved_number,
            release_keys=keys,
        ).get_release()

    operator.read_release = read_release
    await poll_until(
        operator.list_jobs,
        lambda jobs: all(j.config.format_version == FORMAT_VERSION for j in jobs),
    )
    existing_ids = {job.job_id for job in await operator.list_jobs()}
    model = decode_tensors(await operator.get_model(job_ids[0], 0))
    source_ids = ["source-1", "source-2"]
    for value, job_id in enumerate(sorted({*job_ids, *source_ids} - existing_ids), 1):
        values = {name: tensor + value for name, tensor in model.items()}
        await operator.create_job(job_id, create_config(1, 1), encode_tensors(values))
    jobs = {job.job_id: job for job in await operator.list_jobs()}
    targetings = {key: convert_targeting(job.config.targeting) for key, job in jobs.items()}
    histories = histories or {job_ids[0]: jobs[job_ids[0]].releases}
    releases = convert_stored_releases(histories, targetings)
    assert any(item.is_staged for item in releases)
    targetings, sources = {key: targetings[key] for key in job_ids}, [(x, 0) for x in source_ids]
    machine = ReleaseMachine(operator, random.Random(0), targetings, sources, phones, releases)
    await machine.run_steps(60)
    assert min(machine.counts[key] for key in ("_withdraw_release", "targeting changes")) > 3


async def test_phones_of_format_5_load_the_models_of_the_reference(tmp_path, transport):
    compile_nodes()
    profiles = enumerate(itertools.product(LOCALES, APP_VERSIONS))
    phones = [Phone("plain", f"phone-{index}", *profile) for index, profile in profiles]
    with StoredFixture(5, tmp_path).open_cluster() as cluster:
        await run_machine(cluster, transport, ["plain", "a", "b"], phones)


async def test_phones_of_format_6_load_the_models_of_the_reference(tmp_path, transport):
    compile_nodes()
    fixture = StoredReleases(tmp_path)
    reads = [read for read in fixture.reads if read.locale in LOCALES and read.app_version]
    phones = [
        Phone(
            *(read.job_id, read.device_id, read.locale, read.app_version),
            *(read.reply.release, read.reply.model and read.reply.model.digest),
        )
        for read in random.Random(0).sample(reads, 20)
    ]
    with fixture.open_cluster() as cluster:
        job_ids = ["keyboard", "de", "de-ch", "fr"]
        await run_machine(cluster, transport, job_ids, phones, fixture.releases)
