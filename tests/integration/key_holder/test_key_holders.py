"""Real key holders, called as aggregators and coordinators call them."""

import asyncio
import contextlib
import secrets
import shutil
import signal
import ssl

import aiohttp
import numpy as np
import pytest
from msgspec import structs

from rookfl.auth.enrollment import issue_enrolled_token
from rookfl.auth.signing_keys import create_signing_key, ensure_signing_key
from rookfl.auth.tokens import issue_device_token
from rookfl.core.masking.descriptor import Attempt
from rookfl.node.key_holders import client as client_module
from rookfl.node.key_holders import messages
from rookfl.node.key_holders.client import AttemptLostError, open_key_holder_client
from rookfl.node.key_holders.monitor import KeyHolderMonitor
from rookfl.protocol.errors import RefusalError, UnavailableError
from testkit.key_holders import HolderCluster, create_device_report
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.waiting import WAIT_TIMEOUT_SECONDS, wait_until
from tests.integration.key_holder import holder_harness
from tests.integration.key_holder.holder_harness import POLICY, Harness

holder_cluster = holder_harness.holder_cluster
holders = holder_harness.holders


async def test_mask_sums_cover_exactly_the_listed_reports(holders):
    descriptor = await holders.open_attempt(slice_count=3)
    descriptor.verify_keys(
        [list(map(bytes.fromhex, keys)) for keys in holders.cluster.key_holder_public_keys]
    )
    reports = holders.create_reports(descriptor, 200)
    await holders.register_reports(descriptor, reports[:180] + reports[:5])
    # The list omits 10 registered reports, and adds 20 that no holder has seen.
    await asyncio.gather(*(holders.check_unmasking(descriptor, reports[10:]) for _ in range(3)))
    await holders.check_unmasking(descriptor, reports[:9:-1])


@pytest.mark.parametrize(
    ("slices", "weights", "message"),
    [
        ([0] * 7, [1] * 7, "has 7 updates; min_update_count is 8"),
        ([0] * 8 + [1], [1] * 9, "slice 1 has 1 updates; min_slice_update_count is 4"),
        ([0] * 9, [1] * 8 + [2**52], "effective size of 1.0; min_effective_size is 3"),
    ],
)
async def test_list_that_isolates_devices_is_refused(holders, slices, weights, message):
    descriptor = await holders.open_attempt(slice_count=2)
    reports = [
        holders.create_report(descriptor, f"d{index}", slice_index=slice_index, weight=weight)
        for index, (slice_index, weight) in enumerate(zip(slices, weights, strict=True))
    ]
    await holders.check_refusal(descriptor, reports, message)
    with pytest.raises(AttemptLostError, match=message):
        await holders.endorse_list(descriptor, reports)


async def test_quorum_below_the_policy_gets_no_keys(holders):
    with pytest.raises(AttemptLostError, match="quorum is 7; the key holder's min_update_count"):
        await holders.client.create_attempt_keys(Attempt("job", 1, 0, "digest"), 7)


async def test_repeated_report_or_device_is_refused(holders):
    descriptor = await holders.open_attempt()
    reports = holders.create_reports(descriptor)
    await holders.check_refusal(descriptor, [*reports, reports[0]], "a report twice")
    second_report = holders.create_report(descriptor, "d0")
    await holders.check_refusal(descriptor, [*reports, second_report], "a device twice")
    await holders.check_unmasking(descriptor, reports)


async def test_uncertified_device_is_refused(holders):
    descriptor, cluster = await holders.open_attempt(), holders.cluster
    reports = holders.create_reports(descriptor)
    replayed_token = issue_enrolled_token(cluster.enrollment_key, "x", secrets.token_bytes(32))
    invalid_reports = {
        "none of the node file's enrollment_keys": create_device_report(
            descriptor, create_signing_key(), "x"
        ),
        "signed with EdDSA": holders.create_report(
            descriptor, "x", token=issue_device_token(cluster.device_key, "x")
        ),
        "signature of the device": holders.create_report(descriptor, "x", token=replayed_token),
        "expired": holders.create_report(descriptor, "x", lifetime=-3600),
    }
    for message, report in invalid_reports.items():
        with pytest.raises(RefusalError, match=message):
            await holders.register_reports(descriptor, [report])
        await holders.check_refusal(descriptor, [*reports, report], message)


async def test_holder_that_refuses_every_device_is_not_ready(holders):
    descriptor, monitor = await holders.open_attempt(), KeyHolderMonitor(holders.client)
    polling = asyncio.create_task(monitor.run())

    def list_problems():
        return [status.problem for status in monitor.list_statuses() if not status.is_ready]

    for index in range(8):
        report = create_device_report(descriptor, create_signing_key(), f"d{index}")
        with pytest.raises(RefusalError, match="enrollment_keys"):
            await holders.register_reports(descriptor, [report])
    await wait_until(lambda: len(list_problems()) == 4)
    assert all("enrollment_keys" in problem for problem in list_problems())
    await holders.register_reports(descriptor, holders.create_reports(descriptor))
    await wait_until(lambda: not list_problems())
    polling.cancel()


async def test_holder_without_a_new_enrollment_key_counts_as_down_and_is_named(
    tmp_path, monkeypatch
):
    # The result must not depend on which holder answers last.
    monkeypatch.setattr(client_module, "_FOURTH_REGISTRATION_SECONDS", WAIT_TIMEOUT_SECONDS)
    cluster = HolderCluster.create(tmp_path, use_key_holders=True, holder_policy=POLICY)
    config, key_path = cluster.read_node_config("aggregator-0"), tmp_path / "new.key"
    (old_key,), new_key = config.enrollment_keys, ensure_signing_key(key_path)
    for name in cluster.key_holder_names[:3]:
        path = tmp_path / name / "node.toml"
        path.write_text(path.read_text().replace(f'"{old_key}"', f'"{old_key}", "{new_key}"'))
    with cluster:
        async with open_key_holder_client(config) as client:
            config.enrollment_keys.append(new_key)
            holders = Harness(cluster, client)
            descriptor = await holders.open_attempt()
            reports = holders.create_reports(descriptor)
            await holders.register_reports(descriptor, reports)
            assert (await client.fetch_status(3)).problem is None
            for index in range(4):
                reports.append(create_device_report(descriptor, key_path.read_text(), f"n{index}"))
                await holders.register_reports(descriptor, [reports[-1], reports[index]])
            problems = [(await client.fetch_status(index)).problem for index in range(4)]
            assert problems[:3] == [None] * 3
            assert new_key in problems[3]
            with pytest.raises(RefusalError, match="enrollment_keys"):
                await holders.send_list(3, descriptor, reports)
            await holders.check_unmasking(descriptor, reports)

            holders.base_digest = secrets.token_hex(32)
            descriptor = await holders.open_attempt(2, 1)
            old_report = holders.create_report(descriptor, "d0")
            report = create_device_report(descriptor, key_path.read_text(), "n0")
            for item, index in (old_report, 3), (report, 0):
                header, envelopes = item.entry
                damaged = envelopes | {index: envelopes[1]}
                with pytest.raises(RefusalError, match=f"key holder {index} refused"):
                    await client.register_report(descriptor, header, damaged, item.device_id)
            cluster.stop_node("key-holder-0", signal.SIGKILL)
            with pytest.raises(UnavailableError, match="fewer than 3 key holders"):
                await holders.register_reports(descriptor, [report])
            config.enrollment_keys.remove(new_key)
            await holders.register_reports(descriptor, holders.create_reports(descriptor))
            assert (await client.fetch_status(3)).problem is None


@pytest.fixture
async def rotating_holders(tmp_path):
    """Holders 0 and 1 remove the public key of leaked.key at their next restart."""
    cluster = HolderCluster.create(tmp_path, use_key_holders=True, holder_policy=POLICY)
    config, key_path = cluster.read_node_config("aggregator-0"), tmp_path / "leaked.key"
    (kept_key,), leaked_key = config.enrollment_keys, ensure_signing_key(key_path)
    config.enrollment_keys.append(leaked_key)
    paths = [tmp_path / name / "node.toml" for name in cluster.key_holder_names]
    for path in paths:
        path.write_text(path.read_text().replace(f'"{kept_key}"', f'"{kept_key}", "{leaked_key}"'))
    with cluster:
        async with open_key_holder_client(config) as client:
            holders = Harness(cluster, client)
            for path in paths[:2]:
                path.write_text(path.read_text().replace(f', "{leaked_key}"', ""))
            yield holders


async def test_holder_that_removed_an_enrollment_key_is_not_overruled(
    rotating_holders, tmp_path, monkeypatch
):
    # The result must not depend on which holder answers last.
    monkeypatch.setattr(client_module, "_FOURTH_REGISTRATION_SECONDS", WAIT_TIMEOUT_SECONDS)
    holders, key_path = rotating_holders, tmp_path / "leaked.key"
    leaked_key = ensure_signing_key(key_path)
    await holders.restart_holders(0)
    descriptor = await holders.open_attempt()
    reports = holders.create_reports(descriptor)
    await holders.register_reports(descriptor, reports)
    report = create_device_report(descriptor, key_path.read_text(), "leaked")
    with pytest.raises(RefusalError, match="key holder 0 refused"):
        await holders.register_reports(descriptor, [report])
    assert f"has removed {leaked_key}" in (await holders.client.fetch_status(0)).problem
    await holders.restart_holders(1)
    await holders.check_unmasking(descriptor, reports)


@pytest.mark.parametrize(
    "case",
    [
        "consecutive_reports",
        pytest.param("unrecorded_key", marks=mark_known_bug("removed-enrollment-key-is-overruled")),
        "late_reply",
    ],
)
async def test_removed_enrollment_key_is_refused(rotating_holders, tmp_path, monkeypatch, case):
    holders, key = rotating_holders, (tmp_path / "leaked.key").read_text()
    await holders.restart_holders(0, erase_disk=case == "unrecorded_key")
    descriptor = await holders.open_attempt()
    send_request, delays = holders.client.connections[0].send_request, [2]

    async def send_delayed_request(*arguments):
        await asyncio.sleep(delays.pop() if delays else 0.3)
        return await send_request(*arguments)

    if case == "late_reply":
        monkeypatch.setattr(holders.client.connections[0], "send_request", send_delayed_request)
    else:
        monkeypatch.setattr(client_module, "_FOURTH_REGISTRATION_SECONDS", WAIT_TIMEOUT_SECONDS)
    for index in range(20):
        report = create_device_report(descriptor, key, f"leaked-{index}")
        with (
            expect_bug() if case == "unrecorded_key" else contextlib.nullcontext(),
            pytest.raises(RefusalError, match="key holder 0 refused"),
        ):
            await holders.register_reports(descriptor, [report])


async def test_invalid_token_is_not_blamed_on_a_missing_enrollment_key(holders, tmp_path):
    descriptor, key_path = await holders.open_attempt(), tmp_path / "new.key"
    caller_keys = [ensure_signing_key(key_path)]
    for key, lifetime in [(create_signing_key(), 3600), (key_path.read_text(), -3600)]:
        header, envelopes = create_device_report(descriptor, key, "x", lifetime=lifetime).entry
        report = messages.SealedReport(header.encode(), envelopes[0], "x")
        request = messages.RegisterReports(descriptor, [report], caller_keys)
        result = messages.RegistrationResult(*(await holders.send_request(0, request))[0])
        assert result.refusal
        assert not result.lacks_enrollment_key


async def test_report_of_another_device_is_refused(holders):
    descriptor = await holders.open_attempt()
    report = holders.create_report(descriptor, "owner")
    for _ in range(2):
        with pytest.raises(RefusalError, match="token of another device"):
            await holders.register_reports(descriptor, [report._replace(device_id="other")])
        await holders.register_reports(descriptor, [report])


async def test_one_device_registers_a_limited_number_of_reports(holders):
    descriptor = await holders.open_attempt()
    reports = [holders.create_report(descriptor, "same") for _ in range(9)]
    await holders.register_reports(descriptor, reports[:8])
    with pytest.raises(RefusalError, match="has made 8 reports"):
        await holders.register_reports(descriptor, reports[8:])


async def test_second_list_is_refused(holders):
    descriptor = await holders.open_attempt()
    reports = holders.create_reports(descriptor, 10)
    await holders.register_reports(descriptor, reports)
    signatures = {i: await holders.send_list(i, descriptor, reports) for i in range(4)}
    await holders.check_refusal(descriptor, reports[1:], "another list is endorsed")
    await holders.client.fetch_mask_sums(descriptor, signatures)
    await holders.check_refusal(descriptor, reports[1:], "another list is endorsed")
    changed_descriptor = structs.replace(descriptor, plan="[]")
    await holders.check_refusal(changed_descriptor, reports, "belongs to another descriptor")


async def test_sums_need_three_endorsements_of_the_same_list(holders):
    descriptor = await holders.open_attempt()
    reports = holders.create_reports(descriptor, 10)
    signatures = {i: await holders.send_list(i, descriptor, reports) for i in (0, 2)}
    other_signature = await holders.send_list(1, descriptor, reports[1:])
    for index, given_signatures, message in [
        (0, signatures, "2 of the attempt's key holders endorsed"),
        (0, signatures | {1: other_signature}, "signature of key holder 1 is invalid"),
        (0, signatures | {3: signatures[0]}, "signature of key holder 3 is invalid"),
        (3, signatures, "no list is endorsed"),
    ]:
        with pytest.raises(RefusalError, match=message):
            await holders.send_request(index, messages.ReleaseSums(descriptor, given_signatures))


async def test_attempts_with_equal_counts_yield_one_list(holders):
    first, second = await holders.open_attempt(1), await holders.open_attempt(2)
    reports = holders.create_reports(first)
    for index in range(4):
        await holders.send_list(index, first, reports)
    others = [holders.create_report(second, f"new{index}") for index in range(8)]
    await holders.check_refusal(second, others, "same base version")


async def test_count_changes_with_an_endorsement_and_with_a_lost_disk(holders):
    async def read_counts(round_id):
        descriptor = await holders.open_attempt(round_id)
        return np.array([key.endorsement_count for key in descriptor.attempt_keys])

    initial_counts = await read_counts(1)
    descriptor = await holders.open_attempt(2)
    await holders.send_list(0, descriptor, holders.create_reports(descriptor))
    await holders.restart_holders(0, 1)
    await holders.restart_holders(3, erase_disk=True)
    await asyncio.gather(*map(holders.client.fetch_status, range(4)))
    changes = await read_counts(3) - initial_counts
    assert list(changes[:3]) == [1, 0, 0]
    assert abs(changes[3]) > 1


@pytest.mark.parametrize("endorser_indices", [(0, 1, 2, 3), (0, 1, 2)])
async def test_device_is_in_at_most_one_sum_of_a_model(holders, endorser_indices):
    first = await holders.open_attempt()
    first_reports = holders.create_reports(first, 12)
    for index in endorser_indices:
        await holders.send_list(index, first, first_reports)
    await holders.restart_holders(0)
    await holders.restart_holders(1, erase_disk=True)
    await asyncio.gather(*map(holders.client.fetch_status, range(4)))
    holders.job_id += "-other"
    second = await holders.open_attempt(base_version=7)
    repeated = holders.create_reports(second, 12)
    others = [holders.create_report(second, f"new{index}") for index in range(8)]
    for report in repeated:
        with pytest.raises(RefusalError, match="in an earlier sum of the same model"):
            await holders.register_reports(second, [report])
    assert (await holders.client.fetch_status(0)).problem is None
    assert all(connection.is_accepting for connection in holders.client.connections)
    for reports in repeated, [*others, repeated[0]]:
        with pytest.raises(AttemptLostError, match="in an earlier sum of the same model"):
            await holders.endorse_list(second, reports)
    await holders.check_unmasking(second, others)


async def test_concurrent_attempts_on_one_model_cannot_share_a_device(holders):
    other_job = Harness(holders.cluster, holders.client)
    other_job.base_digest = holders.base_digest
    first, second = await holders.open_attempt(), await other_job.open_attempt()
    reports = other_job.create_reports(second)
    await other_job.register_reports(second, reports)
    first_reports = holders.create_reports(first)
    for index in range(4):
        await holders.send_list(index, first, first_reports)
    await other_job.check_refusal(second, reports, "in an earlier sum of the same model")


async def test_holder_that_is_restored_from_a_copy_states_no_earlier_count(holders, tmp_path):
    directory = holders.cluster.directory / "key-holder-0/data"
    first = await holders.open_attempt()
    shutil.copytree(directory, tmp_path / "copy")
    await holders.send_list(0, first, holders.create_reports(first))
    holders.cluster.stop_node("key-holder-0")
    shutil.copytree(tmp_path / "copy", directory, dirs_exist_ok=True)
    await asyncio.to_thread(holders.cluster.start)
    await asyncio.gather(*map(holders.client.fetch_status, range(4)))

    key = (await holders.open_attempt(2)).attempt_keys[0]
    assert key.holder_index == 0
    assert key.endorsement_count > first.attempt_keys[0].endorsement_count + 1


async def test_holder_that_cannot_store_a_count_signs_nothing_and_is_not_ready(holders):
    descriptor = await holders.open_attempt()
    reports = holders.create_reports(descriptor)
    shutil.rmtree(holders.cluster.directory / "key-holder-0/data")
    with pytest.raises(UnavailableError, match="cannot use endorsements"):
        await holders.send_list(0, descriptor, reports)
    assert not holders.cluster.is_node_ready("key-holder-0")
    await holders.check_unmasking(descriptor, reports)
    await holders.restart_holders(0)


async def test_new_attempt_ends_the_previous_one_at_its_first_report(holders):
    endorsed = await holders.open_attempt(1)
    endorsed_reports = holders.create_reports(endorsed)
    await holders.check_unmasking(endorsed, endorsed_reports)
    holders.base_digest = secrets.token_hex(32)
    abandoned = await holders.open_attempt(2, base_version=1)
    reports = holders.create_reports(abandoned)
    await holders.register_reports(abandoned, reports[:4])
    retry = await holders.open_attempt(3, base_version=1)
    await holders.register_reports(abandoned, reports[4:])
    await holders.register_reports(retry, holders.create_reports(retry))
    with pytest.raises(AttemptLostError, match="erased the attempt's key"):
        await holders.endorse_list(abandoned, reports)
    await holders.check_unmasking(endorsed, endorsed_reports)


async def test_paused_holder_catches_up_and_replaces_a_killed_one(holders):
    descriptor = await holders.open_attempt()
    reports, process = holders.create_reports(descriptor, 20), holders.get_process(1)
    process.suspend()
    try:
        await holders.register_reports(descriptor, reports[:10])
        assert (await holders.open_attempt(2)).holder_indices == [0, 2, 3]
    finally:
        process.resume()
    holders.cluster.stop_node("key-holder-0", signal.SIGKILL)
    await holders.check_unmasking(descriptor, reports)


async def test_attempt_survives_one_restart_and_is_lost_after_two(holders):
    descriptor = await holders.open_attempt()
    reports = holders.create_reports(descriptor)
    await holders.restart_holders(2)
    await holders.register_reports(descriptor, reports)
    await holders.client.check_attempt(descriptor.attempt_keys)
    holders.cluster.stop_node("key-holder-0", signal.SIGKILL)
    with pytest.raises(UnavailableError) as caught:
        await holders.client.check_attempt(descriptor.attempt_keys)
    assert not isinstance(caught.value, AttemptLostError)
    await holders.restart_holders(0)
    with pytest.raises(AttemptLostError):
        await holders.client.check_attempt(descriptor.attempt_keys)
    with pytest.raises(AttemptLostError):
        await holders.endorse_list(descriptor, reports)
    # No holder has endorsed the lost attempt, so its devices can report again.
    retry = await holders.open_attempt(2)
    assert [key.endorsement_count for key in retry.attempt_keys] == [
        descriptor.attempt_keys[index].endorsement_count for index in retry.holder_indices
    ]


async def test_attempt_beyond_the_memory_limit_is_refused(holders):
    descriptor = await holders.open_attempt(slice_count=1000, value_count=2**30)
    with pytest.raises(RefusalError, match="max_memory_bytes is 2147483648"):
        await holders.send_request(0, messages.RegisterReports(descriptor, []))


async def test_each_path_needs_the_holders_own_token(holders):
    cluster = holders.cluster
    tokens = {
        name: (cluster.directory / path).read_text().strip()
        for name, path in {
            "access": "key-holder-0/secrets/access.token",
            "monitoring": "key-holder-0/secrets/monitoring.token",
            "other holder": "key-holder-1/secrets/access.token",
            "cluster monitoring": "secrets/monitoring.token",
            "peer": "secrets/peer.token",
        }.items()
    }
    context = ssl.create_default_context(cafile=cluster.ca_file)
    async with aiohttp.ClientSession(cluster.read_url("key-holder-0")) as session:
        for name, token in tokens.items():
            options = {"headers": {"Authorization": f"Bearer {token}"}, "ssl": context}
            async with session.post(messages.KEY_HOLDER_PATH, data=b"\xc1", **options) as response:
                assert response.status == (400 if name == "access" else 401)
            async with session.get("/metrics", **options) as response:
                assert response.status == (200 if name == "monitoring" else 401)
                assert ("rookfl_key_holder_info" in await response.text()) == response.ok


async def test_holder_with_a_key_that_is_not_listed_is_left_out(holder_cluster):
    config = holder_cluster.read_node_config("coordinator-0")
    config.key_holders[1].public_keys[:] = ["0" * 64]
    holder_cluster.start()
    async with open_key_holder_client(config) as client:
        assert (await Harness(holder_cluster, client).open_attempt()).holder_indices == [0, 2, 3]
        with pytest.raises(UnavailableError, match="not in its public_keys"):
            await client.fetch_status(1)


async def test_idle_and_surplus_attempts_are_erased(tmp_path):
    cluster = HolderCluster.create(tmp_path, use_key_holders=True, holder_policy=POLICY)
    for name in cluster.key_holder_names:
        path = tmp_path / name / "node.toml"
        path.write_text(
            f"max_memory_bytes = 100000\nattempt_timeout_seconds = 3\n{path.read_text()}"
        )
    with cluster:
        async with open_key_holder_client(cluster.read_node_config("aggregator-0")) as client:
            keys = []
            for harness in (Harness(cluster, client), Harness(cluster, client)):
                descriptor = await harness.open_attempt(value_count=32_000)
                await harness.register_reports(descriptor, harness.create_reports(descriptor, 1))
                keys.append(descriptor.attempt_keys)
            with pytest.raises(AttemptLostError):
                await client.check_attempt(keys[0])
            with pytest.raises(AttemptLostError):
                async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
                    while True:
                        await client.check_attempt(keys[1])
                        await asyncio.sleep(0.2)
