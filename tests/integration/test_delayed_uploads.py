"""A request that the network delays beyond the refusal of a later one."""

import asyncio
from contextlib import closing
from urllib.parse import urlsplit

from testkit.jobs import encode_values
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.waiting import WAIT_TIMEOUT_SECONDS


@mark_known_bug("delayed-upload-counts-after-refusal")
async def test_refusal_rules_out_a_delayed_request_with_its_update_id(create_job):
    job = await create_job(1, 1)
    [device] = await job.open_round()
    url, body = urlsplit(device.assignment.update_url), encode_values({"a": [1, 0], "b": [1]})
    headers = device.create_headers()
    fields = headers | {
        "Host": url.netloc,
        "Authorization": f"Bearer {device.token}",
        "Content-Length": len(body),
    }
    lines = [f"PUT {url.path} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items())]
    reader, writer = await asyncio.open_connection(url.hostname, url.port)
    with closing(writer):
        writer.write("\r\n".join(lines).encode())
        reply = await device.send_upload(body, headers | {"Rookfl-Base-Version": "9"})
        reply.assert_refusal(409, "future_base", "base version 9")
        writer.write(b"\r\n\r\n" + body)
        status_line = await asyncio.wait_for(reader.readline(), WAIT_TIMEOUT_SECONDS)

    with expect_bug():
        assert b" 200 " not in status_line
