"""Fine-tuning with the default optimizer, against centralized training of the same objective."""

import numpy as np
import pytest

from rookfl.core.config import JobConfig
from rookfl.core.optimizers.dispatch import create_optimizer
from testkit.fine_tuning import CrossTask, Devices, WordTask, train_centrally, train_federated
from testkit.known_bugs import expect_bug, mark_known_bug

OPTIMIZER = create_optimizer(JobConfig().optimizer)


def evaluate_training(task, devices, round_count):
    """Return the scores of federated and of centralized training."""
    federated = train_federated(task, devices, OPTIMIZER, round_count)[-1]
    centralized = train_centrally(task, devices, task.initial, task.draw_new_examples)
    return task.evaluate_model(federated, devices), task.evaluate_model(centralized, devices)


@pytest.mark.parametrize(
    ("task_class", "devices", "round_count"),
    [(WordTask, Devices(50, 0.02, 4, l1=1e-5), 80), (CrossTask, Devices(20, 0.4, 1, l2=1e-3), 320)],
    ids=["words", "crosses"],
)
def test_sgd_devices_minimize_their_penalized_objective(task_class, devices, round_count):
    federated, centralized = evaluate_training(task_class(0), devices, round_count)
    assert federated.new_accuracy > centralized.new_accuracy - 3
    assert federated.objective < 1.1 * centralized.objective


@mark_known_bug("local-adam-bias-is-amplified")
@pytest.mark.parametrize("l1", [0, 1e-5])
def test_adam_devices_approach_centralized_accuracy(l1):
    devices = Devices(20, 1e-3, 4, is_adam=True, l1=l1)
    federated, centralized = evaluate_training(WordTask(0), devices, 80)
    with expect_bug():
        assert federated.new_accuracy > centralized.new_accuracy - 3


@mark_known_bug("local-adam-bias-is-amplified")
def test_adam_devices_do_not_inflate_embeddings():
    task = WordTask(0)
    versions = train_federated(task, Devices(200, 1e-3, 4, is_adam=True), OPTIMIZER, 40)
    before, after = (np.linalg.norm(task.split_model(versions[i])["embedding"]) for i in (0, -1))
    with expect_bug():
        assert after < 3 * before
