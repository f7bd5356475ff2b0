"""The promises of a job with differential privacy (D1 to D4). P1 covers the noise itself."""

from collections import Counter

from msgspec import structs

from tests.robustness.index import HistoryIndex
from tests.robustness.update_checks import Violations


def check_separation(index: HistoryIndex) -> Violations:
    """D1: a phone counts at most once in any `min_separation` consecutive published rounds."""
    if (privacy := index.run.config.privacy) is None:
        return
    last_positions: dict[str, int] = {}
    for position, manifest in enumerate(index.round_manifests):
        for entry in manifest.updates:
            for upload in index.uploads_by_id.get(entry.update_id, [])[:1]:
                client = upload.exchange.client
                if position - last_positions.get(client, -privacy.separation) < privacy.separation:
                    yield "D1", f"{client} counts again in version {manifest.version}"
                last_positions[client] = position


def check_invitations(index: HistoryIndex) -> Violations:
    """D1: no phone gets a ticket that would break the limit, or is asked for its example count.

    A cohort is fixed before it is known which of the rounds before it publish.
    """
    if (privacy := index.run.config.privacy) is None:
        return
    position, last_positions = 0, {}
    for attempt in index.attempts.values():
        subject = f"round {attempt.round_id}"
        for client in attempt.assignments:
            if position - last_positions.get(client, -privacy.separation) < privacy.separation:
                yield "D1", f"{subject} gave {client} a ticket within min_separation"
        for client, exchanges in attempt.invitations.items():
            if any(item.reply.get("asks_example_count") for item in exchanges):
                yield "D1", f"{subject} asked {client} for its example count"
        if attempt.version is not None:
            listed_ids = {entry.update_id for entry in index.manifests[attempt.version].updates}
            clients = {u.exchange.client for u in attempt.uploads if u.update_id in listed_ids}
            last_positions |= dict.fromkeys(clients, position)
            position += 1


def check_noise_keys(index: HistoryIndex) -> Violations:
    """D2: no two sums have the same noise, which a subtraction would remove."""
    for count in Counter(index.noise_keys.values()).values():
        if count > 1:
            yield "D2", f"{count} versions have the same noise key"


def _count_endorsers(index: HistoryIndex, last_round_id: int) -> list[int]:
    attempts = (item for item in index.attempts.values() if item.round_id <= last_round_id)
    return [len(item.endorser_names) for item in attempts if item.endorser_names]


def check_released_separation(index: HistoryIndex) -> Violations:
    """D4: the limit holds for every list that key holders could release, published or not."""
    if (privacy := index.run.config.privacy) is None:
        return
    last_positions: dict[str, int] = {}
    # The indices of two lists differ by at most as much as their positions here.
    for position, attempt in enumerate(a for a in index.attempts.values() if a.endorser_names):
        if len(attempt.endorser_names) < 3:
            continue
        entries = index.manifests[attempt.version].updates if attempt.version else []
        listed_ids = attempt.accepted_ids | {entry.update_id for entry in entries}
        uploads = (u for u in attempt.uploads if u.update_id in listed_ids and not u.defect)
        for client in sorted({upload.exchange.client for upload in uploads}):
            if position - last_positions.get(client, -privacy.separation) < privacy.separation:
                yield "D4", f"{client} is in the list of round {attempt.round_id} too early"
            last_positions[client] = position


def check_budget(index: HistoryIndex) -> Violations:
    """D3: every published round is charged, nothing is refunded, and the budget ends the job."""
    if (privacy := index.run.config.privacy) is None:
        return
    round_count, spent_epsilon = 0, 0.0
    for manifest in index.manifests[1:]:
        account, is_round = manifest.privacy, manifest.rollback_version is None
        round_count += is_round
        if is_round and manifest.secure and manifest.format_version >= 6:
            # Each list that a key holder has endorsed may be charged, and each released one must.
            noise, counts = manifest.secure.noise, _count_endorsers(index, manifest.round_id)
            min_index = max(round_count, sum(count >= 3 for count in counts))
            if not (noise and min_index <= noise.index <= len(counts)):
                yield "D4", f"version {manifest.version} has the key holders' noise {noise}"
            expected = privacy.round_count, privacy.separation, account.noise_multiplier, True
            if noise and structs.astuple(noise.series) != expected:
                yield "D4", f"version {manifest.version} has noise of the series {noise.series}"
            round_count = noise.index if noise else round_count
        is_charged = account.spent_epsilon > spent_epsilon
        is_valid = is_charged if is_round else account.spent_epsilon == spent_epsilon
        if not is_valid or account.spent_round_count != round_count:
            yield "D3", f"version {manifest.version} has {account} after {round_count} rounds"
        if account.spent_epsilon > privacy.epsilon or round_count > privacy.round_count:
            yield "D3", f"version {manifest.version} exceeds the budget"
        spent_epsilon = account.spent_epsilon
    if round_count >= privacy.round_count:
        manifests = index.round_manifests
        last_round_id = manifests[min(privacy.round_count, len(manifests)) - 1].round_id
        for attempt in index.attempts.values():
            if attempt.round_id > last_round_id and attempt.assignments:
                yield "D3", f"round {attempt.round_id} opened after the budget was spent"
