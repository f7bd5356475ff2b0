"""A phone's model depends only on its profile and on release commands."""

import itertools
import random

import pytest

from testkit.release_machine import APP_VERSIONS, LOCALES, Phone, ReleaseMachine
from tests.state_machine.devices import JOB_ID
from tests.state_machine.release_steps import VirtualOperator
from tests.state_machine.scenarios import run_scenario


@pytest.mark.parametrize("seed", range(6))
def test_phones_load_the_models_of_the_reference(seed):
    async def check_cluster(environment):
        operator, generator = VirtualOperator(environment), random.Random(seed)
        job_ids, source_ids = [JOB_ID, "a", "b", "c"], ["source-1", "source-2", "source-3"]
        for job_id in (*job_ids[1:], *source_ids):
            await operator.create_job(job_id)
        profiles = list(itertools.product(LOCALES, APP_VERSIONS))
        phones = [Phone(JOB_ID, f"phone-{n}", *item) for n, item in enumerate(profiles)]
        phones += [Phone("a", f"phone-{n}", *generator.choice(profiles)) for n in range(3)]
        targetings, sources = {key: {} for key in job_ids}, [(key, 0) for key in source_ids]
        machine = ReleaseMachine(operator, generator, targetings, sources, phones)
        await machine.run_steps(100, can_continue_jobs=True)
        assert min(machine.counts[key] for key in ("_withdraw_release", "targeting changes")) > 3

    run_scenario(check_cluster, timeout_seconds=3600)
