"""A short run under faults passes the check, and fails it once a defect is written into it."""

import dataclasses
import os
import subprocess
import sys
from collections import Counter
from typing import get_args

import jwt
import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from rookfl.core.aggregation.clipping import compute_unit_scale
from rookfl.core.aggregation.exact_sums import has_unchecked_outlier
from rookfl.core.aggregation.tensor_scales import expand_tensor_scales, list_exact_indices
from rookfl.core.config import Encoding
from rookfl.core.optimizers.dispatch import compute_effective_update_count
from rookfl.core.records.manifest import ClassPlan, StratumPlan, decode_manifest, encode_manifest
from rookfl.core.records.outliers import OutlierEntry
from rookfl.core.rounds.downloads import FAR_PREVIEW
from rookfl.core.tensor_roles import decode_model
from rookfl.core.versions.model_step import apply_mean_delta
from rookfl.protocol import device as wire
from rookfl.system.file_lock import lock_file
from rookfl.tensors import compute_digest, decode_tensors, encode_tensors, get_schema
from tests.programs import require_program
from tests.robustness import class_checks, command_checks, repeat_checks, secure_checks
from tests.robustness.checker import check_history
from tests.robustness.deltas import OUTLIER_PREFIX, create_body, decode_delta
from tests.robustness.difference_checks import create_model_step
from tests.robustness.history import (
    AuditLog,
    CallCounts,
    Command,
    Decline,
    Endorsement,
    Exchange,
    Fault,
    History,
    LoadEnd,
    MaskedReport,
    MemorySample,
    NoiseKey,
    ReleaseCommand,
    Run,
    read_history,
)
from tests.robustness.index import REPEATED_DEVICE_MESSAGE, HistoryIndex
from tests.robustness.update_checks import check_manifests, check_replies, find_lost_updates


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory, pytestconfig):
    require_program("ip")
    base_directory = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        base_directory = base_directory.parent  # All workers share one run.
    output_directory = base_directory / "robustness"
    with lock_file(base_directory / "robustness.lock"):
        if not output_directory.exists():
            command = [sys.executable, "-m", "tests.robustness.faults", output_directory]
            options = ["--script=tests/robustness/scripts/short.toml", "--deadline-seconds=20"]
            # This seed gives a second job, which has differential privacy.
            options += ["--seed=2", "--duration=30"]
            subprocess.run([*command, *options], cwd=pytestconfig.rootpath, check=True)
    return output_directory


@pytest.fixture(scope="module")
def history(output_directory):
    return read_history(output_directory / "history")


@pytest.fixture(scope="module")
def private_history(output_directory):
    return read_history(output_directory / "history-1")


@pytest.fixture(scope="module")
def secure_history(output_directory):
    return read_history(output_directory / "history-secure")


def get_broken_promises(history):
    return {promise for promise, _ in check_history(history).violations}


def get_entries(history):
    return decode_manifest(history.manifests[1]).updates


def change_manifest(history, version, /, **changes):
    manifests = list(history.manifests)
    manifests[version] = encode_manifest(replace(decode_manifest(manifests[version]), **changes))
    return dataclasses.replace(history, manifests=manifests)


def change_model(history, version, tensors):
    models = list(history.models)
    models[version] = encode_tensors(decode_tensors(models[version]) | tensors)
    return dataclasses.replace(history, models=models)


def replace_entries(history, entries):
    """List `entries` in the manifest of version 1."""
    return change_manifest(history, 1, updates=entries)


def replace_model(history, entries):
    """Publish the model of a server that summed `entries` for version 1."""
    [run] = history.select_events(Run)
    manifest = decode_manifest(history.manifests[1])
    plan, schema = manifest.plan, get_schema(decode_tensors(history.models[0]))
    factors = expand_tensor_scales(plan.tensor_scales, schema).astype(float)
    total = sum(
        entry.weight
        * np.rint(decode_delta(create_body(run, entry.update_id)) * factors * entry.scale)
        for entry in entries
    )
    unit_scale = compute_unit_scale(run.config, plan, entries)
    mean = total / (sum(entry.weight for entry in entries) * unit_scale) / factors
    indices, weights = list_exact_indices(plan.exact), [entry.weight for entry in entries]
    clipped_deltas = [
        (decode_delta(create_body(run, entry.update_id)) * factors)[indices]
        * min(1.0, plan.exact.clip_norm / entry.norm)
        for entry in entries
    ]
    mean[indices] = np.average(clipped_deltas, axis=0, weights=weights) / factors[indices]
    if has_unchecked_outlier(run.config, plan, entries):
        mean[indices] = 0
    count = compute_effective_update_count(weights)
    base, roles = decode_model(run.config, history.models[0])
    norms = [np.sqrt(e.norm**2 - e.averaged_norm**2) * e.scale / unit_scale for e in entries]
    norm = np.average(norms, weights=weights)
    model, _ = apply_mean_delta(
        run.config, base, roles, {}, mean, schema, 1, count, norm, manifest.evaluation
    )
    return change_model(history, 1, model)


def change_listed_upload(history, change):
    """Apply `change` to every upload of one update that version 1 lists."""
    update_id = get_entries(history)[0].update_id
    events = [
        change(event)
        if isinstance(event, Exchange) and event.headers.get(wire.UPDATE_ID_HEADER) == update_id
        else event
        for event in history.events
    ]
    return dataclasses.replace(history, events=events)


def add_event(history, event):
    return dataclasses.replace(history, events=[*history.events, event])


def change_ticket(check_in, **changes):
    claims = jwt.decode(check_in.reply["ticket"], options={"verify_signature": False})
    return check_in.reply | {"ticket": jwt.encode(claims | changes, None, "none")}


def find_command(history, name):
    return next(command for command in HistoryIndex(history).commands if command.name == name)


def find_latest_read(history, version):
    return next(
        exchange
        for exchange in history.select_events(Exchange)
        if exchange.url.endswith("/latest") and exchange.reply.get("version") == version
    )


def test_run_under_faults_keeps_every_promise(history):
    report = check_history(history)

    assert report.violations == []
    assert report.counts["lost_update_count"] == 0
    assert report.counts["fault_count"] in (4, 5)  # `end_features` may add one.
    assert history.select_events(Fault)[3].kind == "kill/all"
    assert report.counts["published_count"] >= 4


def test_run_exercises_every_feature(history):
    counts = check_history(history).counts

    features = ["difference", "early_close", "resumed_upload", "resumed_download", "evaluated"]
    features += ["invitation", "invited_ahead", "prefetch", "ready_report", "budgeted_round"]
    features += ["measured_update", "spilled_upload", "prefetched_model", "relayed_model"]
    features += ["steered_round", "sampled_upload", "old_client_update", "early_derivation"]
    features += ["difference_download"]
    features += [f"{name}_command" for name in ("pause", "update", "rollback", "prune", "stop")]
    features += ["release_command", "rollout_command", "withdraw_command", "release_read"]
    features += [f"{encoding}_upload" for encoding in get_args(Encoding)]
    assert [name for name in features if not counts.get(f"{name}_count")] == []


def test_lost_release_and_refused_download_are_reported(history):
    reads = [item for item in history.select_events(Exchange) if item.reply.get("release")]
    read = max(reads, key=lambda item: item.end)
    start = max(read.end, history.select_events(ReleaseCommand)[-1].end) + 0.001
    stale_read = replace(read, start=start, end=start, reply={"release": 0, "model": None})
    first = history.select_events(ReleaseCommand)[0]
    url = f"/models/{decode_manifest(history.manifests[first.version]).model_digest}"
    refusal = replace(read, url=url, start=first.end, end=first.end, status=404, reply={})
    for event, expected in [(stale_read, {"R1", "R2"}), (refusal, {"R3"})]:
        broken = dataclasses.replace(history, events=[*history.events, event])
        assert get_broken_promises(broken) == expected


def test_lost_repeated_and_reordered_audit_entries_are_reported(history):
    keys = history.select_events(AuditLog)[0].keys
    logs = [AuditLog(keys=item) for item in (keys[1:], keys + keys[-1:], keys[::-1])]
    report = check_history(dataclasses.replace(history, events=[*history.events, *logs]))
    assert [promise for promise, _ in report.violations] == ["A1"] * 3


def test_model_of_exactly_the_listed_updates_passes(history):
    assert "P1" not in get_broken_promises(replace_model(history, get_entries(history)))


def test_update_summed_twice_is_caught(history):
    entries = get_entries(history)
    smallest = min(entries, key=lambda entry: entry.weight * entry.norm)

    assert "P1" in get_broken_promises(replace_model(history, [*entries, smallest]))


def test_update_summed_and_listed_twice_is_caught(history):
    entries = [*get_entries(history), get_entries(history)[0]]

    assert "P5" in get_broken_promises(replace_entries(replace_model(history, entries), entries))


def test_listed_update_missing_from_the_sum_is_caught(history):
    entries = sorted(get_entries(history), key=lambda entry: entry.weight * entry.norm)

    assert "P1" in get_broken_promises(replace_model(history, entries[1:]))


def test_accepted_update_missing_from_sum_and_manifest_is_caught(history):
    round_id = decode_manifest(history.manifests[1]).round_id
    accepted_id = min(HistoryIndex(history).attempts[round_id].accepted_ids)
    entries = [entry for entry in get_entries(history) if entry.update_id != accepted_id]

    report = check_history(replace_entries(replace_model(history, entries), entries))

    assert "P8" in dict(report.violations)
    assert report.counts["lost_update_count"] == 1


def test_round_that_counts_fewer_updates_than_receipts_is_caught(history):
    status = next(
        item for item in history.select_events(Exchange) if item.reply.get("ended_rounds")
    )
    ended = status.reply["ended_rounds"][0]
    count = len(HistoryIndex(history).attempts[ended["round_id"]].accepted_ids)
    reply = {"ended_rounds": [ended | {"update_count": count - 1}]}

    broken = add_event(history, replace(status, start=0, end=0, reply=reply))

    assert f"counts {count - 1} of {count} receipts" in run_checks(broken, check_replies)


def test_publication_under_quorum_is_caught(history):
    [run] = history.select_events(Run)
    entries = get_entries(history)[: run.config.quorum]

    assert "P9" not in get_broken_promises(replace_entries(history, entries))
    assert "P9" in get_broken_promises(replace_entries(history, entries[1:]))


def test_stale_read_is_caught(history):
    stale_read = find_latest_read(history, 1)
    start = find_latest_read(history, 2).end + 0.001

    broken = add_event(history, replace(stale_read, start=start, end=start + 0.001))

    assert get_broken_promises(broken) == {"P15", "P16"}


def test_old_version_from_a_read_that_overlaps_the_publication_passes(history):
    slow_read = replace(find_latest_read(history, 1), end=find_latest_read(history, 2).end + 1)

    assert get_broken_promises(add_event(history, slow_read)) == set()


@pytest.mark.parametrize(
    ("changes", "promise"), [({"version": 10**6}, "P17"), ({"digest": "0" * 64}, "P12")]
)
def test_read_outside_the_final_history_is_caught(history, changes, promise):
    read = find_latest_read(history, 1)

    broken = add_event(history, replace(read, reply=read.reply | changes))

    assert promise in get_broken_promises(broken)


@pytest.mark.parametrize(
    ("header", "value", "promise"),
    [
        (wire.TICKET_HEADER, "forged", "P3"),
        (wire.BASE_VERSION_HEADER, "7", "P7"),
        (wire.EXAMPLE_COUNT_HEADER, "0", "P3"),
    ],
)
def test_listed_upload_with_invalid_header_is_caught(history, header, value, promise):
    broken = change_listed_upload(
        history, lambda upload: replace(upload, headers=upload.headers | {header: value})
    )

    assert promise in get_broken_promises(broken)


def test_listed_upload_that_was_cut_is_caught(history):
    broken = change_listed_upload(
        history, lambda upload: replace(upload, payload=replace(upload.payload, sent_time=None))
    )

    assert "P4" in get_broken_promises(broken)


def test_listed_sample_in_a_private_job_is_caught(private_history):
    broken = change_listed_upload(
        private_history, lambda item: replace(item, payload=replace(item.payload, is_sampled=True))
    )

    assert "is listed although it has sampled rows" in get_messages(broken)


def test_update_listed_in_another_round_is_caught(history):
    later_entry = decode_manifest(history.manifests[2]).updates[0]
    entries = get_entries(history)

    moved_entry = replace(entries[0], update_id=later_entry.update_id)

    assert "P6" in get_broken_promises(replace_entries(history, [*entries, moved_entry]))


def test_listed_upload_that_began_after_the_deadline_is_caught(history):
    broken = change_listed_upload(history, lambda upload: replace(upload, start=upload.start + 30))

    assert "P11" in get_broken_promises(broken)


@pytest.mark.parametrize(
    ("kind", "delay_seconds", "outage_seconds", "stated_seconds", "is_valid"),
    [
        ("kill/all", 0, 1000, 1000, True),
        ("kill/all", 0, 1000, None, True),
        ("kill/all", 0, 900, 1000, False),
        ("kill/all", 0, 1000, 900, False),
        ("kill/all", 100, 1000, 1000, False),
        ("kill/majority", 0, 1000, 1000, False),
    ],
)
def test_deadline_moves_only_by_an_outage_of_every_node(
    history, kind, delay_seconds, outage_seconds, stated_seconds, is_valid
):
    """Uploads are 1000 s late. The outage begins `delay_seconds` after the first assignment."""

    def delay_exchange(exchange, seconds):
        return replace(exchange, start=exchange.start + seconds, end=exchange.end + seconds)

    index = HistoryIndex(history)
    attempt = index.attempts[index.manifests[1].round_id]
    time, remaining_seconds = attempt.start - 1, attempt.latest_deadline - attempt.start + 1
    reply = {"remaining_seconds": remaining_seconds}
    start = attempt.earliest_deadline - remaining_seconds
    check_ins = [
        replace(item, start=min(start, time), end=time, reply=item.reply | reply)
        for item, *_ in attempt.assignments.values()
    ]
    time += delay_seconds
    read = replace(check_ins[0], url="", end=time, reply=check_ins[0].reply["model"])
    fault = Fault(kind=kind, start=time + 0.1, end=time + 1, recovery_seconds=outage_seconds)
    events = [index.run, *check_ins, read, fault]
    events += [delay_exchange(upload.exchange, 1000) for upload in attempt.uploads]
    if stated_seconds:
        events.append(delay_exchange(check_ins[0], stated_seconds))

    messages = run_checks(History(events, history.manifests[:2], []), check_manifests)

    if is_valid:
        assert messages == ""
    else:
        assert "began after the deadline" in messages


def test_cluster_that_stops_answering_is_caught(history):
    [load_end] = history.select_events(LoadEnd)
    events = [event for event in history.events if event is not load_end]
    events.append(LoadEnd(time=load_end.time + 600))

    assert get_broken_promises(dataclasses.replace(history, events=events)) == {"P13", "P18"}


def test_stratum_without_a_weight_is_caught(history):
    plan = replace(decode_manifest(history.manifests[1]).plan, strata={})

    assert "P2" in get_broken_promises(change_manifest(history, 1, plan=plan))


def test_unbounded_memory_is_caught(history):
    sample = MemorySample(node="aggregator-0", time=0, resident_bytes=29 * 10**9)

    assert get_broken_promises(add_event(history, sample)) == {"P23"}


@pytest.mark.parametrize("label", ["double_free", "write_after_free"])
def test_array_with_two_owners_is_caught(history, label):
    assert get_broken_promises(add_event(history, CallCounts(counts={label: 1}))) == {"P4"}


def test_text_in_a_request_is_caught(history):
    exchanges = history.select_events(Exchange)
    check_in = next(item for item in exchanges if item.url.endswith("/check-in"))
    request = check_in.request | {"typed_text": "hello"}

    assert get_broken_promises(add_event(history, replace(check_in, request=request))) == {"P22"}


def test_weight_that_breaks_the_rule_is_caught(history):
    first, *others = get_entries(history)
    entries = [replace(first, weight=first.weight + 1), *others]

    assert "P2" in get_broken_promises(replace_entries(history, entries))


def test_publication_of_an_abandoned_round_is_caught(history):
    attempt = HistoryIndex(history).attempts[decode_manifest(history.manifests[1]).round_id]
    accepted = next(item for item in attempt.replies if item.reply.get("status") == "accepted")
    refusal = replace(accepted, reply={"code": "round_abandoned", "retryable": False})

    assert "P10" in get_broken_promises(add_event(history, refusal))


@pytest.mark.parametrize("changes", [{"pseudonym": "00"}, {"shard_index": 99}, {"timing_class": 9}])
def test_second_ticket_for_one_phone_is_caught(history, changes):
    exchanges = history.select_events(Exchange)
    check_in = next(item for item in exchanges if item.reply.get("status") == "assigned")
    second_check_in = replace(check_in, reply=change_ticket(check_in, **changes))

    assert get_broken_promises(add_event(history, second_check_in)) == {"P21"}


def test_cohort_that_grew_without_a_reason_is_caught(history):
    [run] = history.select_events(Run)
    attempt = next(item for item in HistoryIndex(history).attempts.values() if item.assignments)
    check_in = next(iter(attempt.assignments.values()))[0]

    for number in range(run.config.cohort_size + 1 - len(attempt.assignments)):
        reply = change_ticket(check_in, pseudonym=str(number))
        history = add_event(history, replace(check_in, client=f"extra-{number}", reply=reply))

    # The plan of a published round also omits these phones.
    assert get_broken_promises(history) - {"P2"} == {"P21"}


def get_messages(history):
    return "\n".join(f"{promise}: {text}" for promise, text in check_history(history).violations)


def find_invitation(history, round_id):
    attempt = HistoryIndex(history).attempts[round_id]
    return next(e for item in attempt.invitations.values() for e in item if e.reply["prefetch"])


def remove_faults(history):
    events = [event for event in history.events if not isinstance(event, Fault)]
    return dataclasses.replace(history, events=events)


def test_stale_prefetch_is_caught(history):
    invitation = find_invitation(history, 1)
    start = HistoryIndex(history).get_publication_time(1) + 0.001

    broken = add_event(history, replace(invitation, start=start, end=start + 0.001))

    assert "P15" in get_broken_promises(broken)


def test_prefetch_older_than_the_last_one_of_its_phone_is_caught(history):
    invitation, read = find_invitation(history, 1), find_latest_read(history, 2)
    reply = invitation.reply | {"prefetch": read.reply}
    history = add_event(history, replace(invitation, start=read.start, end=read.end, reply=reply))

    broken = add_event(history, replace(invitation, start=read.end + 1e-6, end=read.end + 2e-6))

    assert "P16" in get_broken_promises(broken)


@pytest.mark.parametrize("changes", [{"version": 10**6}, {"digest": "0" * 64}])
def test_prefetch_of_an_unpublished_file_is_caught(history, changes):
    invitation = find_invitation(history, 1)
    reply = invitation.reply | {"prefetch": invitation.reply["prefetch"] | changes}

    assert "P17" in get_broken_promises(add_event(history, replace(invitation, reply=reply)))


@pytest.mark.parametrize("key", ["digest", "base_digest"])
def test_wrong_difference_is_caught(history, key):
    invitation = find_invitation(history, 1)
    prefetch = invitation.reply["prefetch"]
    prefetch = prefetch | {"difference": prefetch["difference"] | {key: "0" * 64}}
    reply = invitation.reply | {"prefetch": prefetch}

    assert "P17" in get_broken_promises(add_event(history, replace(invitation, reply=reply)))


def test_assignment_of_a_preview_is_caught(history):
    index = HistoryIndex(history)
    attempt = next(item for item in index.attempts.values() if item.version == 2)
    check_in = next(iter(attempt.assignments.values()))[0]
    step = create_model_step(index, 1)
    preview = {"version": 1, "digest": compute_digest(step.encode_copy(FAR_PREVIEW))}
    changed = replace(check_in, reply=check_in.reply | {"quantized_model": preview})
    events = [changed if event is check_in else event for event in history.events]

    assert "is off its grid" in get_messages(dataclasses.replace(history, events=events))


def test_ticket_for_an_uninvited_phone_is_caught(history):
    check_in = next(iter(HistoryIndex(history).attempts[1].assignments.values()))[0]
    reply = change_ticket(check_in, pseudonym="00")
    start = check_in.end + 0.001

    broken = add_event(history, replace(check_in, client="x", start=start, end=start, reply=reply))

    assert "P21: round 1 added x after its cohort was fixed" in get_messages(broken)


def test_invitations_count_toward_the_cohort_size(history):
    invitation, attempt = find_invitation(history, 1), HistoryIndex(history).attempts[1]
    size = attempt.report.invited_count

    for number in range(size + 1 - len(attempt.members)):
        history = add_event(history, replace(invitation, client=f"extra-{number}"))

    assert f"P21: round 1 invited {size + 1} phones; expected {size}" in get_messages(history)


def test_phone_in_two_cohorts_is_caught(history):
    invitation = find_invitation(history, 1)

    broken = add_event(history, replace(invitation, reply=invitation.reply | {"round_id": 2}))

    assert f"P21: {invitation.client} was in the cohorts of rounds 1 and 2" in get_messages(broken)


def test_invitation_for_an_old_client_is_caught(history):
    invitation = find_invitation(history, 1)
    request = invitation.request | {"can_prefetch": False}

    broken = add_event(history, replace(invitation, request=request))

    assert "without can_prefetch" in get_messages(broken)


def test_rejection_of_an_invited_phone_is_caught(history):
    invitation = find_invitation(history, 1)
    start, reply = invitation.end + 0.001, {"status": "rejected"}

    broken = add_event(history, replace(invitation, start=start, end=start, reply=reply))

    assert "invited to round 1 and then rejected" in get_messages(remove_faults(broken))


@pytest.mark.parametrize("has_every_report", [False, True])
def test_close_before_the_budget_needs_every_report(history, has_every_report):
    attempt = HistoryIndex(history).attempts[1]
    check_in = next(iter(attempt.assignments.values()))[0]
    # The checker counts a budget from the request's start, and a response can be held for seconds.
    seconds_until_deadline = check_in.end - check_in.start + check_in.reply["remaining_seconds"]
    reply = check_in.reply | {"budget_seconds": seconds_until_deadline + 5}
    history = add_event(remove_faults(history), replace(check_in, reply=reply))
    abort = next(item for item in attempt.replies if item.method == "DELETE")
    for client in attempt.members if has_every_report else []:
        history = add_event(history, replace(abort, client=client, start=attempt.start))

    assert ("P11: round 1 closed" in get_messages(history)) != has_every_report


def swap_rate_class(entry):
    """Exchange the classes 1 and 2 of the interruption rate."""
    return entry.device_class ^ (3 * 16**7 if entry.device_class >= 16**7 else 0)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda entry: {"step_count": entry.step_count + 1}, "should have step_count"),
        (lambda entry: {"device_class": entry.device_class ^ 0x1000}, "has device_class"),
        (lambda entry: {"device_class": entry.device_class ^ 0x3}, "not ordered by download"),
        (lambda entry: {"device_class": entry.device_class % 16**7}, "has device_class"),
        (lambda entry: {"device_class": entry.device_class | 16**7}, "has device_class"),
        (lambda entry: {"device_class": entry.device_class | 16**8}, "has device_class"),
        (lambda entry: {"device_class": swap_rate_class(entry)}, "not ordered by interruption"),
    ],
)
def test_class_that_contradicts_the_ready_report_is_caught(history, change, message):
    entries = [
        replace(entry, **change(entry)) if entry.device_class > 15 else entry
        for entry in get_entries(history)
    ]

    assert message in get_messages(replace_entries(history, entries))


@pytest.mark.parametrize("can_prefetch", [False, True])
def test_old_client_class_needs_a_candidate_that_cannot_prefetch(history, can_prefetch):
    index = HistoryIndex(history)
    entry = next(item for item in get_entries(history) if item.device_class > 15)
    upload = index.uploads_by_id[entry.update_id][0]
    first = index.attempts[upload.round_id].members[upload.exchange.client][0]
    request = first.request | {"can_prefetch": can_prefetch}
    candidate = replace(first, end=first.start, request=request, reply={"status": "pending"})
    # A phone that misuses the protocol may have sent such a check-in itself.
    events = [
        event
        for event in history.events
        if not (isinstance(event, Exchange) and event.client == first.client)
        or (event.request or {}).get("can_prefetch") is not False
    ]
    history = dataclasses.replace(history, events=[*events, candidate])

    broken = replace_entries(history, [replace(entry, device_class=0)])

    assert ("has device_class 0x0" in get_messages(broken)) == can_prefetch


def test_text_in_a_ready_report_is_caught(history):
    check_in = next(item for item in HistoryIndex(history).check_ins if item.request.get("ready"))
    request = check_in.request | {"ready": check_in.request["ready"] | {"word_counts": [1]}}

    assert get_broken_promises(add_event(history, replace(check_in, request=request))) == {"P22"}


def test_listed_upload_with_other_bytes_is_caught(history):
    broken = change_listed_upload(
        history, lambda upload: replace(upload, payload=replace(upload.payload, checksum=1))
    )

    assert "P3" in get_broken_promises(broken)


def test_integer_that_is_off_by_one_is_caught(history):
    last_version = HistoryIndex(history).round_manifests[-1].version
    counts = decode_tensors(history.models[last_version])["norm.batch_count"]

    broken = change_model(history, last_version, {"norm.batch_count": counts ^ np.array([0, 1])})

    assert "P1" in get_broken_promises(broken)


def test_wrong_evaluation_is_caught(history):
    evaluation = decode_manifest(history.manifests[1]).evaluation
    accuracy = replace(evaluation["accuracy"], mean=evaluation["accuracy"].mean + 1e-4)

    broken = change_manifest(history, 1, evaluation=evaluation | {"accuracy": accuracy})

    assert "E1" in get_broken_promises(broken)


@pytest.mark.parametrize("error_seconds", [-1000, 1000])
def test_wrong_arrival_time_is_caught(history, error_seconds):
    # The first round has no arrival classes, so the weight stays valid.
    entry, *others = decode_manifest(history.manifests[1]).updates
    entry = replace(entry, arrival_seconds=entry.arrival_seconds + error_seconds)

    assert "P2" in get_broken_promises(change_manifest(history, 1, updates=[entry, *others]))


def test_round_during_a_pause_is_caught(history):
    [run] = history.select_events(Run)
    pause = Command(name="pause", start=run.start, end=run.start)

    assert "C1" in get_broken_promises(add_event(history, pause))


def test_ignored_configuration_update_is_caught(history):
    [run] = history.select_events(Run)
    config = replace(run.config, max_example_count=7)
    update = Command(name="update", start=run.start, end=run.start, config=config)

    assert get_broken_promises(add_event(history, update)) == {"C2"}


def test_rollback_that_took_effect_twice_is_caught(history):
    rollback = find_command(history, "rollback")
    events = [event for event in history.events if event is not rollback]

    assert "C3" in get_broken_promises(dataclasses.replace(history, events=events))


def test_refusal_of_a_valid_command_is_caught(history):
    refusal = replace(find_command(history, "update"), refusal_code="invalid_config")

    assert get_broken_promises(add_event(history, refusal)) == {"C4"}


def test_valid_upload_refused_for_its_ticket_is_caught(history):
    attempt = HistoryIndex(history).attempts[decode_manifest(history.manifests[1]).round_id]
    upload = next(item.exchange for item in attempt.uploads if not item.defect)
    headers = upload.headers | {wire.UPDATE_ID_HEADER: "0" * 32}
    reply = {"code": "invalid_ticket", "retryable": False}

    refusal = replace(upload, headers=headers, reply=reply, end=attempt.start)

    assert "P8" in get_broken_promises(add_event(history, refusal))


def test_private_job_spends_its_budget_and_keeps_every_promise(private_history):
    report = check_history(private_history)

    assert report.violations == []
    assert report.counts["private_count"] == 3


def test_phone_in_consecutive_private_rounds_is_caught(private_history):
    entries = [decode_manifest(content).updates[0] for content in private_history.manifests[1:3]]

    assert "D1" in get_broken_promises(change_manifest(private_history, 2, updates=entries))


def test_private_ticket_within_the_separation_is_caught(private_history):
    index = HistoryIndex(private_history)
    first, second = index.round_manifests[:2]
    client = index.uploads_by_id[first.updates[0].update_id][0].exchange.client
    check_in = next(iter(index.attempts[second.round_id].assignments.values()))[0]

    broken = add_event(private_history, replace(check_in, client=client))

    assert f"D1: round {second.round_id} gave {client} a ticket" in get_messages(broken)


def test_private_job_that_asks_for_example_counts_is_caught(private_history):
    invitation = find_invitation(private_history, 1)
    reply = invitation.reply | {"asks_example_count": True}

    broken = add_event(private_history, replace(invitation, reply=reply))

    assert get_broken_promises(broken) == {"D1"}


def test_private_class_with_an_example_count_is_caught(private_history):
    first, *others = get_entries(private_history)
    entries = [replace(first, device_class=first.device_class | 0x1000), *others]

    assert "D1" in get_broken_promises(replace_entries(private_history, entries))


def test_repeated_noise_is_caught(private_history):
    [key] = [item for item in private_history.select_events(NoiseKey) if item.version == 1]

    broken = add_event(private_history, replace(key, version=2))

    assert get_broken_promises(broken) == {"D2", "P1"}


def test_private_plan_cannot_change_which_tensors_count_in_the_norm(private_history):
    [run] = private_history.select_events(Run)
    plan = replace(decode_manifest(private_history.manifests[1]).plan, frozen_tensors=())

    def clip_all_tensors(entry):
        norm = float(np.linalg.norm(decode_delta(create_body(run, entry.update_id)).astype(float)))
        return replace(entry, norm=norm, scale=plan.unit_scale * min(1.0, plan.clip_norm / norm))

    entries = [clip_all_tensors(entry) for entry in get_entries(private_history)]

    broken = change_manifest(private_history, 1, plan=plan, updates=entries)

    assert "P2" in get_broken_promises(broken)


def test_last_bit_change_of_a_frozen_tensor_is_caught(private_history):
    tensor = decode_tensors(private_history.models[-1])["norm.running_mean"]
    version = HistoryIndex(private_history).round_manifests[-1].version

    broken = change_model(private_history, version, {"norm.running_mean": np.nextafter(tensor, 0)})

    assert "P1" in get_broken_promises(broken)


def test_last_bit_difference_of_private_tied_tensors_is_caught(private_history):
    version = HistoryIndex(private_history).round_manifests[-1].version
    tensor = decode_tensors(private_history.models[version])["output"]

    broken = change_model(private_history, version, {"output": np.nextafter(tensor, 0)})

    assert "different values in its tied tensors" in get_messages(broken)


def test_round_that_was_not_charged_is_caught(private_history):
    account = decode_manifest(private_history.manifests[1]).privacy

    assert "D3" in get_broken_promises(change_manifest(private_history, 2, privacy=account))


def test_rejection_of_an_ordinary_update_is_caught(history):
    entry, *others = (e for e in get_entries(history) if not e.update_id.startswith(OUTLIER_PREFIX))
    names = entry.pseudonym, entry.update_id, entry.stratum, "unknown"
    outliers = [OutlierEntry(*names, "weights", entry.norm, entry.density, 0.1)]

    assert "P2" in get_broken_promises(
        change_manifest(history, 1, updates=others, outliers=outliers)
    )


def test_listed_update_of_a_rejected_phone_is_caught(history):
    reply = {"status": "aborted", "refusal": {"code": "outlier_update"}}

    broken = change_listed_upload(history, lambda exchange: replace(exchange, reply=reply))

    assert any("was rejected, but" in message for _, message in check_history(broken).violations)


def test_secure_job_keeps_every_promise(secure_history):
    report = check_history(secure_history)
    assert report.violations == []
    assert report.counts["secure_count"] == report.counts["published_count"] >= 2


def mask_other_values(history):
    update_id = get_entries(history)[0].update_id
    events = [
        replace(event, fingerprint=[value + 1 for value in event.fingerprint])
        if isinstance(event, MaskedReport) and event.update_id == update_id
        else event
        for event in history.events
    ]
    return dataclasses.replace(history, events=events)


def drop_signature(history):
    record = decode_manifest(history.manifests[1]).secure
    signatures = dict(list(record.signatures.items())[:2])
    return change_manifest(history, 1, secure=replace(record, signatures=signatures))


def endorse_every_round_for_one_base(history):
    events = [
        replace(event, base_version=0) if isinstance(event, Endorsement) else event
        for event in history.events
    ]
    return dataclasses.replace(history, events=events)


def reveal_norm(history):
    first, *others = get_entries(history)
    return replace_entries(history, [replace(first, norm=1.0), *others])


def advise_rollback(history):
    status = next(e for e in history.select_events(Exchange) if "ended_rounds" in e.reply)
    return add_event(
        history, replace(status, reply=status.reply | {"blocked_reason": ROLLBACK_ADVICE})
    )


def decline_first_round(history):
    return add_event(history, Decline(round_id=decode_manifest(history.manifests[1]).round_id))


@pytest.mark.parametrize(
    ("add_defect", "promise"),
    [
        (mask_other_values, "P1"),
        (drop_signature, "S1"),
        (endorse_every_round_for_one_base, "S1"),
        (reveal_norm, "S3"),
        (decline_first_round, "S4"),
        (advise_rollback, "S5"),
    ],
)
def test_defect_of_a_secure_job_is_found(secure_history, add_defect, promise):
    assert promise in get_broken_promises(add_defect(secure_history))


def run_checks(history, *checks):
    index = HistoryIndex(history)
    return "\n".join(f"{promise}: {text}" for check in checks for promise, text in check(index))


@pytest.mark.parametrize("fraction", [0, 0.9, 0.9999])
def test_low_metric_weight_of_one_phone_is_caught(secure_history, fraction):
    manifest = next(m for m in HistoryIndex(secure_history).manifests if "accuracy" in m.evaluation)
    tails = {item.update_id: item.tail for item in secure_history.select_events(MaskedReport)}
    tail, weight_index = list(manifest.secure.tail), 2 + 322 + 32 + 2
    weight = max(tails[entry.update_id].get(weight_index, 0) for entry in manifest.updates)
    tail[weight_index] -= weight - int(fraction * weight)
    record = replace(manifest.secure, tail=tail)

    broken = change_manifest(secure_history, manifest.version, secure=record)

    assert f"has weight {tail[weight_index]};" in run_checks(broken, secure_checks.check_metrics)


@pytest.mark.parametrize(
    "change", [lambda factors: (factors[0] - 2, *factors[1:]), lambda _: UNSET]
)
def test_wrong_metric_factors_are_caught(secure_history, change):
    plan = decode_manifest(secure_history.manifests[2]).plan
    secure = replace(plan.secure, metric_factors=change(plan.secure.metric_factors))

    broken = change_manifest(secure_history, 2, plan=replace(plan, secure=secure))

    assert "in version 2 has the metric factor" in run_checks(
        broken, secure_checks.check_metric_factors
    )


@pytest.mark.parametrize(
    ("stratum", "removed_count", "message"),
    [(None, 0, "phones; expected"), ("de/0", 1, "omits invited"), (None, 1, "in class 0xe000")],
)
def test_dropout_in_the_wrong_cell_is_caught(history, stratum, removed_count, message):
    index = HistoryIndex(history)
    # A phone that missed its invitation could be in any cell, so this stratum has none.
    manifest, (name, device_class) = next(
        (manifest, cell)
        for manifest in index.round_manifests
        for cell in Counter(manifest.plan.cell_counts)
        - Counter((entry.stratum, entry.device_class) for entry in manifest.updates)
        if manifest.plan.invited_counts[cell[0]]
        == sum(
            "{locale}/{link_class}".format(**item[0].request) == cell[0]
            for item in index.attempts[manifest.round_id].members.values()
        )
    )
    classes = {key: dict(item.classes) for key, item in manifest.plan.strata.items()}
    count = classes[name][device_class].invited_count
    classes[name][device_class] = ClassPlan(count - removed_count, 1)
    classes.setdefault(stratum or name, {})[0xE000] = ClassPlan(1, 1)
    strata = {key: StratumPlan.from_classes(item) for key, item in classes.items()}

    broken = change_manifest(history, manifest.version, plan=replace(manifest.plan, strata=strata))

    assert message in run_checks(broken, class_checks.check_invited_counts)


def inflate_weight(history):
    """Give one report of version 1 nearly all of its slice's weight. Also return that report."""
    update_id = min(
        HistoryIndex(history).attempts[decode_manifest(history.manifests[1]).round_id].accepted_ids
    )
    report = next(r for r in history.select_events(MaskedReport) if r.update_id == update_id)
    return add_event(history, replace(report, weight=10**12)), report


def test_unmasked_slice_below_the_effective_size_is_caught(secure_history):
    broken, _ = inflate_weight(secure_history)

    assert "S1: version 1 was unmasked although" in run_checks(broken, secure_checks.check_sums)


def test_abandonment_for_a_slice_needs_weights_below_the_effective_size(secure_history):
    inflated, report = inflate_weight(secure_history)
    reason = f"slice {report.slice_index} has an effective size of 1.0; min_effective_size is 2"

    for history, is_loss in (secure_history, True), (inflated, False):
        index = HistoryIndex(history)
        attempt = index.attempts[index.manifests[1].round_id]
        attempt.version, attempt.report = None, replace(attempt.report, abandon_reason=reason)
        assert bool(find_lost_updates(index, attempt)) == is_loss


def test_small_slice_does_not_excuse_a_round_without_a_quorum(secure_history):
    index = HistoryIndex(secure_history)
    attempt = index.attempts[index.manifests[1].round_id]
    attempt.replies = [next(r for r in attempt.replies if r.reply.get("status") == "accepted")]
    [reason] = index.list_small_slices(attempt.accepted_ids)
    attempt.version = None
    attempt.report = replace(attempt.report, update_count=1, abandon_reason=reason)

    assert not index.is_ended_by_small_slice(attempt)


@pytest.mark.parametrize("has_same_model", [True, False])
def test_one_phone_in_two_sums_of_a_model_is_caught(secure_history, has_same_model):
    index = HistoryIndex(secure_history)
    first, second = (index.attempts[item.round_id] for item in index.manifests[1:3])
    # After a rollback, this phone may really have trained the second round's model.
    index.attempts = {item.round_id: index.attempts[item.round_id] for item in index.manifests[1:3]}
    entry = index.manifests[1].updates[0]
    second.uploads = [item for item in first.uploads if item.update_id == entry.update_id]
    index.manifests[2] = replace(index.manifests[2], updates=[entry])
    if has_same_model:
        second.assignments = first.assignments

    messages = str(list(secure_checks.check_released_sums(index)))

    assert ("is in 2 endorsed lists" in messages) == has_same_model


def test_refusal_of_a_phone_that_is_in_no_earlier_list_is_caught(secure_history):
    index = HistoryIndex(secure_history)
    upload = index.attempts[index.manifests[1].round_id].uploads[0].exchange
    reply = {"code": "malformed_update", "retryable": False, "message": REPEATED_DEVICE_MESSAGE}

    history = add_event(secure_history, replace(upload, reply=reply))

    assert "for no earlier list" in run_checks(history, secure_checks.check_repeated_devices)


@pytest.mark.parametrize("has_other_quorum", [False, True])
def test_listed_phones_excuse_no_attempt_whose_other_phones_sent_a_quorum(
    secure_history, has_other_quorum
):
    index = HistoryIndex(secure_history)
    attempt, quorum = index.attempts[index.manifests[1].round_id], index.run.config.quorum
    attempt.report = replace(attempt.report, update_count=quorum - 1)
    uploads = {item.exchange.client: item for item in attempt.uploads if not item.defect}
    attempt.uploads = list(uploads.values())[: quorum - 1 + has_other_quorum]
    attempt.excluded_clients, attempt.earliest_deadline = {"listed"}, float("inf")
    index.find_listed_clients = lambda _: {"listed"}

    assert index.is_ended_by_excluded_phones(attempt) != has_other_quorum


FLEET_REASON = "too few devices are left for version 0"
ROLLBACK_ADVICE = "too many devices decline; `rookfl job rollback --to 0` lets them train it again"


def lose_first_sum(
    history,
    reason,
    decline_count=20,
    endorsement_count=3,
    invited_count=80,
    has_new_phones=False,
    update_count=0,
):
    """Return a history whose round 1 loses its sum, and whose round 2 lacks its quorum of 20."""
    index = HistoryIndex(history)
    run = replace(index.run, seed=0 if has_new_phones else 1)
    attempt = index.attempts[index.manifests[1].round_id]
    check_in, events = next(iter(attempt.assignments.values()))[0], [run]
    for round_id, count in [(1, 0), (2, endorsement_count)]:
        keys = [{"holder_index": i, "endorsement_count": int(i < count)} for i in range(4)]
        changes = {"round_id": round_id, "secure": {"descriptor": {"attempt_keys": keys}}}
        events.append(replace(check_in, reply=check_in.reply | changes))
    events += [Decline(round_id=2, client=f"phone-{number}") for number in range(decline_count)]
    events += [
        Endorsement(holder_name=f"key-holder-{i}", job_id=run.job_id, round_id=1, base_version=0)
        for i in range(endorsement_count)
    ]
    ended = {"round_id": 2, "phase": "abandoned", "phase_started_at": 0, "abandon_reason": reason}
    ended |= {"update_count": update_count, "invited_count": invited_count, "sealed_at": 1}
    status = {"ended_rounds": [ended]}
    events.append(Exchange(client="operator", method="GET", url="", start=0, end=0, reply=status))
    return History(events, history.manifests[:1], history.models[:1])


def check_repeats(history):
    checks = repeat_checks.check_lost_sums, repeat_checks.check_blocked_reasons
    return run_checks(history, *checks, command_checks.check_rollbacks)


def add_blocked_status(history):
    status = {"blocked_reason": ROLLBACK_ADVICE, "latest": {"version": 0, "model_digest": "0"}}
    return add_event(history, replace(history.select_events(Exchange)[-1], reply=status))


@pytest.mark.parametrize("endorsement_count", [2, 3])
def test_unavoidable_block_passes(secure_history, endorsement_count):
    history = lose_first_sum(secure_history, FLEET_REASON, endorsement_count=endorsement_count)

    assert check_repeats(history) == ""


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"decline_count": 0}, "and 0 excluded phones"),
        ({"decline_count": 4, "update_count": 15}, "and 4 excluded phones"),
        ({"endorsement_count": 1}, "a quorum was usable"),
        ({"endorsement_count": 0}, "no list of its model was endorsed"),
        ({"invited_count": 40}, "a larger cohort was not tried"),
        ({"invited_count": 40, "update_count": 9}, "a larger cohort was not tried"),
        ({"update_count": 15}, "a larger cohort was not tried"),
        ({"has_new_phones": True}, "a larger cohort was not tried"),
    ],
)
def test_needless_block_is_caught(secure_history, changes, message):
    assert message in check_repeats(lose_first_sum(secure_history, FLEET_REASON, **changes))


def test_missing_or_wrong_cause_is_caught(secure_history):
    def check_block(reason, **changes):
        return check_repeats(add_blocked_status(lose_first_sum(secure_history, reason, **changes)))

    assert "the holders would refuse its phones" in check_block(ROLLBACK_ADVICE)
    assert "S5: no round on version 0 ended" in check_block("15 updates arrived")
    assert "does not state why" in check_block("0 updates arrived", decline_count=80)


@pytest.mark.parametrize(
    ("changes", "is_valid"),
    [({}, True), ({"invited_count": 50}, False), ({"base_version": 7}, False)],
)
def test_block_needs_a_cohort_that_grew_after_a_shortage(secure_history, changes, is_valid):
    history = lose_first_sum(secure_history, FLEET_REASON, invited_count=50)
    status = history.select_events(Exchange)[-1]
    earlier = status.reply["ended_rounds"][0] | {"round_id": 1, "sealed_at": 1}
    earlier |= {"abandon_reason": "15 updates arrived", "invited_count": 40} | changes

    history = add_event(history, replace(status, reply={"ended_rounds": [earlier]}))

    assert ("a larger cohort was not tried" not in check_repeats(history)) == is_valid


def add_fault(history, description):
    start = history.select_events(Exchange)[0].start
    return add_event(history, Fault(kind="", start=start, end=start + 99, description=description))


def test_changed_count_needs_an_endorsement_or_a_disk_loss(secure_history):
    history = lose_first_sum(secure_history, ROLLBACK_ADVICE)
    for endorsement in history.select_events(Endorsement)[1:]:
        history.events.remove(endorsement)

    assert "changed without an endorsement" in check_repeats(history)
    assert check_repeats(add_fault(history, "wipe_disk key-holder-1,key-holder-2")) == ""


@pytest.mark.parametrize(
    ("description", "is_valid"),
    [
        ("kill aggregator-0", False),
        ("kill key-holder-1", False),
        ("lossy_link coordinator-1", False),
        ("lossy_link coordinator-0", True),
        ("kill key-holder-3", True),
    ],
)
def test_omitted_holder_needs_a_related_fault(secure_history, description, is_valid):
    history = lose_first_sum(secure_history, ROLLBACK_ADVICE, endorsement_count=1)
    history.select_events(Exchange)[1].reply["secure"]["descriptor"]["attempt_keys"].pop()

    history = add_fault(history, description + " {'leader': 'coordinator-0'}")

    assert ("a quorum was usable" not in check_repeats(history)) == is_valid
