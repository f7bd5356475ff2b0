"""Servers and one key holder get no sum with less noise than its budget has accounted for."""

import contextlib
import itertools
import secrets
import shutil
import sqlite3

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import structs

from rookfl.auth.enrollment import issue_enrolled_token
from rookfl.auth.signing_keys import create_signing_key, format_public_key, parse_signing_key
from rookfl.core.masking.descriptor import Attempt, Descriptor
from rookfl.core.masking.endorsements import ListedUpdate
from rookfl.core.masking.noise_plans import NoiseBudget, NoisePlan, NoiseSeries
from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.privacy.accounting import compute_budget_epsilon
from rookfl.core.secure.plans import TaskPlan
from rookfl.key_holder import ledger_recovery
from rookfl.key_holder.endorsement_counts import EndorsementCounts
from rookfl.key_holder.service import KeyHolder
from rookfl.node.config import ListenerConfig
from rookfl.node.key_holders import messages
from rookfl.node.key_holders.config import JobBudget, KeyHolderConfig
from rookfl.protocol.errors import RefusalError
from rookfl.protocol.secure import masks
from rookfl.protocol.secure.reports import create_report, parse_report
from testkit.masking import HolderKeys

KEYS, ENROLLMENT_KEY = HolderKeys(), create_signing_key()
MAX_NORM, VALUE_COUNT = 1000.0, 8192
PLAN = msgspec.json.encode(TaskPlan(task="test", max_norm=MAX_NORM)).decode()
BUDGET = NoiseBudget({"a": NoiseSeries(40, 3, 2.0, True), "b": NoiseSeries(2, 2, 2.0)})
# Two different ones share only holder 0, which servers may control, and one honest holder.
QUORUMS = (0, 1, 2), (0, 1, 3), (0, 2, 3)


class Holders:
    """Four key holders in this process, and the requests of a round."""

    def __init__(self, directory, **settings):
        self._directory, self._settings = directory, settings
        self._round_ids = itertools.count(1)
        self.holders = [self.start_holder(index) for index in range(4)]

    def start_holder(self, index, keys=KEYS):
        settings = {"holder_keys": tuple([key.hex()] for key in keys.public_keys)} | self._settings
        config = KeyHolderConfig(
            name=f"k{index}",
            holder_index=index,
            data_directory=self._directory,
            secrets_directory=self._directory,
            listener=ListenerConfig(9000, "http://127.0.0.1:9000"),
            enrollment_keys=[format_public_key(parse_signing_key(ENROLLMENT_KEY))],
            policy=HolderPolicy(1, 1, 1),
            **settings,
        )
        path = self.get_path(index, keys)
        return KeyHolder(config, keys.signing_keys[index], EndorsementCounts(path))

    def get_path(self, index, keys=KEYS):
        return self._directory / f"{keys.public_keys[index].hex()}.sqlite"

    def lose_disk(self, index):
        self.get_path(index).unlink()
        self.holders[index] = self.start_holder(index)

    def drop_recovery_table(self, index):
        """After its next start, the holder copies no ledger."""
        with contextlib.closing(sqlite3.connect(self.get_path(index))) as database:
            database.execute("DROP TABLE ledger_recovery")

    def read_page(self, index, peer_index):
        """Return the page of `peer_index` that holder `index` needs next, if any."""
        status = self.holders[index].handle_request(messages.GetStatus())
        if (recovery := status.ledger_recovery) and (key := recovery.start_keys.get(peer_index)):
            request = messages.ReadLedger(status.signing_key, recovery.recovery_id, key)
            return self.holders[peer_index].handle_request(request)
        return None

    def copy_ledger(self, index, peer_index):
        while page := self.read_page(index, peer_index):
            self.holders[index].handle_request(messages.ImportLedger(page))

    def open_attempt(self, noise, device_id=None, indices=range(4), plan=PLAN, job_id="job"):
        """One device sends zeros. `noise` may be a list with one plan per holder."""
        round_id, self.indices = next(self._round_ids), indices
        for index, peer_index in itertools.permutations(indices, 2):
            self.copy_ledger(index, peer_index)
        attempt = Attempt(job_id, round_id, round_id, f"model-{round_id}")
        plans = noise if isinstance(noise, list) else [noise] * 4
        keys = tuple(
            self.holders[i].handle_request(messages.CreateAttemptKey(attempt, 1, "", plans[i])).key
            for i in indices
        )
        self.descriptor = Descriptor(attempt, keys, 1, VALUE_COUNT, 32, 2, plan)
        key, device_id = Ed25519PrivateKey.generate(), device_id or f"device-{round_id}"
        token = issue_enrolled_token(ENROLLMENT_KEY, device_id, key.public_key().public_bytes_raw())
        update, zeros = ListedUpdate(secrets.token_hex(16), 0, 1), np.zeros(VALUE_COUNT, int)
        content = create_report(self.descriptor, update, zeros, np.array([7, 7]), token, key)
        self.report = parse_report(self.descriptor, content)

    def endorse_list(self, index):
        headers, envelopes = [self.report.header.encode()], {0: self.report.envelopes[index]}
        request = messages.EndorseList(self.descriptor, headers, envelopes)
        return self.holders[index].handle_request(request)

    def release_sums(self):
        """Return each holder's words and tail."""
        signatures = {index: self.endorse_list(index) for index in self.indices}
        request = messages.ReleaseSums(self.descriptor, signatures)
        replies = {index: self.holders[index].handle_request(request) for index in self.indices}
        return {i: (bytes(reply.words), bytes(reply.tail)) for i, reply in replies.items()}

    def read_noise(self, *arguments, **options):
        self.open_attempt(*arguments, **options)
        replies = {index // 2: words for index, (words, _) in self.release_sums().items()}
        mask = sum(np.frombuffer(words, "<u4") for words in replies.values())
        return (self.report.masked.values.words - mask).view("<i4")


@pytest.fixture
def holders(tmp_path):
    return Holders(tmp_path)


def plan_noise(index, series_name="a", budget=BUDGET):
    return NoisePlan(budget, series_name, index)


def test_each_pair_adds_all_of_the_noise_once_and_withholds_the_tail(holders, monkeypatch):
    words, expand_mask = [], masks.expand_mask

    def record_mask(*arguments):
        mask = expand_mask(*arguments)
        words.append(mask.values.words)
        return mask

    holders.open_attempt(plan_noise(1, "b"))
    monkeypatch.setattr(masks, "expand_mask", record_mask)

    replies = holders.release_sums()

    assert replies[0] == replies[1] != replies[2] == replies[3]
    assert replies == holders.release_sums()
    assert {tail for _, tail in replies.values()} == {bytes(16)}
    noises = np.array([words[i] - np.frombuffer(replies[i][0], "<u4") for i in (0, 2)]).view("<i4")
    assert noises.std(axis=1) == pytest.approx([2 * MAX_NORM] * 2, rel=0.04)
    assert abs(np.corrcoef(noises)[0, 1]) < 0.06


def test_noise_cancels_although_a_holder_is_absent_or_has_restarted_in_each_sum(holders, tmp_path):
    (tmp_path / "other").mkdir()
    undisturbed, noises = Holders(tmp_path / "other"), []
    for index in range(1, 21):
        holders.holders[index % 4] = holders.start_holder(index % 4)
        indices = [other for other in range(4) if other != index % 4]
        noises.append(holders.read_noise(plan_noise(index), indices=indices))
        assert (noises[-1] == undisturbed.read_noise(plan_noise(index))).all()

    # Independent noise would have a variance of 20.
    variance = np.sum(noises, axis=0).var() / (2 * (2 * MAX_NORM) ** 2)
    assert 1.8 < variance < 2.4


@pytest.mark.parametrize(("first", "second"), list(itertools.combinations(QUORUMS, 2)))
@pytest.mark.parametrize(
    ("noise", "device_id", "message"),
    [
        (plan_noise(5), "other", "has index 5"),
        (plan_noise(4), "other", "has index 4"),
        (plan_noise(7), "device", "participation limit"),
        (None, "other", "another privacy budget"),
        (plan_noise(6, "a", NoiseBudget({"a": NoiseSeries(40, 3, 1.0)})), "other", "another priv"),
    ],
)
def test_an_honest_holder_of_every_quorum_enforces_the_budget(
    holders, first, second, noise, device_id, message
):
    # No later copy gives the list to the holder that `first` omits.
    holders.open_attempt(None)
    holders.read_noise(plan_noise(5), "device", first)
    holders.lose_disk(0)
    holders.drop_recovery_table(0)
    holders.holders = [holders.start_holder(index) for index in range(4)]

    with pytest.raises(RefusalError, match=message):
        holders.read_noise(noise, device_id, second)


def test_limit_applies_within_the_separation_the_series_and_the_job(holders):
    for noise, job_id in [
        (plan_noise(1), "job"),
        (plan_noise(4), "job"),
        (plan_noise(1, "b"), "job"),
        (plan_noise(1), "other"),
        (None, "third"),
    ]:
        assert holders.read_noise(noise, "device", job_id=job_id).any() == bool(noise)
    with pytest.raises(ValueError, match="no sum 41"):
        plan_noise(41)


def test_job_id_with_an_exact_sum_gets_no_budget(holders):
    holders.open_attempt(None)
    holders.read_noise(None, indices=QUORUMS[0])
    with pytest.raises(RefusalError, match="has sums with no privacy budget"):
        holders.read_noise(plan_noise(1), indices=QUORUMS[2])


def test_only_holders_with_job_budgets_sign_that_the_job_is_listed(tmp_path):
    listed = NoisePlan(BUDGET, "a", 1, is_listed=True)
    with pytest.raises(RefusalError, match="has no job_budgets"):
        Holders(tmp_path).open_attempt(listed)
    holders = Holders(tmp_path, job_budgets={"job": JobBudget(1000, 1e-6)})
    holders.open_attempt([listed, listed, plan_noise(1), plan_noise(1)])
    with pytest.raises(RefusalError, match="signature of key holder 2 is invalid"):
        holders.release_sums()


def test_exclusive_budget_counts_a_device_once_in_all_series(holders):
    budget = NoiseBudget(dict.fromkeys("ab", NoiseSeries(9, 9, 1.0)), is_exclusive=True)
    holders.read_noise(plan_noise(1, "a", budget), "device")
    with pytest.raises(RefusalError, match="participation limit"):
        holders.read_noise(plan_noise(1, "b", budget), "device")
    with pytest.raises(ValueError, match="is_exclusive"):
        NoiseBudget(BUDGET.series, is_exclusive=True)


def test_holders_that_expect_different_noise_release_nothing(holders):
    holders.open_attempt([plan_noise(1), plan_noise(1), None, None])
    with pytest.raises(RefusalError, match="signature of key holder 2 is invalid"):
        holders.release_sums()


def test_holder_adds_no_noise_together_with_unpinned_holders(holders):
    holders.open_attempt(None)
    pinned_holders = holders.holders
    holders.holders = [holders.start_holder(index, HolderKeys("other")) for index in range(4)]
    holders.open_attempt(None)
    holders.holders[2:] = pinned_holders[2:]
    holders.open_attempt(plan_noise(1), indices=(0, 1, 2))
    with pytest.raises(RefusalError, match="is not pinned"):
        holders.endorse_list(2)


@pytest.mark.parametrize("plan", ["{}", '{"task": "test"}', '{"task": "test", "max_norm": 1e30}'])
def test_plan_without_a_bound_releases_nothing(holders, plan):
    with pytest.raises(RefusalError, match=r"plan is invalid|largest norm"):
        holders.read_noise(plan_noise(1), plan=plan)


def test_node_file_limits_the_jobs_and_their_budgets(tmp_path):
    epsilon = compute_budget_epsilon(BUDGET, 1e-6)
    limits = {"job": JobBudget(epsilon, 1e-6), "strict": JobBudget(0.99 * epsilon, 1e-6)}
    holders = Holders(tmp_path, job_budgets=limits)
    for noise, job_id, message in [
        (None, "job", "is not private"),
        (plan_noise(1), "other", "is not listed"),
        (plan_noise(1), "strict", "the limit in job_budgets"),
    ]:
        with pytest.raises(RefusalError, match=message):
            holders.open_attempt(noise, job_id=job_id)
    assert holders.read_noise(plan_noise(1)).any()
    with pytest.raises(RefusalError, match="has no holder_keys"):
        Holders(tmp_path, holder_keys=()).open_attempt(plan_noise(2))


SINGLE_USE_BUDGET = NoiseBudget({"a": NoiseSeries(9, 9, 1.0)})


def test_participation_limit_outlasts_successive_disk_losses(holders):
    holders.read_noise(plan_noise(1, budget=SINGLE_USE_BUDGET), "device")
    for index in QUORUMS[0]:
        holders.lose_disk(index)
        holders.read_noise(plan_noise(index + 2, budget=SINGLE_USE_BUDGET))

    with pytest.raises(RefusalError, match="participation limit"):
        holders.read_noise(plan_noise(5, budget=SINGLE_USE_BUDGET), "device", QUORUMS[0])


@pytest.mark.parametrize("peer_indices", list(itertools.combinations([0, 1, 3], 2)))
def test_any_two_ledgers_restore_the_budgets_indices_and_devices(
    holders, monkeypatch, peer_indices
):
    monkeypatch.setattr(ledger_recovery, "_MAX_ROW_COUNT", 2)
    holders.read_noise(None, job_id="exact")
    for index, quorum in enumerate([(0, 1, 2), (1, 2, 3), (0, 2, 3)], 1):
        holders.read_noise(plan_noise(index, budget=SINGLE_USE_BUDGET), f"d{index}", quorum)
    holders.lose_disk(2)
    for peer_index in peer_indices:
        holders.copy_ledger(2, peer_index)
        holders.holders[2] = holders.start_holder(2)

    holders.copy_ledger = lambda *_: None
    cases = [(4, f"d{index}", "participation limit") for index in (1, 2, 3)]
    for index, device_id, message in [*cases, (3, None, "has index 3")]:
        holders.open_attempt(plan_noise(index, budget=SINGLE_USE_BUDGET), device_id, (0, 1, 2))
        with pytest.raises(RefusalError, match=message):
            holders.endorse_list(2)
    for job_id, message in ("job", "another privacy budget"), ("exact", "no privacy budget"):
        with pytest.raises(RefusalError, match=message):
            holders.open_attempt(plan_noise(4), indices=[2], job_id=job_id)


def test_servers_cannot_skip_forge_replay_or_read_a_ledger(holders):
    stale_page = holders.read_page(0, 1)
    holders.read_noise(plan_noise(1), "device")
    holders.lose_disk(0)
    holder, page = holders.holders[0], holders.read_page(0, 1)
    recovery_id = holder.handle_request(messages.GetStatus()).ledger_recovery.recovery_id
    request = messages.ReadLedger(KEYS.public_keys[1], recovery_id, ("", "", -1))
    own_page, unpinned_key = holder.handle_request(request), HolderKeys("other").public_keys[1]

    for invalid_page in [
        stale_page,
        own_page,
        structs.replace(own_page, sender_key=page.sender_key),
        structs.replace(page, sender_key=KEYS.public_keys[2]),
        structs.replace(page, sender_key=unpinned_key),
        structs.replace(page, content=page.content[:-1]),
        structs.replace(page, content=b""),
    ]:
        with pytest.raises(RefusalError, match=r"page is invalid|no other key holder's key"):
            holder.handle_request(messages.ImportLedger(invalid_page))
    with pytest.raises(RefusalError, match="no other key holder's key"):
        holder.handle_request(structs.replace(request, recipient_key=unpinned_key))
    assert BUDGET.encode() not in page.content
    # This page ends the ledger, but skips its rows.
    request = messages.ReadLedger(KEYS.public_keys[0], recovery_id, ("later", "", 0))
    holder.handle_request(messages.ImportLedger(holders.holders[2].handle_request(request)))
    holders.copy_ledger(0, 1)

    request = messages.CreateAttemptKey(Attempt("job", 9, 9, "model"), 1, "", plan_noise(2))
    with pytest.raises(RefusalError, match="ledgers of two other key holders"):
        holder.handle_request(request)
    assert holder.handle_request(messages.CreateAttemptKey(Attempt("exact", 1, 1, "model"), 1))
    holders.copy_ledger(0, 2)
    assert holder.handle_request(request).last_noise_index == 1


@pytest.mark.parametrize("peer_indices", [(1, 3), (3, 1)])
def test_ledger_with_another_budget_cannot_replace_the_true_one(holders, peer_indices):
    holders.read_noise(plan_noise(1), indices=(0, 1, 2))
    false_noise = plan_noise(2, budget=SINGLE_USE_BUDGET)
    counts, attempt = EndorsementCounts(holders.get_path(3)), Attempt("job", 9, 9, "model")
    assert counts.increment_count(attempt, counts.read_count(attempt), ["m"], ["d"], false_noise)
    holders.lose_disk(0)
    for peer_index in peer_indices:
        holders.copy_ledger(0, peer_index)
    with pytest.raises(RefusalError, match="another privacy budget"):
        holders.open_attempt(false_noise, indices=[0])


@pytest.mark.parametrize("peer_indices", list(itertools.permutations([1, 2, 3])))
@pytest.mark.parametrize("stray_noise", [plan_noise(1, budget=SINGLE_USE_BUDGET), None])
def test_budget_of_a_single_holder_does_not_spread(holders, peer_indices, stray_noise):
    holders.open_attempt(stray_noise)
    holders.endorse_list(3)
    holders.read_noise(plan_noise(1), indices=(0, 1, 2))

    holders.lose_disk(0)
    for peer_index in peer_indices:
        holders.copy_ledger(0, peer_index)
    for index in 1, 2, 3:
        holders.read_noise(plan_noise(index + 1), indices=(0, 1, 2))
        holders.lose_disk(index)
        for peer_index in {0, 1, 2, 3} - {index}:
            holders.copy_ledger(index, peer_index)

    assert len(holders.read_noise(plan_noise(5))) > 0
    for index in range(4):
        with pytest.raises(RefusalError, match="another privacy budget"):
            holders.open_attempt(stray_noise, indices=[index])


def test_two_ledgers_do_not_replace_the_budget_of_a_copied_database(holders, tmp_path):
    false_noise, attempt = plan_noise(1, budget=SINGLE_USE_BUDGET), Attempt("job", 9, 9, "model")
    for index, noise in enumerate([plan_noise(1), false_noise, false_noise]):
        counts = EndorsementCounts(holders.get_path(index))
        assert counts.increment_count(attempt, counts.read_count(attempt), ["m"], ["d"], noise)
    shutil.copy(holders.get_path(0), tmp_path / "copy").replace(holders.get_path(0))
    holders.holders[0] = holders.start_holder(0)
    for peer_index in 1, 2:
        holders.copy_ledger(0, peer_index)
    with pytest.raises(RefusalError, match="another privacy budget"):
        holders.open_attempt(false_noise, indices=[0])


def test_different_lists_with_one_index_are_united(holders):
    noise, attempt = plan_noise(1), Attempt("job", 9, 9, "model")
    for index in 1, 2:
        counts = EndorsementCounts(holders.get_path(index))
        count = counts.read_count(attempt)
        assert counts.increment_count(attempt, count, ["m"], ["both", f"d{index}"], noise)
        holders.copy_ledger(0, index)
    _, participants = EndorsementCounts(holders.get_path(0)).read_budget("job", plan_noise(2))
    assert len(participants.sorted_tags) == 3


@pytest.mark.parametrize("is_copy", [True, False])
def test_copied_database_needs_the_ledgers_and_an_upgraded_one_does_not(holders, tmp_path, is_copy):
    holders.read_noise(plan_noise(1))
    if is_copy:
        shutil.copy(holders.get_path(0), tmp_path / "copy").replace(holders.get_path(0))
    else:
        holders.drop_recovery_table(0)
    status = holders.start_holder(0).handle_request(messages.GetStatus())
    assert bool(status.ledger_recovery) == is_copy
