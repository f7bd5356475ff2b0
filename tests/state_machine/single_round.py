"""Opens one round."""

import asyncio

import numpy as np

from rookfl.protocol.device import CheckIn
from rookfl.tensors import encode_tensors
from tests.state_machine.devices import JOB_ID, PARAMETER_COUNT
from tests.state_machine.schedule import CONFIG

BODY = encode_tensors({"weights": np.ones(PARAMETER_COUNT, np.float32)})


async def open_round(environment):
    check_ins = environment.get_hosts("aggregator")[0].service.check_ins
    return await asyncio.gather(
        *(check_ins.check_in(JOB_ID, str(i), CheckIn()) for i in range(CONFIG.cohort_size))
    )
