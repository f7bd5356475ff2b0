"""The leader's requests for candidates, invited devices and fleet samples."""

from rookfl.core.rounds.pipeline import SelectionPurpose
from rookfl.node.peers import PollRequest


class GetCandidates(PollRequest, frozen=True):
    """To an aggregator. The reply is a MessagePack map from pseudonym to `Candidate`."""

    job_id: str
    round_id: int
    # Selects only the devices that can evaluate.
    is_evaluation: bool = False
    # Leaves out the members of this round, and of later ones that have opened meanwhile.
    active_round_id: int = 0
    # An aggregator that has not yet read these values of the job has candidates for other ones.
    purpose: SelectionPurpose | None = None


class GetDeferredDevices(PollRequest, frozen=True, tag="GetAbsences"):
    """To an aggregator. The reply is the job's `DeferredDevices`."""

    job_id: str


class ListSampledJobs(PollRequest, frozen=True):
    """To an aggregator. The reply has the IDs of the jobs with recent check-ins."""


class GetFleetSample(PollRequest, frozen=True):
    """To an aggregator. The reply has the job's `SampledCheckIn` by rank."""

    job_id: str
    salt_digest: str
    attribute_names: list[str]


class GetFleetRanks(PollRequest, frozen=True):
    """To an aggregator. The reply lists the sample's ranks, scaled to [0, 1)."""

    job_id: str
    # If set, the reply maps each rank to whether its device has checked in since this cluster time.
    start_time: float | None = None


class GetRanksByJob(PollRequest, frozen=True):
    """To an aggregator. The reply has that of `GetFleetRanks` for each of these jobs that it has.

    Leaders of format 7 send only this one.
    """

    job_ids: list[str]
    start_time: float


class TakeSlots(PollRequest, frozen=True):
    """To an aggregator. The reply has the `SlotReport` of each of these jobs that has one."""

    job_ids: list[str]


class GetReadiness(PollRequest, frozen=True):
    """To an aggregator. The reply has a `Readiness` for each of these invited rounds."""

    job_id: str
    # By round ID: the `Readiness.sequence` of the last reply.
    sequences: dict[int, int]
