"""A secure job's manifests against what its phones masked, and what its key holders signed.

These replace `check_models` and `check_evaluations`. The step from the unmasked sum to the model is
checked by `rookfl verify`, which the load runs on every version.
"""

from collections import Counter

import msgspec
import numpy as np

from rookfl.core.masking import endorsements
from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.records.manifest import GroupStatistics, Manifest, RoundPlan
from rookfl.protocol import device as wire
from testkit.reference.metric_weights import MAX_SECURE_FACTOR, Cell, compute_secure_factors
from tests.robustness.deltas import create_metrics
from tests.robustness.history import Decline, Endorsement, MaskedReport, UnmaskedSum
from tests.robustness.index import HistoryIndex
from tests.robustness.secure_reports import compute_fingerprint
from tests.robustness.update_checks import Violations

_METRIC_TOLERANCE = 2.0**-16
_METRIC_JITTER = 0.2
_MAX_ROUNDING_ERROR = 0.5 + 1e-9
# The layout of a tail, from docs/protocol.md.
_METRIC_OFFSET, _METRIC_WORD_COUNT = 2 + 322 + 32, 70


def check_sums(index: HistoryIndex) -> Violations:
    """P1, P2 and S1: each unmasked sum is that of the listed reports, which the holders signed."""
    reports = {item.update_id: item for item in index.history.select_events(MaskedReport)}
    sums = {item.version: item for item in index.history.select_events(UnmaskedSum)}
    if not index.manifests:
        yield "P13", "the final history has no version"
    for manifest in index.round_manifests:
        subject = f"version {manifest.version}"
        listed = [reports.get(entry.update_id) for entry in manifest.updates]
        if None in listed or not manifest.secure or manifest.version not in sums:
            yield "P1", f"{subject} has no unmasked sum, or lists a report that no phone made"
            continue
        if [item.weight for item in listed] != [entry.weight for entry in manifest.updates]:
            yield "P2", f"{subject} lists other weights than the phones applied"
        for description in index.list_small_slices(item.update_id for item in listed):
            yield "S1", f"{subject} was unmasked although {description}"
        descriptor = manifest.secure.descriptor
        fingerprints = np.zeros((descriptor.slice_count, len(listed[0].fingerprint)), np.int64)
        tail = np.zeros(descriptor.tail_count, np.int64)
        for item in listed:
            fingerprints[item.slice_index] += item.fingerprint
            tail[list(item.tail)] += list(item.tail.values())
        tail, limbs = np.split(tail, [len(manifest.secure.tail)])
        expected = [*(fingerprints % 2**descriptor.bits).tolist(), compute_fingerprint(limbs, 63)]
        if expected != sums[manifest.version].fingerprints:
            yield "P1", f"the unmasked sum of {subject} is not that of its listed reports"
        min_count = manifest.config.min_metric_group_size
        # The key holders release nothing without noise.
        tail *= not manifest.secure.noise
        if _hide_small_metrics(tail, min_count) != manifest.secure.tail:
            yield "P1", f"the statistics of {subject} are not those of its listed reports"
        yield from _check_signatures(index, manifest, listed)


def _check_signatures(
    index: HistoryIndex, manifest: Manifest, reports: list[MaskedReport]
) -> Violations:
    record, subject = manifest.secure, f"version {manifest.version}"
    updates = [endorsements.ListedUpdate(r.update_id, r.slice_index, r.weight) for r in reports]
    pinned_keys = [list(map(bytes.fromhex, keys)) for keys in index.run.holder_keys]
    message = endorsements.compute_endorsement_message(
        record.descriptor, updates, record.header_digest, record.noise or None
    )
    try:
        record.descriptor.verify_keys(pinned_keys)
        endorsements.verify_endorsements(record.descriptor, message, record.signatures)
    except MaskingError as error:
        yield "S1", f"{subject}: {error}"
    descriptor = msgspec.json.decode(msgspec.json.encode(record.descriptor))
    assignments = index.attempts[manifest.round_id].assignments.values()
    if any(item.reply["secure"]["descriptor"] != descriptor for i in assignments for item in i):
        yield "S1", f"a phone in the round of {subject} was given another descriptor"


def check_released_sums(index: HistoryIndex) -> Violations:
    """S2: no phone is in two lists of one model, in any versions, that three holders endorsed."""
    endorsed = [e for e in index.history.select_events(Endorsement) if e.job_id == index.run.job_id]
    for manifest in index.round_manifests:
        key = manifest.version - 1, manifest.round_id
        if len({e.holder_name for e in endorsed if (e.base_version, e.round_id) == key}) < 3:
            yield "S1", f"fewer than three key holders logged the list of {manifest.version}"
    counts: Counter[tuple[str, str]] = Counter()
    for attempt in index.attempts.values():
        if len(attempt.endorser_names) >= 3:
            entries = index.manifests[attempt.version].updates if attempt.version else []
            listed_ids = attempt.accepted_ids | {entry.update_id for entry in entries}
            uploads = [u for u in attempt.uploads if u.update_id in listed_ids and not u.defect]
            counts.update({(attempt.model_digest, u.exchange.client) for u in uploads})
    for (digest, client), count in counts.items():
        if count > 1:
            yield "S2", f"{client} is in {count} endorsed lists of model {digest}"


def check_repeated_devices(index: HistoryIndex) -> Violations:
    """S4: key holders refuse a phone only for an endorsed list of its model, or a recent one."""
    for attempt in index.attempts.values():
        if refused := {u.exchange.client for u in attempt.uploads if u.is_refused_as_repeated}:
            for client in sorted(refused - index.find_listed_clients(attempt)):
                yield "S4", f"{client} was refused in round {attempt.round_id} for no earlier list"
        if refused := {u.exchange.client for u in attempt.uploads if u.is_refused_as_limited}:
            for client in sorted(refused - index.find_limited_clients(attempt)):
                yield "S4", f"{client} was refused in round {attempt.round_id} for no recent list"


def check_declines(index: HistoryIndex) -> Violations:
    """S4: a phone declines a base only after an endorsement for it or a holder's disk loss."""
    wipes = [f.start for f in index.faults if "wipe_disk key-holder" in f.description]
    endorsed = [e for e in index.history.select_events(Endorsement) if e.job_id == index.run.job_id]
    for round_id in {item.round_id for item in index.history.select_events(Decline)}:
        attempt = index.attempts[round_id]
        version = attempt.base_version
        if not (
            any(e.base_version == version and e.round_id < round_id for e in endorsed)
            or any(index.get_publication_time(version) - 1 < t < attempt.start for t in wipes)
        ):
            yield "S4", f"phones declined round {round_id}; no list of its base was endorsed"


def check_disclosure(index: HistoryIndex) -> Violations:
    """S3: no request or entry has a value that was measured on one update."""
    if any(wire.METRICS_HEADER in exchange.headers for exchange in index.exchanges):
        yield "S3", "a request has metrics in the clear"
    for manifest in index.round_manifests:
        if any(entry.norm or entry.scale for entry in manifest.updates) or any(
            entry.norm or entry.density for entry in manifest.outliers
        ):
            yield "S3", f"version {manifest.version} lists a measurement of one update"


def check_metrics(index: HistoryIndex) -> Violations:
    """E1: each metric is the weighted mean of the listed updates' valid values, with no strata."""
    draws = {item.update_id: item.jitter_draw for item in index.history.select_events(MaskedReport)}
    for manifest in index.round_manifests:
        if manifest.secure.noise:
            if manifest.evaluation:
                yield "D4", f"version {manifest.version} has metrics without noise"
            continue
        weights = _compute_metric_weights(manifest, draws)
        total_weights = manifest.secure.tail[_METRIC_OFFSET + 2 :: _METRIC_WORD_COUNT]
        ranges = sorted(manifest.config.metrics.items())
        for (name, (minimum, maximum)), total_weight in zip(ranges, total_weights, strict=True):
            values = [(weight, create_metrics(key).get(name)) for key, weight in weights.items()]
            values = [(w, v) for w, v in values if v is not None and minimum <= v <= maximum]
            summary = manifest.evaluation.get(name)
            subject = f"metric {name} of version {manifest.version}"
            if (summary is None) != (len(values) < manifest.config.min_metric_group_size):
                yield "E1", f"{subject} is {summary}, and {len(values)} phones reported it"
            elif summary:
                if total_weight != (expected_weight := sum(w for w, _ in values)):
                    yield "E1", f"{subject} has weight {total_weight}; expected {expected_weight}"
                mean = sum(w * value for w, value in values) / expected_weight
                is_close = abs(summary.mean - mean) <= _METRIC_TOLERANCE * (maximum - minimum)
                has_strata = summary.strata.keys() - {"other"}
                if not is_close or summary.device_count != len(values) or has_strata:
                    yield "E1", f"{subject} is {summary}; expected {mean} of {len(values)}"


def check_metric_factors(index: HistoryIndex) -> Violations:
    """E1: a plan's metric factors follow from the dropout that its parent has recorded."""
    for manifest in index.round_manifests:
        factors, config = _get_metric_factors(manifest.plan), manifest.config
        expected = dict.fromkeys(factors, MAX_SECURE_FACTOR)
        if manifest.format_version >= 5 and config.correct_dropout and config.metrics:
            groups = index.manifests[manifest.version - 1].learning_state.groups
            expected = compute_secure_factors(manifest.plan, groups or GroupStatistics())
        for cell, factor in factors.items():
            if abs(factor - expected[cell]) > _MAX_ROUNDING_ERROR:
                subject = f"{cell} in version {manifest.version}"
                yield "E1", f"{subject} has the metric factor {factor}; expected {expected[cell]}"


def _get_metric_factors(plan: RoundPlan) -> dict[Cell, int]:
    cells = sorted(plan.cell_counts)
    factors = plan.secure.metric_factors or [MAX_SECURE_FACTOR] * len(cells)
    return dict(zip(cells, factors, strict=True))


def _compute_metric_weights(manifest: Manifest, jitter_draws: dict[str, float]) -> dict[str, int]:
    """Return the exact weights that docs/protocol.md specifies, by update ID."""
    factors, weights = _get_metric_factors(manifest.plan), {}
    max_weight = msgspec.json.decode(manifest.secure.descriptor.plan)["max_weight"]
    for entry in manifest.updates:
        weight = max(1, round(2**30 * entry.weight / max_weight))
        if manifest.plan.secure.metric_factors:
            factor = factors.get((entry.stratum, entry.device_class), 0) / MAX_SECURE_FACTOR
            jitter = 1 - _METRIC_JITTER * jitter_draws.get(entry.update_id, 0)
            weight = max(1, round(weight * factor * jitter))
        weights[entry.update_id] = weight
    return weights


def _hide_small_metrics(tail: np.ndarray, min_count: int) -> list[int]:
    """A metric with fewer than `min_count` valid values keeps only its count of invalid ones."""
    rows = tail[_METRIC_OFFSET:].reshape(-1, _METRIC_WORD_COUNT)
    is_shown = (rows[:, :1] >= min_count) | (np.arange(_METRIC_WORD_COUNT) == 1)
    return [*tail[:_METRIC_OFFSET].tolist(), *(rows * is_shown).ravel().tolist()]
