"""An active round's cohort and plan, which are too large for a snapshot."""

from rookfl.core.rounds.jobs import Invitation
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.etcd.transactions import MetadataStore
from rookfl.storage.state.records import decode_record, format_invitation_key


async def read_invitation(store: MetadataStore, job_id: str, round_id: int) -> Invitation:
    content = await store.read_value(format_invitation_key(job_id, round_id))
    if content is None:
        raise UnavailableError(f"round {round_id} of job {job_id!r} has ended")
    return decode_record(content, Invitation)
