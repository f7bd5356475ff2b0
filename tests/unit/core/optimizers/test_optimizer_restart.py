"""A change of the optimizer's kind restarts it, in the formats that have this rule."""

import pytest
from msgspec import structs

from rookfl.core.config import FORMAT_VERSION, JobConfig
from rookfl.core.settings.optimizer import WhitenedConfig
from testkit.formats import downgrade_config
from tests.unit.core.optimizers.bigram_job import BigramJob, create_random_model
from tests.unit.core.privacy.publications import get_manifest


@pytest.mark.parametrize(("format_version", "expected_count"), [(4, 4), (FORMAT_VERSION, 1)])
def test_change_from_adaptive_to_whitened(format_version, expected_count):
    config = downgrade_config(JobConfig(cohort_size=3), format_version)
    job = BigramJob(create_random_model(0.2), config=config)
    job.train_rounds(3)
    job.config = structs.replace(job.config, optimizer=WhitenedConfig(fine_tune=False))
    job.train_rounds(1)
    assert get_manifest(job.version).optimizer_step_count == expected_count
