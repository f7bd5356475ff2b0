"""Operator actions on a running cluster, and direct access to its etcd records."""

import contextlib

from rookfl.node.sessions import create_session
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from rookfl.storage.state.job_records import encode_job, list_job_keys, load_job
from rookfl.storage.state.replica import StateReplica
from rookfl.storage.state.snapshot import Snapshot
from testkit.deployment import run_rookfl


async def run_command(job, *arguments, expected_code=0):
    cluster_option = f"--cluster={job.cluster.directory}"
    return await run_rookfl(*arguments, cluster_option, expected_code=expected_code)


async def delete_job(job):
    releases = (await job.operator.stop_job(job.job_id)).releases
    while releases and releases[-1].model:
        releases = (await job.operator.withdraw_release(job.job_id, releases[-1].number)).releases
    await job.operator.delete_job(job.job_id)


@contextlib.asynccontextmanager
async def connect_store(cluster, prefix=None):
    config = cluster.read_node_config(cluster.coordinator_names[0])
    async with create_session(config.peer_tls) as session:
        yield EtcdStore(session, config.etcd_endpoints, prefix or config.etcd_prefix, 60)


async def change_record(job, change):
    """Apply `change` to the record of `job`, until that has no further effect."""
    key = records.JOB_PREFIX + job.job_id
    async with connect_store(job.cluster) as store:
        while True:
            values = await store.transact(Transaction(key))
            if (changed := change(stored := load_job(values, job.job_id))) == stored:
                return
            # A replica also writes the key that linearizable reads check.
            expected = {key: values.get(key) for key in list_job_keys(job.job_id)}
            transaction = Transaction((), expected, encode_job(changed))
            await StateReplica(store).run_transaction(transaction, Snapshot())
