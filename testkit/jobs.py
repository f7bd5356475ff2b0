"""Drives jobs on a running cluster, through the SDK and through raw HTTP requests."""

import asyncio
import contextlib
import json
import secrets
from dataclasses import dataclass

import numpy as np

from rookfl.client import (
    AsyncDeviceClient,
    Request,
    SecureDevice,
    decode_quantized,
    issue_device_token,
    issue_enrolled_token,
)
from rookfl.client.http.responses import ThrottledError
from rookfl.client.secure.history import ReportHistory
from rookfl.client.training import create_delta_update
from rookfl.core.config import AverageConfig
from rookfl.protocol.device import Assignment
from rookfl.tensors import decode_tensors, encode_tensors
from testkit.clusters import create_operator
from testkit.job_configs import create_job_config
from testkit.waiting import WAIT_TIMEOUT_SECONDS

INITIAL_MODEL = {"a": [1, 2], "b": [10]}


def encode_values(values, dtype=np.float32):
    return encode_tensors({name: np.array(value, dtype) for name, value in values.items()})


def decode_values(content):
    return {name: tensor.tolist() for name, tensor in decode_tensors(content).items()}


def create_config(cohort_size, quorum, **changes):
    """Plain weighted averaging. A round waits for the full cohort and for every report."""
    settings = {
        "deadline_seconds": 500,
        "selection_window_seconds": 0.1,
        "selection_timeout_seconds": 500,
        "correct_dropout": False,
        "adaptive_clipping": False,
        "optimizer": AverageConfig(),
    }
    return create_job_config(cohort_size, quorum=quorum, **settings | changes)


async def iterate_chunks(content, chunk_size=7):
    for start in range(0, len(content), chunk_size):
        yield content[start : start + chunk_size]


@dataclass
class Reply:
    status: int
    headers: dict
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)

    def assert_refusal(self, status, code, message_part):
        assert (self.status, self.json.get("code")) == (status, code), self.body
        assert self.json["retryable"] is False
        assert message_part in self.json["message"]


async def send_request(transport, method, url, token, headers=None, body=None, is_retried=True):
    """Send a raw request, and repeat it while the reply is retryable. `body` may be a factory."""
    authorization = {} if token is None else {"Authorization": f"Bearer {token}"}
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while True:
            content = body() if callable(body) else body
            request = Request(method, url, authorization | (headers or {}), content)
            async with transport.send_request(request) as response:
                reply = Reply(response.status, response.headers, await response.read_body())
            if reply.status != 503 or not is_retried:
                return reply
            url = reply.json.get("url", url)
            await asyncio.sleep(0.05)


async def gather_gradually(coroutines):
    """Thousands of connections in one loop iteration could idle past the server's head timeout."""
    tasks = []
    for coroutine in coroutines:
        tasks.append(asyncio.create_task(coroutine))
        if len(tasks) % 100 == 0:
            await asyncio.sleep(0)
    return await asyncio.gather(*tasks)


def enroll_device(cluster, device_id):
    """Return a token, and the `SecureDevice` of its key, which pins the cluster's key holders."""
    pins = cluster.key_holder_public_keys
    secure = SecureDevice(secrets.token_bytes(32), ReportHistory(), holder_keys=pins)
    return issue_enrolled_token(cluster.enrollment_key, device_id, secure.public_key), secure


class Device:
    def __init__(self, job, device_id):
        self.transport = job.transport
        self.token, self.secure = issue_device_token(job.cluster.device_key, device_id), None
        if job.is_secure:
            self.token, self.secure = enroll_device(job.cluster, device_id)
        self._client_arguments = job.cluster.device_urls, job.job_id, self.token, job.transport
        self.client = AsyncDeviceClient(*self._client_arguments, secure=self.secure)
        self.assignment: Assignment = None

    def set_locale(self, locale):
        self.client = AsyncDeviceClient(*self._client_arguments, locale=locale, secure=self.secure)

    async def join_round(self):
        if self.assignment:
            self.client.completed_round_id = self.assignment.round_id
        while True:
            # The next call waits for the backoff, as on a real device.
            with contextlib.suppress(ThrottledError):
                self.assignment = await self.client.wait_for_assignment()
                return

    async def mask_values(self, values, example_count=1, metrics=None):
        """Return the body of a masked upload of the delta `values`."""
        base = decode_quantized(await self.client.download_model(self.assignment.download))
        delta = {name: np.array(value, np.float32) for name, value in values.items()}
        update = create_delta_update(
            delta, base, example_count, metrics or {}, self.assignment, None
        )
        return self.client.mask_update(self.assignment, update).content

    async def upload_values(self, values, example_count=1, update_id=None):
        is_secure = self.assignment.secure
        content = (
            await self.mask_values(values, example_count) if is_secure else encode_values(values)
        )
        return await self.client.upload_update(self.assignment, content, example_count, update_id)

    async def abort_update(self):
        return await self.client.abort_update(self.assignment)

    async def get_status(self):
        return await self.client.get_update_status(self.assignment)

    def create_headers(self, assignment=None):
        assignment = assignment or self.assignment
        return {
            "Rookfl-Ticket": assignment.ticket,
            "Rookfl-Update-Id": secrets.token_hex(16),
            "Rookfl-Base-Version": str(assignment.model.version),
            "Rookfl-Base-Digest": assignment.model.digest,
            "Rookfl-Example-Count": "1",
        }

    async def send_upload(self, body, headers=None, assignment=None, url=None):
        """Upload without the SDK. `headers` replaces valid ones, and None removes one."""
        assignment = assignment or self.assignment
        merged = self.create_headers(assignment) | (headers or {})
        merged = {name: value for name, value in merged.items() if value is not None}
        url = url or assignment.update_url
        return await send_request(self.transport, "PUT", url, self.token, merged, body)


class Job:
    def __init__(self, cluster, transport, job_id=None):
        self.cluster = cluster
        self.transport = transport
        self.job_id = job_id or f"job-{secrets.token_hex(6)}"
        self.operator = create_operator(cluster, transport)
        self.devices = []
        self.is_secure = False

    async def create(self, config, model=INITIAL_MODEL):
        content = model if isinstance(model, bytes) else encode_values(model)
        await self.operator.create_job(self.job_id, config, content)
        self.is_secure = config.secure_aggregation is not None
        self.devices = [Device(self, f"device-{index}") for index in range(config.cohort_size)]
        if self.is_secure:
            self.replace_devices()

    def replace_devices(self):
        """Key holders refuse a device that is in an earlier sum of the same model, in any job."""
        self.devices = [Device(self, f"device-{secrets.token_hex(8)}") for _ in self.devices]

    async def open_round(self):
        """Check in every device, and return them once all are assigned."""
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            await gather_gradually([device.join_round() for device in self.devices])
        assert len({device.assignment.round_id for device in self.devices}) == 1
        return self.devices

    async def report_updates(self, *updates):
        """Upload one (values, example_count) per device, and abort for the remaining devices."""
        uploads = [
            device.upload_values(*update)
            for device, update in zip(self.devices, updates, strict=False)
        ]
        aborts = [device.abort_update() for device in self.devices[len(updates) :]]
        return (await gather_gradually(uploads + aborts))[: len(updates)]

    async def wait_for_values(self, version):
        """Return the published model, after `rookfl verify`'s check has re-derived it."""
        await self.operator.wait_for_version(self.job_id, version, WAIT_TIMEOUT_SECONDS)
        assert (await self.operator.verify_version(self.job_id, version)).is_rederived
        return decode_values(await self.operator.get_model(self.job_id, version))

    async def get_update_ids(self, version):
        manifest = await self.operator.get_manifest(self.job_id, version)
        return sorted(entry.update_id for entry in manifest.updates)

    async def wait_for_round_end(self):
        """Return the job's status and the record of the devices' round, once it has ended."""
        round_id = self.devices[0].assignment.round_id
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while True:
                status = await self.operator.get_job(self.job_id)
                for ended_round in status.ended_rounds:
                    if ended_round.round_id == round_id:
                        return status, ended_round
                await asyncio.sleep(0.05)


def list_update_ids(receipts):
    return sorted(receipt.update_id for receipt in receipts)
