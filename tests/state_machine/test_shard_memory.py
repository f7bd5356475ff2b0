"""An ended round keeps no large array, also while a request still refers to its shard."""

import asyncio
import weakref

import numpy as np

from rookfl.aggregator.shards.shard import Shard
from rookfl.core.aggregation.outliers import BaseVector
from tests.state_machine.round_steps import assert_round_publishes, open_round, upload_updates
from tests.state_machine.scenarios import run_scenario


def test_ended_round_frees_its_sums_and_base_vectors(monkeypatch):
    load_state, shards, arrays = Shard._load_state, [], []

    async def record_shard(shard):
        await load_state(shard)
        shards.append(shard)
        arrays.extend(map(weakref.ref, (shard._accumulator.total, shard._accumulator._base.values)))

    async def check_cluster(environment):
        await upload_updates(environment, await open_round(environment))
        assert [array() is None for array in arrays] == [False] * 6
        await assert_round_publishes(environment)
        await asyncio.sleep(2)
        assert [array() is None for array in arrays] == [True] * 6

    monkeypatch.setattr(Shard, "_load_state", record_shard)
    monkeypatch.setattr(
        "rookfl.aggregator.round_cache.create_base_vector",
        lambda plan, model: BaseVector(np.ones(model["weights"].size, np.float32), 1e9),
    )
    run_scenario(check_cluster)
