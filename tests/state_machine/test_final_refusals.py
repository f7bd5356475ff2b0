"""An aggregator gives a final refusal only from state that it has just read."""

import asyncio

import pytest

from rookfl.aggregator.downloads.cdn import FileId
from rookfl.protocol.errors import RefusalError, UnavailableError
from tests.state_machine.devices import JOB_ID
from tests.state_machine.environment import ETCD, NODE_TIMEOUT_SECONDS
from tests.state_machine.scenarios import run_scenario


@pytest.mark.parametrize(
    "send_request",
    [
        lambda service: service.updates.verify_device_ticket(JOB_ID, "1", "another.job.ticket"),
        lambda service: service.models.differences.load_file(FileId(JOB_ID, "0" * 64, "copy-tag")),
    ],
    ids=["ticket", "download"],
)
def test_isolated_aggregator_cannot_rule_out_a_new_job_with_the_same_id(send_request):
    async def check_cluster(environment):
        host = environment.get_hosts("aggregator")[0]
        with pytest.raises(RefusalError):
            await send_request(host.service)
        environment.blocked_links.add((host.name, ETCD))
        await asyncio.sleep(2 * NODE_TIMEOUT_SECONDS)
        with pytest.raises(UnavailableError, match="cannot reach an etcd majority"):
            await send_request(host.service)

    run_scenario(check_cluster)
