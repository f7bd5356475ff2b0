"""The events that a simulation counts."""

from collections import Counter
from collections.abc import Iterable

from msgspec import Struct, field, structs


class Counters(Struct):
    """What `rookfl simulate` prints at the end of a run."""

    check_in_count: int = 0
    # Check-ins without a definite reply after 10 s of retries.
    failed_check_in_count: int = 0
    # 0 with `shares_connections`.
    connection_count: int = 0
    # The connections that neither timed out nor were refused. 0 through a proxy.
    handshake_count: int = 0
    # The part of `handshake_count` that a CDN answered.
    cdn_connection_count: int = 0
    request_count: int = 0
    # Phones that were invited before their round opened.
    invitation_count: int = 0
    assignment_count: int = 0
    # Updates with a receipt.
    accepted_count: int = 0
    # Scores with a receipt, from evaluation rounds and guard checks. No version includes them.
    accepted_score_count: int = 0
    # Assignments that the training function declined.
    declined_count: int = 0
    # Uploads and downloads whose retries ran out.
    unknown_outcome_count: int = 0
    failed_download_count: int = 0
    cut_upload_count: int = 0
    lost_reply_count: int = 0
    duplicate_upload_count: int = 0
    # Duplicates that got another receipt than the original. Any value but 0 is a server bug.
    receipt_mismatch_count: int = 0
    late_upload_count: int = 0
    # Models, updates and speed tests, including incomplete transfers.
    downloaded_bytes: int = 0
    uploaded_bytes: int = 0
    # The parts of those bytes that preceded an assignment.
    prefetched_bytes: int = 0
    speed_test_bytes: int = 0
    # By phase and socket state, such as `upload_silent`.
    dropouts: Counter[str] = field(default_factory=Counter)
    # Refused uploads, by error code.
    refusals: Counter[str] = field(default_factory=Counter)
    # Accepted updates, by the real seconds from the upload's start to its receipt, rounded up.
    upload_seconds: Counter[str] = field(default_factory=Counter)


def sum_counters(summands: Iterable[Counters]) -> Counters:
    totals = structs.astuple(Counters())
    for summand in summands:
        pairs = zip(totals, structs.astuple(summand), strict=True)
        totals = tuple(total + value for total, value in pairs)
    return Counters(*totals)
