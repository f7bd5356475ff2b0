"""What default settings do to a converged regression, and to batch normalization."""

import numpy as np
import torch

from rookfl.protocol.encodings import decode_quantized, encode_model_copy
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.core.aggregation.in_process_job import InProcessJob

DEVICE_COUNT = 12


def measure_regression_drift(**settings):
    """Return the excess loss after 40 rounds, as a fraction of the optimum's loss of 0.01."""
    generator = np.random.default_rng(0)
    best = generator.standard_normal((64, 32), np.float32)
    job = InProcessJob({"w": best}, 50, optimizer={}, **settings)
    for _ in range(40):
        copy = decode_quantized(encode_model_copy(job.config, job.content))["w"]
        errors = best - copy + generator.normal(0, 0.1 / 8, (50, *best.shape))
        job.publish_round([{"w": np.float32(0.12 * error)} for error in errors], [64] * 50)
    return len(best) * np.mean((job.model["w"] - best) ** 2) / 0.01


@mark_known_bug("int8-copy-biases-converged-model")
def test_converged_regression_stays_at_its_optimum():
    assert measure_regression_drift(download_encoding="float16") < 0.02
    drift = measure_regression_drift()
    with expect_bug():
        assert drift < 0.02


def measure_statistics_lag(momentum):
    """Return the points of accuracy that version 25 loses to its stored statistics."""
    torch.manual_seed(0)
    centers = 1 + torch.randn(10, 32) / 5
    network = torch.nn.Sequential(
        torch.nn.Linear(32, 32),
        torch.nn.BatchNorm1d(32, momentum=momentum),
        torch.nn.ReLU(),
        torch.nn.Linear(32, 10),
    )

    def draw_batch(size):
        labels = torch.randint(10, (size,))
        return centers[labels] + torch.randn(size, 32) / 2, labels

    def export_model():
        return {name: tensor.numpy().copy() for name, tensor in network.state_dict().items()}

    def load_version(is_training):
        network.load_state_dict({name: torch.tensor(x) for name, x in job.model.items()})
        return network.train(is_training)

    def train_device():
        load_version(is_training=True)
        for inputs, labels in map(draw_batch, [16] * 4):
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(network(inputs), labels).backward()
            optimizer.step()
        return {name: np.array(x - job.model[name], "f4") for name, x in export_model().items()}

    optimizer = torch.optim.SGD(network.parameters(), 0.05)
    job = InProcessJob(export_model(), DEVICE_COUNT, optimizer={})
    for _ in range(25):
        job.publish_round([train_device() for _ in range(DEVICE_COUNT)], [64] * DEVICE_COUNT)
    inputs, labels = draw_batch(4000)
    stored, current = (
        (load_version(is_training)(inputs).argmax(1) == labels).float().mean().item()
        for is_training in (False, True)
    )
    return 100 * (current - stored)


def test_batch_statistics_match_the_weights():
    # These are the defaults of PyTorch and of Keras.
    assert measure_statistics_lag(momentum=0.1) < 3
    assert measure_statistics_lag(momentum=0.01) < 3
