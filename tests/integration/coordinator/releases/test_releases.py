"""Releases on a real cluster: rollouts, withdrawal, pins, backups and the JavaScript client."""

import asyncio
import json
import subprocess

import pytest
from playwright.async_api import expect

from rookfl.client import DeviceClient, RefusalError, RetryableError
from rookfl.cluster.backup.expiry import expire_blobs
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from testkit.jobs import Device, decode_values, send_request
from testkit.operations import delete_job, run_command
from tests.integration.client.device_programs import JAVASCRIPT_CLIENT
from tests.integration.coordinator.blobs import publish_versions
from tests.integration.coordinator.dashboard.browser import (
    assert_no_horizontal_overflow,
    open_job,
    sign_in,
)
from tests.integration.operators import create_named_client, list_etcd_keys
from tests.programs import require_program

RETENTION = {"retention": {"recent_version_count": 4, "versions_per_doubling": 0}}


async def fetch_release(job):
    """Return the release number, and the version that the downloaded model shows."""
    client = Device(job, "app").client
    reply = await client.get_release()
    return reply.release, decode_values(await client.download_model(reply.model))["b"][0] - 10


async def test_staged_rollout_and_withdrawal_only_raise_numbers(create_job):
    job = await create_job(1, 1)
    await publish_versions(job, 2)
    devices = [Device(job, f"app-{index}") for index in range(100)]

    async def read_releases():
        replies = await asyncio.gather(*(device.client.get_release() for device in devices))
        return [(reply.release, reply.model and reply.model.version) for reply in replies]

    async def run_release(name, *options, expected_code=0):
        arguments = "release", name, job.job_id, *options
        return await run_command(job, *arguments, expected_code=expected_code)

    assert set(await read_releases()) == {(0, None)}
    assert "serves release 1 (version 1" in await run_release(
        "create", "--version=1", "--skip-gate"
    )
    assert set(await read_releases()) == {(1, 1)}
    await run_release("create", "--version=2", "--percentage=25", "--skip-gate")
    staged = await read_releases()
    assert set(staged) == {(1, 1), (2, 2)}
    # This device has had the staged release under another ID.
    token = devices[staged.index((1, 1))].token
    with DeviceClient(job.cluster.device_urls, job.job_id, token, highest_release=2) as client:
        assert client.get_release().release == 2
    await run_release("rollout", "--release=2", "--percentage=75")
    log = await run_command(job, "audit", "list", job.job_id, "--count=1")
    assert "releases.2.percentage: 25.0 -> 75.0" in log
    assert staged.count((2, 2)) < (await read_releases()).count((2, 2)) < 100
    assert "staged at 75%" in await run_command(job, "job", "status", job.job_id)
    output = await run_release("withdraw", "--release=1", expected_code=1)
    assert "withdraw release 2 first, and then release 3" in output
    await run_release("withdraw", "--release=2")
    assert set(await read_releases()) == {(3, 1)}
    states = [line.split()[1] for line in (await run_release("list")).splitlines()[1:]]
    assert states == ["superseded", "withdrawn", "served"]
    assert (await devices[0].client.get_latest_version()).version == 2

    arguments = job.cluster.device_urls, job.job_id, devices[0].token
    with DeviceClient(*arguments) as client:
        assert client.download_tensors(client.get_release().model)["b"] == [11]
        assert (client.highest_release, client.highest_version) == (3, 0)
    with (
        DeviceClient(*arguments, highest_release=4, retry_timeout_seconds=1) as client,
        pytest.raises(RetryableError, match="highest_release is 4"),
    ):
        client.get_release()


async def test_invalid_commands_are_refused_and_a_retry_has_no_effect(create_job):
    job = await create_job(1, 1)
    await publish_versions(job, 1)

    async def post_command(path, body, headers=None):
        url = f"{job.cluster.operator_urls[0]}/v1/jobs/{job.job_id}/releases{path}"
        body = body if path else body | {"skip_gate": True}
        token, content = job.cluster.operator_token, json.dumps(body).encode()
        return await send_request(job.transport, "POST", url, token, headers, content)

    for _ in range(2):
        reply = await post_command("", {"version": 0, "percentage": 50}, {"Idempotency-Key": "k"})
        assert [item["number"] for item in reply.json["releases"]] == [1]
    for path, body, status, code, message in [
        ("", {"version": 2}, 404, "not_found", "has no version 2"),
        ("", {"version": 0, "source_job_id": "absent"}, 404, "unknown_job", "absent"),
        ("", {"version": 0}, 400, "invalid_request", "already release 1"),
        ("", {"version": 1, "percentage": 0}, 400, "invalid_request", "percentage"),
        ("", {"version": 1, "percentage": 101}, 400, "invalid_request", "percentage"),
        ("", {"version": 1, "percent": 5}, 400, "invalid_request", "percent"),
        ("", {"version": 1, "percentage": 5}, 400, "invalid_request", "complete or withdraw"),
        ("/rollout", {"release": 1, "percentage": 49}, 400, "invalid_request", "at least 50"),
        ("/withdraw", {}, 400, "invalid_request", "release"),
    ]:
        (await post_command(path, body)).assert_refusal(status, code, message)
    [release] = (await job.operator.get_job(job.job_id)).releases
    assert release.percentage == 50


async def test_released_versions_survive_pruning_retention_and_deletion(create_job):
    job, source = await create_job(1, 1), await create_job(1, 1)
    await asyncio.gather(publish_versions(job, 8), publish_versions(source, 8))
    operator = job.operator
    await operator.release_version(job.job_id, 1, skip_gate=True)
    await operator.release_version(job.job_id, 2, source_job_id=source.job_id, skip_gate=True)
    for job_id, version in [(job.job_id, 1), (source.job_id, 2)]:
        assert (await operator.prune_job(job_id, 4)).kept_versions == (version,)
        assert (await operator.update_config(job_id, RETENTION)).kept_versions == (version,)
    with pytest.raises(RefusalError, match="is pruned"):
        await operator.release_version(job.job_id, 3, source_job_id=source.job_id, skip_gate=True)
    with pytest.raises(RefusalError, match="serves version 2"):
        await delete_job(source)
    assert await fetch_release(job) == (2, 2)

    withdrawn = (await job.devices[0].client.get_release()).model
    await operator.withdraw_release(job.job_id, 2)
    assert await fetch_release(job) == (3, 1)
    assert (await operator.prune_job(source.job_id, 5)).kept_versions == ()
    # Only a linearizable read brings an aggregator up to date at once, and a download is none.
    url = withdrawn.url.partition("/models/")[0] + "/released"
    await send_request(job.transport, "GET", url, job.devices[0].token)
    with pytest.raises(RefusalError, match="not_found"):
        await job.devices[0].client.download_model(withdrawn)

    await operator.release_version(job.job_id, 6, source_job_id=source.job_id, skip_gate=True)
    await operator.release_version(job.job_id, 7, skip_gate=True)
    with pytest.raises(RefusalError, match="after a withdrawal"):
        await delete_job(source)
    await operator.withdraw_release(job.job_id, 5)
    assert await fetch_release(job) == (6, 6)
    await operator.withdraw_release(job.job_id, 6)
    await delete_job(source)
    assert await fetch_release(job) == (7, 1)

    config = (await operator.get_job(job.job_id)).config
    await delete_job(job)
    assert await list_etcd_keys(job.cluster, f"outbox/{job.job_id}/") == []
    await job.create(config)
    await operator.release_version(job.job_id, 0, skip_gate=True)
    assert await fetch_release(job) == (10, 0)


async def test_restore_serves_the_release_above_every_lost_number(create_job, tmp_path):
    job, source = await create_job(1, 1), await create_job(1, 1)
    await publish_versions(source, 7)
    operator = job.operator
    # This backup of the source has no pin.
    await back_up_job(operator, source.job_id, tmp_path)
    await operator.release_version(job.job_id, 1, source_job_id=source.job_id, skip_gate=True)
    await back_up_job(operator, job.job_id, tmp_path)
    await operator.release_version(job.job_id, 2, source_job_id=source.job_id, skip_gate=True)

    async def run_restore(restored, *options, expected_code=0):
        arguments = "backup", "restore", tmp_path, restored.job_id, *options
        return await run_command(job, *arguments, expected_code=expected_code)

    await delete_job(job)
    await delete_job(source)
    for restored in (job, source):
        expire_blobs(tmp_path, restored.job_id)
    assert "--serve-release 1" in await run_restore(job, expected_code=1)
    options = ["--serve-release=1"]
    output = await run_restore(job, *options, expected_code=1)
    assert f"version 1 of job {source.job_id}), whose model the cluster lacks" in output
    await run_restore(source)
    await run_restore(job, *options)
    assert (await operator.update_config(source.job_id, RETENTION)).kept_versions == (0, 1)
    number, version = await fetch_release(job)
    assert number > 2 and version == 1

    # Another job with the source's ID has other models under the same version numbers.
    await delete_job(job)
    config = (await operator.get_job(source.job_id)).config
    await delete_job(source)
    await source.create(config, {"a": [7, 7], "b": [7]})
    await publish_versions(source, 1)
    assert "the cluster lacks" in await run_restore(job, *options, expected_code=1)
    await run_restore(job, *options, "--withdraw-missing-releases")
    release = await job.devices[0].client.get_release()
    assert release.release > number and release.model is None


async def test_restore_withdraws_the_releases_after_the_named_one(create_job, tmp_path):
    job = await create_job(1, 1)
    await publish_versions(job, 2)
    for version in (1, 2):
        await job.operator.release_version(job.job_id, version, skip_gate=True)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    await restore_job(job.operator, job.job_id, tmp_path, served_release=1)
    number, version = await fetch_release(job)
    assert number > 2 and version == 1
    assert (await job.operator.withdraw_release(job.job_id, number)).releases[-1].model is None


async def test_release_has_no_control_variates(create_job):
    job = await create_job(1, 1, control_variates=True)
    await job.operator.release_version(job.job_id, 0, skip_gate=True)
    client = job.devices[0].client
    assert set(decode_values(await client.download_model((await client.get_release()).model))) == {
        "a",
        "b",
    }


async def test_job_can_serve_only_its_releases(create_job):
    job = await create_job(1, 1, serves_latest=False)
    await publish_versions(job, 2)
    await job.operator.release_version(job.job_id, 1, skip_gate=True)
    assert await fetch_release(job) == (1, 1)
    with pytest.raises(RefusalError, match=r"forbidden.*serves_latest"):
        await job.devices[0].client.get_latest_version()


async def test_javascript_client_fetches_the_release(create_job):
    job = await create_job(1, 1)
    await publish_versions(job, 2)
    options = {"entryUrls": job.cluster.device_urls, "jobId": job.job_id}
    options["token"] = job.devices[0].token
    script = f"""
        import {{ DeviceClient }} from {json.dumps(JAVASCRIPT_CLIENT.as_uri())};
        const client = new DeviceClient({json.dumps(options)});
        const {{ release, model }} = await client.getRelease();
        const values = model && [...(await client.downloadModel(model)).get("b").values];
        console.log(JSON.stringify([release, client.state.highest_release, values]));
    """

    async def run_script():
        command = require_program("node"), "--input-type=module", "-e", script
        return json.loads(await asyncio.to_thread(subprocess.check_output, command, timeout=120))

    assert await run_script() == [0, 0, None]
    await job.operator.release_version(job.job_id, 1, skip_gate=True)
    assert await run_script() == [1, 1, [11]]


async def test_dashboard_lists_the_releases(create_job, pages):
    job = await create_job(1, 1)
    await job.operator.release_version(job.job_id, 0, skip_gate=True)
    await job.operator.withdraw_release(job.job_id, 1)
    await job.operator.release_version(job.job_id, 0, percentage=5, skip_gate=True)
    name, *_, trainer = await create_named_client(job, "trainer")
    await trainer.extend_rollout(job.job_id, 3, 12.5)
    operators = f"operator.token; extended by {name}"
    assert operators in await run_command(job, "release", "list", job.job_id)
    for page in pages:
        await open_job(page, job)
        await expect(page.locator("#releases .pill")).to_have_text(
            ["staged", "served", "withdrawn"]
        )
        rollouts = page.locator("#releases [data-label=Rollout]")
        await expect(rollouts).to_have_text(["12.5%", "87.5%", "0%"])
        # The monitoring token cannot read the audit log either.
        await expect(page.locator("#releases")).not_to_contain_text("operator.token")
        await page.get_by_role("button", name="Sign out").click()
        await sign_in(page, page.url, job.cluster.operator_token)
        names = page.locator("#releases [data-label=Operator]")
        await expect(names).to_have_text([operators, "operator.token", "operator.token"])
        await assert_no_horizontal_overflow(page)

    events = pages[0].locator("#events")
    await job.operator.withdraw_release(job.job_id, 3)
    await expect(events).to_contain_text(
        f"job {job.job_id} serves release 4 (no model); release 3 was withdrawn"
    )
    await job.open_round()
    await job.report_updates([{"a": [1, 1], "b": [1]}])
    await job.wait_for_values(1)
    await job.operator.roll_back_job(job.job_id, 0)
    await expect(events).to_contain_text(f"job {job.job_id} was rolled back as version 2")
