from rookfl.core.rounds.blocking import format_reason
from rookfl.storage.state import records
from rookfl.storage.state.local_status import LocalStatus


def test_heartbeats_are_bounded_and_list_every_job_in_turn():
    job_ids = [f"{index:063}" for index in range(1000)]
    status = LocalStatus(
        jobs_with_candidates=job_ids,
        job_failures=dict.fromkeys(job_ids, format_reason("\U0001f600" * 1000)),
    )
    heartbeats = [status.create_heartbeat("node:0", 1.0, True) for _ in range(16)]
    max_size = records.get_max_value_size(records.HEARTBEAT_PREFIX)
    assert max(len(records.encode_record(heartbeat)) for heartbeat in heartbeats) < max_size
    assert sorted(job_id for item in heartbeats for job_id in item.jobs_with_candidates) == job_ids
