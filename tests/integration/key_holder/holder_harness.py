"""Calls real key holders as aggregators and coordinators do."""

import asyncio
import secrets
import shutil
import signal

import msgspec
import psutil
import pytest

from rookfl.core.masking.descriptor import Attempt
from rookfl.node.key_holders import messages
from rookfl.node.key_holders.client import open_key_holder_client
from rookfl.protocol.errors import RefusalError
from rookfl.protocol.secure.masks import compute_residual
from testkit.key_holders import HolderCluster, create_descriptor, create_device_report

POLICY = {"min_update_count": 8, "min_slice_update_count": 4, "min_effective_size": 3}
ANY_REPLY = msgspec.msgpack.Decoder()


@pytest.fixture(scope="module")
def holder_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("holders")
    options = {"use_tls": True, "use_key_holders": True, "holder_policy": POLICY}
    with HolderCluster.create(directory, **options) as cluster:
        yield cluster


class Harness:
    def __init__(self, cluster, client):
        self.cluster, self.client = cluster, client
        self.job_id, self.base_digest = secrets.token_hex(4), secrets.token_hex(32)
        # Those of the last attempt, which a round's plan stores.
        self.removed_keys = ()

    async def open_attempt(self, round_id=1, base_version=0, **options):
        attempt = Attempt(self.job_id, round_id, base_version, self.base_digest)
        created = await self.client.create_attempt_keys(attempt, POLICY["min_update_count"])
        self.removed_keys = created.removed_enrollment_keys
        return create_descriptor(attempt, created.keys, **options)

    def create_report(self, descriptor, device_id, **options):
        return create_device_report(descriptor, self.cluster.enrollment_key, device_id, **options)

    def create_reports(self, descriptor, count=8):
        return [
            self.create_report(descriptor, f"d{index}", slice_index=index % descriptor.slice_count)
            for index in range(count)
        ]

    async def register_reports(self, descriptor, reports):
        async def register_report(item):
            arguments = *item.entry, item.device_id, self.removed_keys
            residual = await self.client.register_report(descriptor, *arguments)
            assert residual == compute_residual(descriptor, item.report.masked)

        await asyncio.gather(*map(register_report, reports))

    async def endorse_list(self, descriptor, reports):
        return await self.client.endorse_list(descriptor, [item.entry for item in reports])

    async def check_unmasking(self, descriptor, reports):
        signatures = await self.endorse_list(descriptor, reports)
        words, tail = await self.client.fetch_mask_sums(descriptor, signatures)
        for item in reports:
            row = item.report.header.update.slice_index
            words[row] += item.values.astype(words.dtype) - item.report.masked.values.words
            tail[row] += item.tail.astype(tail.dtype) - item.report.masked.values.tail
        assert not (words % 2**descriptor.bits).any()
        assert not tail.any()

    async def send_request(self, holder_index, request):
        return await self.client.connections[holder_index].send_request(request, ANY_REPLY)

    async def send_list(self, holder_index, descriptor, reports):
        headers = [item.report.header.encode() for item in reports]
        envelopes = dict(enumerate(item.report.envelopes[holder_index] for item in reports))
        request = messages.EndorseList(descriptor, headers, envelopes)
        return await self.send_request(holder_index, request)

    async def check_refusal(self, descriptor, reports, message):
        """Each holder must refuse by itself."""
        for index in descriptor.holder_indices:
            with pytest.raises(RefusalError, match=message):
                await self.send_list(index, descriptor, reports)

    def get_process(self, holder_index):
        return psutil.Process(self.cluster.get_process_ids()[f"key-holder-{holder_index}"])

    async def restart_holders(self, *holder_indices, erase_disk=False):
        for name in (f"key-holder-{index}" for index in holder_indices):
            self.cluster.stop_node(name, signal.SIGKILL)
            if erase_disk:
                shutil.rmtree(self.cluster.directory / name / "data")
        await asyncio.to_thread(self.cluster.start)


@pytest.fixture
async def holders(holder_cluster):
    holder_cluster.start()
    async with open_key_holder_client(holder_cluster.read_node_config("aggregator-0")) as client:
        harness = Harness(holder_cluster, client)
        # With open connections, all four keys arrive in time even on a busy machine.
        await asyncio.gather(*map(client.fetch_status, range(4)))
        yield harness
