"""A local webhook receiver, and a cluster that delivers to it."""

import asyncio
import base64
import contextlib
import hmac
import json

import tomli_w
from aiohttp import test_utils, web

from rookfl.cluster.directory import NODE_FILE
from rookfl.cluster.local import LocalCluster

KEY = bytes(range(32))


class Receiver:
    """With a `status` of None it never replies."""

    def __init__(self):
        self.status = None
        self.attempt_count = 0
        self.events = {}

    async def handle_request(self, request):
        body, headers, status = await request.read(), request.headers, self.status
        content = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
        signature = base64.b64encode(hmac.digest(KEY, content, "sha256")).decode()
        assert headers["webhook-signature"] == f"v1,{signature}"
        self.attempt_count += 1
        if status is None:
            await asyncio.Event().wait()
        if status == 204:
            self.events[headers["webhook-id"]] = json.loads(body)
        return web.Response(status=status)


@contextlib.asynccontextmanager
async def run_webhook_cluster(receiver, tmp_path, command_prefixes=()):
    async with test_utils.RawTestServer(receiver.handle_request) as server:
        cluster = LocalCluster.create(tmp_path / "cluster", aggregator_count=2)
        (tmp_path / "webhook.key").write_text(f"whsec_{base64.b64encode(KEY).decode()}\n")
        table = {"url": str(server.make_url("/hook")), "secret_file": str(tmp_path / "webhook.key")}
        for name in cluster.coordinator_names:
            with (cluster.directory / name / NODE_FILE).open("a") as file:
                file.write("\n" + tomli_w.dumps({"webhook": table}))
        cluster.command_prefixes.update(command_prefixes)
        with cluster:
            yield cluster
