"""Requests for the time budget and the close rule."""

from rookfl.node.peers import PollRequest


class GetArrivals(PollRequest, frozen=True):
    """To an aggregator. The reply is the job's `ArrivalChanges` after `sequence`."""

    job_id: str
    sequence: int
