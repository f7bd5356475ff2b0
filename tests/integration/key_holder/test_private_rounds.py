"""The key holders add a secure private job's noise, and its budget survives every retry."""

import asyncio
import re
import shutil
import signal
from functools import partial
from pathlib import Path

import numpy as np
import pytest

from rookfl.client.operator import OperatorClient
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.node.key_holders.client import open_key_holder_client
from testkit.guides import run_guide
from testkit.jobs import Job
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.operations import delete_job
from testkit.secure_jobs import (
    MODEL,
    SIZE,
    create_secure_config,
    decline_round,
    lose_sum,
    wait_for_blocked_reason,
)
from testkit.waiting import WAIT_TIMEOUT_SECONDS, poll_until
from tests.integration.aggregator.invitations import invite_cohort, open_round


@pytest.fixture(scope="module")
def cluster(run_cluster):
    with run_cluster(use_key_holders=True) as shared_cluster:
        yield shared_cluster


async def create_job(job, privacy):
    config = create_secure_config(3, 3, privacy=privacy, clip_norm=2.0, max_example_count=1)
    await job.create(config, MODEL)
    return job


async def publish_zeros(job, version, killed_name=None):
    """Return the version's manifest. `wait_for_values` re-derives it."""
    job.replace_devices()
    await job.open_round()
    if killed_name:
        await asyncio.to_thread(job.cluster.stop_node, killed_name, signal.SIGKILL)
    await job.report_updates(*[(MODEL, 1)] * 3)
    await job.wait_for_values(version)
    return await job.operator.get_manifest(job.job_id, version)


async def start_holder(cluster, name):
    await asyncio.to_thread(cluster.start_node, name)
    await asyncio.to_thread(cluster.wait_until_ready)


def test_guide_goes_from_a_plan_to_a_statement(tmp_path):
    output = run_guide(Path(__file__).parents[3] / "docs/privacy.md", tmp_path).stdout
    assert "serves release 1 (version 3 of job keyboard, staged at 25%)" in output
    # The round that is open at the pause still publishes.
    assert re.search(r"^[3-6] re-derived, 1 only chain-checked, 0 failed$", output, re.MULTILINE)
    assert "also holds against the training servers, at epsilon 500," in output


async def test_mean_has_the_updates_and_the_noise_of_both_pairs(cluster, transport):
    job = await create_job(Job(cluster, transport), PrivacyConfig(1000, 1e-3, round_count=1))
    await job.open_round()
    await job.report_updates(*[({"w": [1] * SIZE}, 1)] * 3)
    values = (await job.wait_for_values(1))["w"]

    manifest = await job.operator.get_manifest(job.job_id, 1)
    deviation = 2.0 * 2**0.5 * manifest.privacy.noise_multiplier / 3
    assert np.std(values) == pytest.approx(deviation, rel=0.12)
    assert np.mean(values) == pytest.approx(2.0 / SIZE**0.5, abs=5 * deviation / SIZE**0.5)
    assert (manifest.evaluation, any(manifest.secure.tail)) == ({}, False)
    assert (manifest.secure.noise.is_listed, manifest.privacy.has_unlisted_sum) == (False, True)


async def test_lost_sum_is_charged_and_no_failure_of_a_holder_costs_a_round(cluster, transport):
    job = await create_job(Job(cluster, transport), PrivacyConfig(50, 1e-6, round_count=5))
    await lose_sum(job)
    first_name, *_, last_name = cluster.key_holder_names

    manifest = await publish_zeros(job, 1, first_name)
    assert (manifest.round_id, manifest.privacy.spent_round_count) == (2, 2)
    manifest = await publish_zeros(job, 2)
    assert manifest.secure.descriptor.holder_indices == [1, 2, 3]
    await start_holder(cluster, first_name)
    await job.operator.roll_back_job(job.job_id, 1)
    manifest = await publish_zeros(job, 4, last_name)
    await start_holder(cluster, last_name)

    assert (manifest.round_id, manifest.secure.noise.index) == (4, 4)


async def test_job_whose_last_sum_is_lost_finishes(cluster, transport):
    job = await create_job(Job(cluster, transport), PrivacyConfig(50, 1e-6, round_count=2))
    await publish_zeros(job, 1)
    job.replace_devices()
    await lose_sum(job)

    job.replace_devices()
    opening = asyncio.create_task(job.open_round())
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while not (status := await job.operator.get_job(job.job_id)).is_finished:  # noqa: ASYNC110
            await asyncio.sleep(0.05)
    opening.cancel()
    await asyncio.gather(opening, return_exceptions=True)

    assert (status.state, status.blocked_reason, status.latest.version) == ("finished", None, 1)
    assert status.latest.privacy.spent_round_count == 2
    assert (await job.operator.get_version(job.job_id, 1)).privacy.spent_round_count == 1


@pytest.mark.parametrize(
    ("epsilon", "reason"), [(50, "have used all 1 training sums"), (60, "another privacy budget")]
)
async def test_deleting_a_job_refunds_nothing(cluster, transport, epsilon, reason):
    job = await create_job(Job(cluster, transport), PrivacyConfig(50, 1e-6, round_count=1))
    await publish_zeros(job, 1)
    await delete_job(job)

    await create_job(job, PrivacyConfig(epsilon, 1e-6, round_count=1))

    opening = asyncio.create_task(job.open_round())
    await wait_for_blocked_reason(job, reason)
    assert opening.cancel()


async def test_idle_job_keeps_its_budget_through_the_loss_of_every_holders_disk(cluster, transport):
    job = await create_job(Job(cluster, transport), PrivacyConfig(50, 1e-6, round_count=1))
    await publish_zeros(job, 1)
    await delete_job(job)

    async with open_key_holder_client(cluster.read_node_config("aggregator-0")) as client:
        for index, name in enumerate(cluster.key_holder_names):
            await asyncio.to_thread(cluster.stop_node, name)
            shutil.rmtree(cluster.directory / name / "data")
            await start_holder(cluster, name)
            await poll_until(partial(client.fetch_status, index), lambda x: not x.ledger_recovery)
    await create_job(job, PrivacyConfig(50, 1e-6, round_count=1))

    opening = asyncio.create_task(job.open_round())
    await wait_for_blocked_reason(job, "have used all 1 training sums")
    assert opening.cancel()


async def test_cohort_that_was_invited_ahead_includes_a_holder_with_an_empty_disk(
    cluster, transport
):
    job = Job(cluster, transport)
    await job.create(create_secure_config(4, 4, max_cohort_size=4), MODEL)
    first, *others = await job.open_round()
    await first.upload_values(MODEL)
    name = cluster.key_holder_names[0]
    await asyncio.to_thread(cluster.stop_node, name)
    shutil.rmtree(cluster.directory / name / "data")
    await start_holder(cluster, name)
    # A leader hardly waits for the key of a holder whose last request has failed.
    for url in cluster.operator_urls:
        operator = OperatorClient([url], cluster.operator_token, transport)
        await poll_until(operator.get_cluster, lambda x: all(h.is_ready for h in x.key_holders))
    devices = await invite_cohort(job, job.job_id)
    await asyncio.gather(*(device.abort_update() for device in others))

    await open_round(job, devices)

    assert devices[0].assignment.secure.descriptor.holder_indices == [0, 1, 2, 3]
    await devices[0].upload_values(MODEL)
    name = cluster.key_holder_names[1]
    await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
    await start_holder(cluster, name)
    await asyncio.gather(*(device.upload_values(MODEL) for device in devices[1:]))
    await job.wait_for_values(1)
    assert (await job.operator.get_manifest(job.job_id, 1)).round_id == 2


@mark_known_bug("recovered-holder-is-omitted-from-retries")
async def test_retry_with_new_devices_includes_a_holder_with_an_empty_disk(cluster, transport):
    job = await create_job(Job(cluster, transport), PrivacyConfig(50, 1e-6, round_count=5))
    await job.open_round()
    await job.report_updates((MODEL, 1))
    await job.wait_for_round_end()
    name = cluster.key_holder_names[0]
    await asyncio.to_thread(cluster.stop_node, name)
    shutil.rmtree(cluster.directory / name / "data")
    await start_holder(cluster, name)

    manifest = await publish_zeros(job, 1)

    with expect_bug():
        assert manifest.secure.descriptor.holder_indices == [0, 1, 2, 3]


@mark_known_bug("lost-sum-blocks-private-fleet")
async def test_devices_that_the_holders_admit_after_a_lost_sum_are_invited(cluster, transport):
    privacy = PrivacyConfig(50, 1e-6, round_count=9, min_separation=2)
    job = await create_job(Job(cluster, transport), privacy)
    await publish_zeros(job, 1)
    first_devices = job.devices
    job.replace_devices()
    await lose_sum(job)
    status, _ = await decline_round(job)
    assert "in one of 2 consecutive sums, even lost ones" in status.blocked_reason

    job.devices = first_devices
    await job.operator.resume_job(job.job_id)
    opening = asyncio.create_task(job.open_round())
    await asyncio.wait([opening], timeout=5)

    with expect_bug():
        assert not opening.cancel()
