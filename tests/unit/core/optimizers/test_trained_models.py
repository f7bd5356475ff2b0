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


@mark_known_bug("batch-statistics-lag-behind-weights")
def test_batch_statistics_match_the_weights():
    # These are the defaults of PyTorch and of Keras.
    assert measure_statistics_lag(momentum=0.1) < 3
    lag = measure_statistics_lag(momentum=0.01)
    with expect_bug():
        assert lag < 3


@mark_known_bug("moving-variance-omits-differences-between-devices")
def test_moving_variance_covers_a_feature_that_is_constant_per_device():
    torch.manual_seed(0)
    layer = torch.nn.BatchNorm1d(2, affine=False)
    model = {name: tensor.numpy().copy() for name, tensor in layer.state_dict().items()}
    job = InProcessJob(model, DEVICE_COUNT, optimizer={})

    def train_device():
        layer.load_state_dict({name: torch.tensor(x) for name, x in job.model.items()})
        inputs = torch.randn(4, 16, 2)
        inputs[..., 1] = torch.randn(())
        for batch in inputs:
            layer(batch)
        state = layer.state_dict()
        return {name: np.array(state[name].numpy() - x, "f4") for name, x in job.model.items()}

    for _ in range(20):
        job.publish_round([train_device() for _ in range(DEVICE_COUNT)], [64] * DEVICE_COUNT)
    # Over the fleet, both features have the variance 1.
    assert 0.8 < job.model["running_var"][0] < 1.2
    with expect_bug():
        assert 0.5 < job.model["running_var"][1] < 2
