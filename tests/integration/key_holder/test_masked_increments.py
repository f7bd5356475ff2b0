"""A replica repeats the addition of a masked update."""

import asyncio
import re

from rookfl.cluster.local import LOG_FILE
from testkit.jobs import Job
from testkit.secure_jobs import check_version, create_secure_config, create_updates

VALUE_COUNT = 2**18


async def test_masked_uploads_are_replicated_instead_of_their_sum(create_cluster, transport):
    options = {"coordinator_count": 1, "aggregator_count": 2, "use_key_holders": True}
    job = Job(await asyncio.to_thread(create_cluster, **options), transport)
    await job.create(
        create_secure_config(4, 4, max_shard_count=1, clip_norm=1e3), {"w": [0] * VALUE_COUNT}
    )
    devices, updates = await job.open_round(), create_updates(4, VALUE_COUNT)
    pairs = zip(devices, updates, strict=True)
    receipts = [await device.upload_values(*update) for device, update in pairs]
    await check_version(job, 1, updates, receipts)

    cluster = job.cluster
    log = "".join((cluster.directory / n / LOG_FILE).read_text() for n in cluster.aggregator_names)
    [(replicated, uploaded)] = re.findall(r"replicated_bytes=(\d+) uploaded_bytes=(\d+)", log)
    # A packed sum of these words has at least one more bit per value.
    assert int(replicated) < 1.025 * int(uploaded)
    assert "an increment gives another checkpoint" not in log
