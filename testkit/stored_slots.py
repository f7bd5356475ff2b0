"""Gives simulated phones the slots that they would have kept from an earlier day."""

from rookfl.aggregator.caches import _derive_job_key
from rookfl.auth.secret_files import CLUSTER_KEY_FILE
from rookfl.simulator.devices.stored_slots import StoredSlots
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from rookfl.storage.state.job_records import load_job
from rookfl.system.serialization.config_files import read_secret
from testkit.operations import connect_store

# A settled job has 1.25 slots per member in each round of 8 s.
_SLOT_SECONDS_PER_MEMBER = 8 / 1.25


def estimate_period(scenario, config):
    """Return the period that the job would have had with this fleet on an earlier day."""
    return _SLOT_SECONDS_PER_MEMBER * scenario.available_count / config.cohort_size


async def read_stored_slots(cluster, job_id, period_seconds=None):
    """Return a `Target.stored_slots`. The default period is the one that the job has now."""
    async with connect_store(cluster) as store:
        job = load_job(await store.transact(Transaction(records.JOB_PREFIX + job_id)), job_id)
    cluster_key = read_secret(cluster.secrets_directory / CLUSTER_KEY_FILE).encode()
    job_key = _derive_job_key(cluster_key, job_id, job.pseudonym_salt or job.salt)
    return StoredSlots(job_key, period_seconds or job.pacing.period_seconds)
