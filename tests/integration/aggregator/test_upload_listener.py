"""Aggregators that take uploads on a second listener."""

import asyncio
import signal
from urllib.parse import urlsplit

from testkit.clusters import add_upload_listeners
from testkit.jobs import Job, create_config, send_request
from testkit.waiting import poll_until


async def test_uploads_use_their_own_listener_and_fail_over(create_cluster, transport):
    cluster = create_cluster()
    await asyncio.to_thread(add_upload_listeners, cluster)
    names = {
        cluster.read_node_config(name).upload_listener.url: name
        for name in cluster.aggregator_names
    }
    job = Job(cluster, transport)
    await job.create(create_config(cohort_size=2, quorum=2))
    first, second = await job.open_round()
    upload_url = f"http://{urlsplit(second.assignment.update_url).netloc}"
    assert upload_url in names

    check_in_url = f"{upload_url}/v1/jobs/{job.job_id}/check-in"
    reply = await send_request(transport, "POST", check_in_url, first.token, body=b"{}")
    reply.assert_refusal(404, "not_found", "only `update_url`")

    await first.upload_values({"a": [2, 4], "b": [6]})
    await asyncio.to_thread(cluster.stop_node, names.pop(upload_url), signal.SIGKILL)
    await second.upload_values({"a": [4, 8], "b": [2]})
    assert await job.wait_for_values(1) == {"a": [1 + 3, 2 + 6], "b": [10 + 4]}

    entry_url = cluster.read_node_config(next(iter(names.values()))).listener.url
    # A shard can move before its owner's heartbeat has expired.
    reply = await poll_until(
        lambda: send_request(transport, "GET", f"{entry_url}/v1/outages", first.token),
        lambda reply: upload_url in reply.json["dead_urls"],
    )
    assert not names.keys() & reply.json["dead_urls"]
