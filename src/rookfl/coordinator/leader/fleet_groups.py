"""Compares an evaluation's cohort with the stored sample of its fleet, under the current routes."""

import math
from collections.abc import Iterator, Mapping, Sequence

from msgspec import structs

from rookfl.coordinator.leader.fleet_collector import FleetCollector
from rookfl.core.devices.selection import Candidate, format_stratum
from rookfl.core.quality import fleet_sample
from rookfl.core.quality.fleet_sample import SampledDevice
from rookfl.core.records.quality import OTHER_ROUTE_CAUSE, UNCOUNTED_GROUP, FleetGroup
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_recipients import Recipients
from rookfl.core.rounds.routed_evaluations import has_conditions, list_routed_jobs
from rookfl.core.settings.targeting import TargetingConfig, compute_percentile
from rookfl.node import routing
from rookfl.protocol.device import MASKED_SCORES_ENCODING, CheckIn
from rookfl.storage.state.fleet_summaries import SampledCheckIn

CheckIns = Mapping[int, SampledCheckIn]


async def gather_underrepresented_groups(
    collector: FleetCollector,
    jobs: Mapping[str, Job],
    job: Job,
    members: Sequence[Candidate],
    now: float,
) -> list[FleetGroup]:
    """The result is `UNCOUNTED_GROUP` unless the summaries cover a whole window."""
    entry = jobs.get(job.targeting.entry_job or "") if job.targeting else None
    summaries = [await collector.update_summary(item, now) for item in filter(None, [job, entry])]
    if seconds := max(summary.compute_missing_seconds(now) for summary in summaries):
        return [FleetGroup(UNCOUNTED_GROUP, 1.0, 0, math.ceil(seconds))]
    sample = describe_fleet(jobs, job, *(summary.check_ins for summary in summaries))
    arm_ids = {
        routed.job_id
        for routed in list_routed_jobs(jobs.values(), job.job_id)
        if not (has_conditions(routed) or routed.is_secure)
    }
    return fleet_sample.list_underrepresented_groups(
        job.config, job.job_id, members, sample, arm_ids
    )


def describe_fleet(
    jobs: Mapping[str, Job], job: Job, check_ins: CheckIns, entry_check_ins: CheckIns | None = None
) -> list[SampledDevice]:
    routed_jobs, router = list_routed_jobs(jobs.values(), job.job_id), routing.JobRouter()
    for routed in routed_jobs:
        router.update_routes(routed.job_id, None, routed)
    devices, is_overridden = [], routing.create_override_filter(jobs.values(), job)
    recipients, is_gate = Recipients(jobs, job), job.next_evaluation and job.next_evaluation.is_gate
    for rank, item, weight in _merge_entry_sample(job, check_ins, entry_check_ins or {}):
        # The summary has no device IDs. Arms are random, so any other random string serves as one.
        device_id, request, routed = str(rank), item.request, job
        declared = routing.get_release_profile(request)
        has_other_release = recipients.has_other_release(device_id, declared, item.names_job)
        has_other_route = not item.names_job and is_overridden(device_id, request)
        if has_other_release and (is_gate or has_other_route):
            continue
        if item.names_job:
            routed = jobs[router.route_check_in(job.job_id, device_id, request)[0]]
        is_outside = routing.is_outside_sample(job, routed, routed_jobs, device_id, request)
        if is_outside and not routed.is_secure and routing.is_same_experiment(job, routed):
            # No device of that arm evaluates, so only the job's own arm can represent it.
            routed = _find_job_in_arm(job, routed_jobs, device_id, request)
        can_send = not job.is_secure or MASKED_SCORES_ENCODING in request.encodings
        cause = None if request.can_evaluate and can_send else fleet_sample.OLD_APP_CAUSE
        if has_other_route:
            cause = OTHER_ROUTE_CAUSE
        elif routed.is_secure and routed.job_id != job.job_id:
            cause = fleet_sample.SECURE_JOB_CAUSE
        elif not routing.matches_conditions(routed, request):
            cause = fleet_sample.TARGETING_CAUSE
        values = map((request.attributes or {}).get, job.config.stratum_attributes)
        stratum = format_stratum(request.locale, request.link_class, values)
        profile = Candidate(stratum, False, request.app_version, routed.job_id)
        devices.append(SampledDevice(profile, cause, weight, has_other_release))
    return devices


def _merge_entry_sample(
    job: Job, check_ins: CheckIns, entry_check_ins: CheckIns
) -> Iterator[tuple[int, SampledCheckIn, float]]:
    """Add the devices that have not checked in since the route of `job` was created or changed.

    Only the entry job has sampled those, so their weight compensates for its lower rate.
    """
    routed = {
        rank: structs.replace(item, names_job=False)
        for rank, item in entry_check_ins.items()
        if routing.can_be_routed(job, item.request)
    }
    own = {
        rank: item
        for rank, item in check_ins.items()
        if item.names_job or routing.can_be_routed(job, item.request)
    }
    merged = fleet_sample.select_lowest_ranks(own | routed)
    entry_rate = fleet_sample.estimate_sampling_rate(entry_check_ins)
    weight = max(1.0, fleet_sample.estimate_sampling_rate(merged) / entry_rate)
    return ((rank, item, 1.0 if rank in own else weight) for rank, item in merged.items())


def _find_job_in_arm(entry: Job, routed_jobs: list[Job], device_id: str, request: CheckIn) -> Job:
    """Return the job that has the devices with the fields of `request` in the arm of `entry`.

    If several routes cover that arm together, each is chosen in proportion to its part of it.
    """
    start, end = (entry.targeting or TargetingConfig()).arm or (0, 100)
    jobs_by_arm: dict[tuple[float, float], Job] = {}
    for job in routed_jobs:
        arm = job.targeting.arm if job.targeting else None
        is_in_experiment = not job.is_secure and routing.is_same_experiment(entry, job)
        if arm and is_in_experiment and routing.can_be_routed(job, request):
            jobs_by_arm.setdefault(arm, job)
    # No experiment has an empty name, so this is independent of the device's arms.
    percentile = start + compute_percentile("", device_id) / 100 * (end - start)
    covered_end = start
    for arm_start, arm_end in sorted(jobs_by_arm):
        if arm_start <= covered_end:
            covered_end = max(covered_end, arm_end)
    jobs = (job for arm, job in jobs_by_arm.items() if arm[0] <= percentile < arm[1])
    return next(jobs, entry) if covered_end >= end else entry
