"""A deployment whose key holders and enrollment backend keep their own private keys."""

import asyncio
import secrets
import shutil
import signal
import ssl

import aiohttp
import pytest

from rookfl.cluster.local import choose_loopback_address
from rookfl.core.settings.secure import SecureAggregationConfig
from rookfl.protocol.errors import RefusalError
from testkit.deployment import DELTA, Deployment, run_rookfl
from testkit.jobs import WAIT_TIMEOUT_SECONDS, create_config, send_request

DEVICE_COUNT = 4


async def create_key(path):
    return (await run_rookfl("signing-key", path)).strip()


async def add_key_holders(deployment):
    """Each holder creates its key on its own host."""
    paths = [deployment.root / f"hosts/k{index}/secrets/signing.key" for index in range(4)]
    paths.append(deployment.root / "backend/enrollment.key")
    *holder_keys, enrollment_key = await asyncio.gather(*map(create_key, paths))
    deployment.inventory["enrollment_keys"] = [enrollment_key]
    deployment.inventory["key_holders"] = {
        f"k{index}": {
            "holder_index": index,
            "host": choose_loopback_address(),
            "public_keys": [key],
        }
        for index, key in reversed(list(enumerate(holder_keys)))
    }
    await deployment.generate_files()
    deployment.copy_files()
    await asyncio.to_thread(deployment.hosts.start)


async def create_secure_job(deployment):
    job = await deployment.connect_job()

    class BackendFiles(type(job.cluster)):
        enrollment_key = (deployment.root / "backend/enrollment.key").read_text()

    job.cluster = BackendFiles(deployment.directory)
    config = create_config(DEVICE_COUNT, DEVICE_COUNT, secure_aggregation=SecureAggregationConfig())
    await job.create(config)
    return job


async def run_round(job, version):
    """Return the public keys of the holders that took part."""
    await job.open_round()
    await job.report_updates(*[(DELTA, 1)] * DEVICE_COUNT)
    await job.wait_for_values(version)
    descriptor = job.devices[0].assignment.secure.descriptor
    return [key.signing_key.hex() for key in descriptor.attempt_keys]


async def wait_for_holders(operator, expected_states):
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while True:
            holders = (await operator.get_cluster()).key_holders
            if [holder.is_ready for holder in holders] == expected_states:
                return holders
            await asyncio.sleep(0.1)


async def test_key_holders_join_a_running_deployment_and_rotate_their_keys(tmp_path):
    async with Deployment(tmp_path, coordinator_count=1, aggregator_count=2) as deployment:
        plain_job = await deployment.connect_job()
        await plain_job.create(create_config(DEVICE_COUNT, DEVICE_COUNT))
        operator, inventory = plain_job.operator, deployment.inventory
        secure_config = create_config(4, 4, secure_aggregation=SecureAggregationConfig())
        with pytest.raises(RefusalError, match="needs key holders"):
            await (await deployment.connect_job()).create(secure_config)

        inventory["require_secure_aggregation"] = True
        await add_key_holders(deployment)
        await wait_for_holders(operator, [True] * 4)
        assert not list(deployment.directory.rglob("signing.key"))
        assert not list(deployment.directory.rglob("enrollment.key"))
        # The leader seldom looks at a job without devices.
        check_ins = asyncio.create_task(plain_job.devices[0].join_round())
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while not (status := await operator.get_job(plain_job.job_id)).blocked_reason:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
        check_ins.cancel()
        assert "require_secure_aggregation" in status.blocked_reason
        with pytest.raises(RefusalError, match="require_secure_aggregation"):
            await (await deployment.connect_job()).create(create_config(4, 4))
        job = await create_secure_job(deployment)
        await run_round(job, 1)
        model_file = await operator.get_model(job.job_id, 0)
        evaluation = await operator.start_evaluation(job.job_id, model_file)
        assert evaluation.candidate.job_id.startswith("file-")
        await operator.stop_job(job.job_id)

        # A holder that changes its key too early is left out, and the cluster status says why.
        new_key = await create_key(tmp_path / "new.key")
        shutil.move(tmp_path / "new.key", tmp_path / "hosts/k1/secrets/signing.key")
        await deployment.restart_node("k1")
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while new_key not in await deployment.run_command("node", "list"):  # noqa: ASYNC110
                await asyncio.sleep(0.1)
        url, token = deployment.files.operator_urls[0], deployment.files.monitoring_token
        metrics = await send_request(job.transport, "GET", f"{url}/metrics", token)
        assert b'rookfl_cluster_key_holder_ready{node="k1"} 0.0' in metrics.body
        page = await send_request(job.transport, "GET", f"{url}/dashboard/content", token)
        assert b"k1 is not ready" in page.body

        inventory["key_holders"]["k1"]["public_keys"].append(new_key)
        (tmp_path / "backend/enrollment.key").unlink()
        inventory["enrollment_keys"].append(await create_key(tmp_path / "backend/enrollment.key"))
        (deployment.directory / "secrets/k2.access.token").unlink()
        await deployment.generate_files()
        deployment.copy_files()
        for name in ("k1", "k2", "k3"):
            deployment.hosts.stop_node(name, signal.SIGTERM)
        await asyncio.to_thread(deployment.hosts.start)
        deployment.hosts.stop_node("k0")
        await wait_for_holders(operator, [False, True, True, True])
        assert new_key in await run_round(await create_secure_job(deployment), 1)


async def test_old_ca_is_retired_only_once_no_key_holder_uses_it(tmp_path):
    async with Deployment(tmp_path, coordinator_count=1, aggregator_count=2) as deployment:
        await add_key_holders(deployment)
        await deployment.run_command("certificate", "add-ca")
        await deployment.run_command("certificate", "renew", "--force")
        deployment.copy_files([*deployment.files.node_names, "k0", "k1", "k3"])
        for name in reversed(deployment.files.node_names):
            await asyncio.to_thread(deployment.hosts.stop_node, name)
        await asyncio.to_thread(deployment.hosts.start)
        deployment.hosts.stop_node("k3")
        output = await deployment.run_command("certificate", "retire-ca", expected_code=1)
        assert "do not use the newest CA yet: k2, k3 (no answer);" in output
        assert "k2" in await deployment.run_command("certificate", "status")

        deployment.copy_files(["k2"])
        await asyncio.to_thread(deployment.hosts.start)
        await deployment.run_command("certificate", "retire-ca")


async def test_certificate_of_a_key_holder_opens_no_internal_port(create_cluster):
    cluster = create_cluster(
        coordinator_count=1, aggregator_count=2, use_tls=True, use_key_holders=True
    )
    await run_rookfl("certificate", "renew", "--cluster", cluster.directory)
    config = cluster.read_node_config("coordinator-0")
    urls = config.etcd_endpoints[0] + "/version", config.peer_listener.url + "/health/ready"

    async def is_answered(url, tls):
        context = ssl.create_default_context(cafile=cluster.ca_file)
        context.load_cert_chain(tls.certificate_file, tls.key_file)
        try:
            async with aiohttp.ClientSession() as session, session.get(url, ssl=context):
                return True
        except aiohttp.ClientError:
            return False

    for url in urls:
        assert await is_answered(url, config.peer_tls)
        assert not await is_answered(url, cluster.read_holder_config("key-holder-0").tls)

    token = await run_rookfl(
        *("token", "phone", "--cluster", cluster.directory),
        *("--device-public-key", secrets.token_hex(32)),
    )
    async with aiohttp.ClientSession() as session:
        url = f"{cluster.device_urls[0]}/v1/jobs/absent/latest"
        context = ssl.create_default_context(cafile=cluster.ca_file)
        for text, status in [(token.strip(), 404), ("e" + token.strip(), 401)]:
            headers = {"Authorization": f"Bearer {text}"}
            async with session.get(url, headers=headers, ssl=context) as response:
                assert response.status == status
