"""What the regression guard changes in a job's record. No I/O and no clock."""

import msgspec
from msgspec import UNSET, structs

from rookfl.core.quality import checks
from rookfl.core.quality.flags import add_flagged_range
from rookfl.core.quality.paired_scores import GroupCounts
from rookfl.core.quality.trends import RoundLevels
from rookfl.core.records.guard import GuardState, Reference
from rookfl.core.records.quality import ALL_DEVICES
from rookfl.core.rounds.jobs import Job


def get_guard_state(job: Job) -> GuardState:
    return convert_metric_trends(job).guard or GuardState()


def convert_metric_trends(job: Job) -> Job:
    """Replace the `metric_trends` of formats 3 to 5. Their last good version is the reference."""
    fields = msgspec.msgpack.decode(job.unknown_fields) if job.unknown_fields else []
    kept_fields = [[path, value] for path, value in fields if path != ["metric_trends"]]
    if len(kept_fields) == len(fields):
        return job
    trends = next(value for path, value in fields if path == ["metric_trends"])
    versions = [trend["last_steady"][0] for trend in trends.values()]
    versions += [job.regression.last_good_version] if job.regression else []
    reference = Reference(min(versions), 0, bool(job.regression)) if versions else None
    state = GuardState(references={ALL_DEVICES: reference} if reference else {})
    content = msgspec.msgpack.encode(kept_fields) if kept_fields else UNSET
    return structs.replace(job, guard=state, unknown_fields=content)


def observe_round(job: Job, levels: RoundLevels) -> Job:
    """Call before publishing the version of a round that measured `levels` on `job.latest`."""
    job = convert_metric_trends(job)
    state = checks.observe_round(job.config, get_guard_state(job), job.latest.version, levels)
    if job.config.regression_guard == "off":
        job = reset_guard(job)
    # A resumption that only showed the regression has not accepted it.
    return _pause_regressed_job(structs.replace(job, guard=state))


def apply_scores(job: Job, sums: GroupCounts) -> Job | None:
    """Return None while the running check continues. `sums` are from its reports so far."""
    state, earlier = get_guard_state(job), job.regression
    conclusion = checks.conclude_check(job.config, state, sums, job.latest.version)
    if conclusion is None or state.check is None:
        return None
    candidate_version = state.check.candidate_version
    state, regression = conclusion
    if earlier and any(reference.is_harmed for reference in state.references.values()):
        # Neither another group's regression nor a check without the harmed devices ends this one.
        regression = min(regression or earlier, earlier, key=lambda item: item.last_good_version)
        regression = structs.replace(regression, is_unseen=earlier.is_unseen)
    elif earlier:
        job = flag_versions(job, earlier.last_good_version + 1, candidate_version - 1)
    elif regression and job.requested_state == "paused":
        regression = structs.replace(regression, is_unseen=True)
    return _pause_regressed_job(structs.replace(job, guard=state, regression=regression))


def replace_unreadable_version(job: Job, version: int) -> Job:
    """`version` is one that the running check scores."""
    state = get_guard_state(job)
    state = checks.replace_unreadable_version(job.config, state, version, job.latest.version)
    return structs.replace(job, guard=state)


def dismiss_alert(job: Job) -> Job:
    if not (job.guard and job.guard.alert):
        return job
    return structs.replace(job, guard=structs.replace(job.guard, alert=None))


def flag_versions(job: Job, first_version: int, last_version: int) -> Job:
    ranges = add_flagged_range(job.flagged_ranges, first_version, last_version)
    return structs.replace(job, flagged_ranges=ranges)


def reset_guard(job: Job, accepts_regression: bool = False) -> Job:
    """The base of the next round becomes the reference of every group."""
    if job.regression and not accepts_regression:
        job = flag_versions(job, job.regression.last_good_version + 1, job.latest.version)
    return structs.replace(convert_metric_trends(job), guard=GuardState(), regression=None)


def _pause_regressed_job(job: Job) -> Job:
    is_due = job.regression and job.config.regression_guard == "pause"
    if is_due and job.requested_state == "running":
        return structs.replace(job, requested_state="paused")
    return job
