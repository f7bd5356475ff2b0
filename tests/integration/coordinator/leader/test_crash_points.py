"""A real process dies before and after each step of commit and publish."""

import asyncio
import sys

import pytest

from rookfl.cluster.local import LocalCluster
from rookfl.core.config import AverageConfig
from testkit.jobs import Job, create_config, list_update_ids
from tests.integration import crash_points
from tests.integration.coordinator.leader.job_setup import LARGE_VALUE_COUNT

GROUP_COUNT = 4
LARGE_MODEL_POINTS = [
    "after_close_shard",
    "before_derive_version",
    "after_derive_version",
    "after_write_blob",
    "after_store_publication",
]
GROUPS = [(crash_points.CRASH_POINTS[index::GROUP_COUNT], 1) for index in range(GROUP_COUNT)]


@pytest.mark.parametrize(
    ("points", "value_count"), [*GROUPS, (LARGE_MODEL_POINTS, LARGE_VALUE_COUNT)]
)
async def test_round_publishes_every_update_once_despite_a_crash(
    tmp_path, transport, points, value_count
):
    trigger_file = tmp_path / "crash-point"
    cluster = LocalCluster.create(tmp_path / "cluster")
    for name in cluster.node_names:
        cluster.command_prefixes[name] = [
            sys.executable,
            "-P",
            crash_points.__file__,
            str(trigger_file),
        ]
    with cluster:
        job = Job(cluster, transport)
        config = create_config(
            6,
            6,
            optimizer=AverageConfig(momentum=0.5),
            max_example_count=8,
            clip_norm=10 * value_count**0.5,
        )
        await job.create(config, {"w": [0] * value_count})
        # Device i sends i + 1 with weight i + 3, and the velocity carries over each crash.
        updates = [({"w": [index + 1] * value_count}, index + 3) for index in range(6)]
        mean_delta = sum(values["w"][0] * count for values, count in updates) / sum(range(3, 9))
        velocity = expected = 0.0
        for version, point in enumerate(points, start=1):
            trigger_file.write_text(point)
            await job.open_round()
            receipts = await job.report_updates(*updates)
            velocity = 0.5 * velocity + mean_delta
            expected += velocity

            values = set((await job.wait_for_values(version))["w"])
            assert list(values) == pytest.approx([expected]), point
            assert trigger_file.with_suffix(".reached").read_text() == point
            assert {receipt.round_id for receipt in receipts} == {version}, "an attempt was lost"
            assert await job.get_update_ids(version) == list_update_ids(receipts), point
            assert len(cluster.get_process_ids()) == len(cluster.node_names) - 1, point
            await asyncio.to_thread(cluster.start)
