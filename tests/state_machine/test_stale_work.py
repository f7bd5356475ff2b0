"""Work that a node must give up once it has become pointless (journal/faults-found.md)."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from rookfl.aggregator.uploads.handler import Upload
from rookfl.core.records.identifiers import BlobId
from rookfl.protocol.device import CheckIn
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.versions import VersionIndex
from rookfl.tensors import encode_tensors
from tests.state_machine.devices import JOB_ID, PARAMETER_COUNT, Device, History, SlowBody
from tests.state_machine.environment import ETCD
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, DEVICE_COUNT


def test_owner_that_loses_etcd_does_not_hold_an_upload():
    async def check_cluster(environment):
        check_ins = environment.get_hosts("aggregator")[0].service.check_ins
        assignment, *_ = await asyncio.gather(
            *(check_ins.check_in(JOB_ID, str(i), CheckIn()) for i in range(CONFIG.cohort_size))
        )
        owner = environment.hosts[assignment.update_url.split("/")[0]]
        updates, base = owner.service.updates, assignment.model
        ticket = await updates.check_ticket(JOB_ID, assignment.round_id, "0", assignment.ticket)
        await updates.get_status(ticket)
        body = SlowBody(encode_tensors({"weights": np.ones(PARAMETER_COUNT, np.float32)}), 0)

        environment.blocked_links.add((owner.name, ETCD))

        with pytest.raises(UnavailableError, match="cannot reach an etcd majority"):
            await updates.upload_update(
                ticket, Upload("0" * 32, base.version, base.digest, 1, 0, body)
            )

    run_scenario(check_cluster)


def test_pruned_model_is_not_reported_as_lost(caplog):
    async def check_cluster(environment):
        host = environment.get_hosts("coordinator")[0]
        record = host.view.snapshot.jobs[JOB_ID].latest
        devices = [Device(environment, History(), str(index)) for index in range(DEVICE_COUNT)]
        tasks = [asyncio.create_task(device.run()) for device in devices]
        while host.view.snapshot.jobs[JOB_ID].latest.version < 4:
            await host.view.events.changed.wait()
        for task in tasks:
            task.cancel()
        await host.service.retention.prune_models(JOB_ID, "key", 1)
        await asyncio.sleep(5)
        blob_id = BlobId(JOB_ID, 0, record.model_digest)
        assert await host.service.replicator.is_blob_lost(blob_id)

        # The scrubber makes this call if it chose the blob before the prune.
        await host.service._recovery._restore_blob(blob_id, record)

    run_scenario(check_cluster)
    assert "intact copy" not in caplog.text


def test_scrub_reports_the_failed_transaction_and_no_missing_page():
    async def check_cluster(environment):
        host = environment.get_hosts("coordinator")[0]
        job, error = host.view.snapshot.jobs[JOB_ID], UnavailableError("etcd gave no answer")
        with (
            mock.patch.object(VersionIndex, "read_version", side_effect=error),
            pytest.raises(UnavailableError, match="etcd gave no answer"),
        ):
            await host.service._recovery._read_page(job, 0)

    run_scenario(check_cluster)
