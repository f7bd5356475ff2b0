"""`fine_tune = false` of a private job outlasts the optimizer's state, for the declared tensors."""

from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import Phase, example, given, settings
from hypothesis import strategies as st
from msgspec import structs

from rookfl.core.records.migrations import upgrade_config
from rookfl.core.settings.optimizer import AdamConfig
from rookfl.tensors import decode_tensors
from testkit.formats import downgrade_config
from testkit.reference.aggregation import ReferenceModel, SentUpdate
from tests.robustness.update_checks import _derive_noises
from tests.unit.core.optimizers.bigram_job import create_random_model
from tests.unit.core.privacy.private_job import PrivateJob, create_config
from tests.unit.core.privacy.publications import get_manifest, get_model

DELTA = 1e-6


class NoiseJob(PrivateJob):
    def _compute_delta(self, model):
        """Steps are normalized, so the noise alone shows their rate."""
        return DELTA


def apply_events(history, frozen_tensors=()):
    """Return all versions. A job with an "upgrade" starts in format 4."""
    events = history.split()
    config = structs.replace(
        create_config(fine_tune=False), frozen_tensors=frozen_tensors, clip_norm=0.5
    )
    config = downgrade_config(config, 4) if "upgrade" in events else config
    job = NoiseJob(create_random_model(0.2), config=config)
    versions = [job.version]
    for event in events:
        if event == "round":
            job.train_rounds(1)
            assert job.is_version_rederived()
        elif event == "repeat":
            job.restore_version(job.version)
        elif event.startswith("rollback-"):
            job.restore_version(versions[int(event.removeprefix("rollback-"))])
        elif event == "upgrade":
            job.config = upgrade_config(job.config)
        elif event in ("freeze", "unfreeze"):
            names = ("left",) if event == "freeze" else ()
            job.config = structs.replace(job.config, frozen_tensors=names)
        elif event == "adam":
            job.config = structs.replace(job.config, optimizer=AdamConfig())
        else:
            optimizer = create_config(fine_tune={"true": True, "false": False}[event]).optimizer
            job.config = structs.replace(job.config, optimizer=optimizer)
        if job.version is not versions[-1]:
            versions.append(job.version)
    return versions


def list_full_rate_tensors(history, **options):
    """The RMS of a step is over 0.01 at the full rate, and under 0.003 at 1% of it."""
    before, after = map(get_model, apply_events(f"{history} round round", **options)[-2:])
    return [name for name in sorted(before) if np.std(after[name] - before[name]) > 0.006]


@pytest.mark.parametrize(
    "history",
    [
        "round round rollback-1",
        "round repeat",
        "round repeat repeat round repeat",
        "repeat repeat",
        "round freeze round unfreeze",
        "round freeze repeat round unfreeze repeat",
        "round adam round false",
        "round upgrade",
        "round upgrade repeat repeat",
        "round rollback-0 round upgrade round repeat",
        "true round false rollback-0",
        "true round rollback-0 repeat false",
        "round round upgrade rollback-1",
        "round rollback-0 round upgrade repeat",
        "round rollback-0 rollback-1",
    ],
)
def test_declared_tensors_keep_the_full_rate(history):
    assert list_full_rate_tensors(history) == ["left", "right"]


@pytest.mark.parametrize(
    "history",
    [
        "unfreeze",
        "unfreeze repeat",
        "unfreeze round rollback-1",
        "unfreeze round rollback-0 rollback-2",
        "unfreeze round rollback-0 repeat rollback-2",
        "unfreeze round rollback-0 round rollback-2",
        "upgrade unfreeze",
        "upgrade unfreeze repeat",
    ],
)
def test_tensor_that_was_frozen_in_version_0_does_not_get_the_full_rate(history):
    assert list_full_rate_tensors(f"round {history}", frozen_tensors=("left",)) == ["right"]


@pytest.mark.parametrize(
    "history",
    [
        "true round repeat",
        "true round false repeat",
        "round true round false repeat",
        "true round upgrade repeat",
        "true round false round upgrade repeat",
        "true round false round upgrade rollback-1",
        "freeze true round false round upgrade unfreeze",
        "true round false rollback-0 rollback-1",
        "true round false rollback-0 round rollback-1",
        "freeze round unfreeze round upgrade",
        "freeze round unfreeze round upgrade repeat",
    ],
)
def test_restart_does_not_raise_a_controlled_rate(history):
    assert list_full_rate_tensors(history) == []


EVENTS = ["round", "round", "round repeat", "rollback-0", "true", "false", "adam round"]
EVENTS += ["repeat", "round rollback-0 rollback-1"]


@settings(derandomize=True, deadline=None, max_examples=25, phases=[Phase.generate])
@given(st.lists(st.sampled_from(EVENTS), min_size=4, max_size=8))
@example(["true round rollback-0 repeat false"])
@example(["true round false round repeat"])
@example(["repeat repeat round"])
@example(["true round false rollback-0 round rollback-1"])
def test_reference_agrees_after_any_history(events):
    versions = apply_events(" ".join([*events, "round"]))
    manifests = list(map(get_manifest, versions))
    models = [version.blobs[version.record.model_digest] for version in versions]
    sums = {
        version.record.version: decode_tensors(version.blobs[version.record.sum_digest])
        for version in versions
        if version.record.sum_digest
    }
    delta = np.full(sums[len(versions) - 1]["sum"].size, DELTA, np.float32)
    noises = _derive_noises(
        SimpleNamespace(
            run=SimpleNamespace(parameter_count=delta.size),
            manifests=manifests,
            round_manifests=[manifests[version] for version in sums],
            noise_keys={key: value["noise_key"].tobytes().hex() for key, value in sums.items()},
        )
    )
    reference = ReferenceModel(manifests[0].config, models[0])
    for manifest, model in zip(manifests[1:], models[1:], strict=True):
        reference.set_config(manifest.config)
        if manifest.rollback_version is not None:
            reference.restore_model(model, manifest.rollback_version)
            continue
        sent = {entry.update_id: SentUpdate(8, lambda: delta) for entry in manifest.updates}
        assert reference.compare_version(manifest, model, sent, next(noises)).error_ratio <= 1
