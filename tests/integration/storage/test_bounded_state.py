"""No valid input makes an etcd request or reply exceed its limit."""

import asyncio
import signal
from collections import Counter

import aiohttp
import msgspec
import pytest
from msgspec import structs

from rookfl.client import OperatorClient
from rookfl.cluster.local import LocalCluster
from rookfl.coordinator.api.settings_checks import MAX_CONFIG_SIZE
from rookfl.core.aggregation.planning import create_plan
from rookfl.core.config import MAX_COHORT_SIZE, MAX_SHARD_COUNT, JobConfig
from rookfl.core.devices.selection import select_cohort
from rookfl.core.records.manifest import LearningState, VersionRecord
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds import transitions
from rookfl.core.rounds.blocking import format_reason
from rookfl.core.rounds.jobs import PlannedRound
from rookfl.core.rounds.nodes import Node
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from rookfl.storage.state.records import format_head_key
from testkit.jobs import Job, create_config, encode_values
from testkit.operations import connect_store
from testkit.releases import create_release_prefix, run_release
from tests.integration.cluster_state import check_job_publishes
from tests.integration.storage.state_reader import Reader

MODEL = encode_values({"w": [0]})
TRAINING = {"notes": "x" * 14_000}


async def create_jobs(create_job, indices):
    for start in range(0, len(indices), 10):
        await asyncio.gather(*(create_job(f"job-{index}") for index in indices[start : start + 10]))


async def test_state_that_a_release_left_above_the_reply_limit_opens(tmp_path, transport):
    directory = tmp_path / "cluster"
    prefix = create_release_prefix()
    await run_release(prefix, directory, "cluster", "init", "--coordinators=1", "--aggregators=2")
    cluster = LocalCluster(directory)
    cluster.command_prefixes = dict.fromkeys(cluster.node_names, prefix)
    operator = OperatorClient(cluster.operator_urls, cluster.operator_token, transport)
    headers = {"Authorization": f"Bearer {cluster.operator_token}"}

    async def create_released_job(job_id):
        form = aiohttp.FormData({"config": "{}"})
        form.add_field("model", MODEL, filename="model")
        (await session.put(f"{cluster.operator_urls[0]}/v1/jobs/{job_id}", data=form)).close()

    with cluster:
        async with aiohttp.ClientSession(headers=headers, raise_for_status=True) as session:
            await create_jobs(create_released_job, range(300))
        # This is the effect of `job update`, which that release stops serving at the limit.
        async with connect_store(cluster) as store:
            for key, content in (await store.transact(Transaction(records.JOB_PREFIX))).items():
                fields = msgspec.msgpack.decode(content)
                fields["config"]["training"] = TRAINING
                puts = {key: msgspec.msgpack.encode(fields)}
                await store.transact(Transaction(records.LEADER_KEY, puts=puts))
        for name in cluster.node_names:
            cluster.stop_node(name, signal.SIGKILL)
        cluster.command_prefixes = {}
        await asyncio.to_thread(cluster.start)

        config = JobConfig(training=TRAINING)
        await create_jobs(lambda name: operator.create_job(name, config, MODEL), range(300, 400))
        assert [job.config.training for job in await operator.list_jobs()] == [TRAINING] * 400
        job = Job(cluster, transport)
        await job.create(create_config(1, 1))
        await check_job_publishes(job)


async def test_largest_round_opens_and_is_read(cluster):
    job_id, digest, reason = "j" * 63, "0" * 64, format_reason("\u00e9" * 10_000)
    settings = {"cohort_size": MAX_COHORT_SIZE, "max_shard_count": MAX_SHARD_COUNT}
    # A float is larger in MessagePack than in JSON.
    training = {f"{index:x}": 1.0 for index in range(MAX_CONFIG_SIZE // 10)}
    config = JobConfig(**settings, max_example_count=1, training=training)
    version = VersionRecord(0, 0, digest, digest, 1, digest, digest)
    job = structs.replace(
        transitions.create_job(job_id, digest, config, version, 0),
        recent_versions=[version] * 4,
        ended_rounds=[Round(0, Phase.ABANDONED, 0, abandon_reason=reason)] * 16,
    )
    strata = [f"{index:035}/0" + f"/{'a' * 24}" * 3 for index in range(250)]
    candidates = {n.to_bytes(16): strata[n % len(strata)] for n in range(MAX_COHORT_SIZE)}
    cohort = select_cohort(candidates, MAX_COHORT_SIZE)
    counts = Counter(cohort.decode_members().values())
    plan = create_plan(config, LearningState(1.0), counts)
    planned = PlannedRound(cohort, plan, [0] * MAX_COHORT_SIZE)
    instances = (f"{index:080}" for index in range(500))
    nodes = {name: Node(name, name, "aggregator", name[-1], "", "") for name in instances}
    opened, heads = transitions.open_round(job, job.selecting_round, MAX_COHORT_SIZE, nodes, 0)
    key = records.JOB_PREFIX + job_id
    opening = {key: opened, records.format_plan_key(job_id, 1): planned}

    async with connect_store(cluster, "largest-round/") as store:
        writer, reader = Reader(store), Reader(store)
        for puts in (
            {key: job},
            opening | {format_head_key(head): head for head in heads},
            *(
                {format_head_key(h): structs.replace(h, stratum_update_counts=dict(counts))}
                for h in heads
            ),
        ):
            encoded = {name: records.encode_record(record) for name, record in puts.items()}
            await writer.commit(expected=writer.snapshot.get_expected(key), puts=encoded)
        await reader.commit()
        assert reader.snapshot.jobs[job_id] == opened
        assert len(reader.snapshot.shard_heads[job_id]) == MAX_SHARD_COUNT
        with pytest.raises(records.OversizedRecordError, match="the limit is 262144"):
            await writer.commit(puts={key: bytes(2**20)})
