"""A pretrained value that devices hardly change hardly changes under the default optimizer."""

import numpy as np
import pytest

from rookfl.core.config import AdaptiveConfig, JobConfig
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.dispatch import create_optimizer
from rookfl.protocol.encodings import decode_quantized, encode_quantized, find_exact_tensors
from rookfl.tensors import flatten_tensors, get_schema, split_vector
from testkit.reference.optimizers import compute_reference_step
from tests.unit.core.aggregation.in_process_job import InProcessJob

DEVICE_COUNT = 20
CHANCE_METRICS = {"accuracy": 0.01, "loss": 4.6}
# A table's shape, and the axis that indexes its entries.
LAYOUTS = [((200, 32), 0), ((48, 64), 0), ((32, 200), 1), ((400,), 0)]
# Here an unused entry is no row or column of 8 or more values.
LAYOUTS += [((300, 4), 0), ((6, 12, 20), 1), ((10, 12, 9), 1)]


def train_rounds(
    model,
    compute_delta,
    round_count,
    metrics=None,
    download_encoding="float32",
    upload_encoding="int8",
):
    """Return each version. Each step must equal that of the reference."""
    generator, state, moments, schema = np.random.default_rng(1), {}, {}, get_schema(model)
    versions, roles = [], dict.fromkeys(model, "trained")
    exact_tensors = find_exact_tensors(JobConfig(), model, roles, is_download=False)
    for number in range(1, round_count + 1):
        deltas, copy = [], decode_quantized(encode_quantized(model, download_encoding))
        for _ in range(DEVICE_COUNT):
            delta = {
                name: np.float32(item) for name, item in compute_delta(copy, generator).items()
            }
            upload = encode_quantized(delta, upload_encoding, exact_tensors, generator)
            deltas.append(flatten_tensors(decode_quantized(upload)))
        mean, norm = np.mean(deltas, 0, float), float(np.linalg.norm(deltas, axis=1).mean())
        arguments = number, float(DEVICE_COUNT), norm, metrics or {}
        inputs = StepInput(model, mean, state, *arguments)
        optimizer = create_optimizer(AdaptiveConfig(), download_encoding, upload_encoding)
        step, state = optimizer.compute_step(inputs)
        parent, flat_copy = (np.float64(flatten_tensors(item)) for item in (model, copy))
        coarse_copy = flat_copy if download_encoding in ("int4", "int2") else None
        expected, moments = compute_reference_step(
            AdaptiveConfig(),
            schema,
            parent,
            moments,
            mean,
            *arguments,
            coarse_copy=coarse_copy,
            upload_encoding=upload_encoding,
        )
        np.testing.assert_allclose(step, expected, atol=1e-4 * np.abs(expected).max())
        steps = split_vector(step, schema)
        model = {name: np.float32(tensor + steps[name]) for name, tensor in model.items()}
        versions.append(model)
    return versions


def fine_tune_table(shape, axis, device_decay, metrics=None, transform=np.asarray, **options):
    """Devices train every third entry. Return the others' relative change, and the used error."""
    table, target = np.random.default_rng(0).normal(size=(2, *shape)).astype(np.float32)
    is_used = np.indices(shape)[axis] % 3 == 0

    def compute_delta(model, generator):
        gradient = is_used * (model["table"] - generator.normal(target))
        return {"table": -0.005 * gradient - device_decay * transform(model["table"])}

    versions = train_rounds({"table": table}, compute_delta, 30, metrics, **options)
    change, error = versions[-1]["table"] - table, versions[-1]["table"] - target
    return np.linalg.norm(change[~is_used]) / np.linalg.norm(table[~is_used]), error[is_used].std()


@pytest.mark.parametrize("metrics", [None, CHANCE_METRICS], ids=["pretrained", "untrained"])
@pytest.mark.parametrize(("shape", "axis"), LAYOUTS, ids=str)
def test_values_that_no_device_changes_stay_equal_in_every_layout(shape, axis, metrics):
    unused_change, used_error = fine_tune_table(shape, axis, 0.0, metrics)
    assert unused_change == 0
    assert used_error < 0.5


@pytest.mark.parametrize("device_decay", [4e-6, 4e-5, 1e-3])
@pytest.mark.parametrize(("shape", "axis"), LAYOUTS, ids=str)
def test_weight_decay_on_devices_is_not_amplified(shape, axis, device_decay):
    unused_change, used_error = fine_tune_table(shape, axis, device_decay)
    assert unused_change < 30 * device_decay + 0.03
    assert used_error < 0.6


@pytest.mark.parametrize("units", [[3000] * 16, [3000, 1] * 8], ids=["all", "half"])
def test_converged_classifier_of_unscaled_features_keeps_its_accuracy(units):
    centers, units = np.random.default_rng(0).normal(0, 0.7, (4, 16)), np.array(units)

    def compute_logits(model, generator, example_count):
        labels = generator.integers(4, size=example_count)
        features = units * generator.normal(centers[labels])
        return labels, features, features @ model["weight"].T + model["bias"]

    def compute_delta(model, generator):
        labels, features, logits = compute_logits(model, generator, 32)
        probabilities = np.exp(logits - np.logaddexp.reduce(logits, 1, keepdims=True))
        errors = 0.4 * (np.eye(4)[labels] - probabilities) / len(labels)
        return {"weight": errors.T @ features / units**2, "bias": errors.sum(0)}

    def compute_accuracy(model):
        labels, _, logits = compute_logits(model, np.random.default_rng(2), 5000)
        return np.mean(logits.argmax(1) == labels)

    model = {"weight": np.float32(centers / units), "bias": np.float32(-(centers**2).sum(1) / 2)}
    accuracies = map(compute_accuracy, train_rounds(model, compute_delta, 40))
    assert min(accuracies) > compute_accuracy(model) - 0.01


@pytest.mark.parametrize("metrics", [None, {"accuracy": 0.9}, {"loss": 0.3}], ids=str)
@pytest.mark.parametrize(("matrix_count", "class_count"), [(1, 4), (3, 4), (3, 10)])
def test_trained_small_matrices_keep_their_bounds_at_a_low_rate(matrix_count, class_count, metrics):
    """They are uncorrelated, and their deltas are far below those of the bias."""
    shape, unit = (matrix_count, class_count, 16), 3000
    centers = np.random.default_rng(0).normal(0, 0.7 / matrix_count**0.5, shape)
    model = {f"weight{index}": np.float32(item / unit) for index, item in enumerate(centers)}
    names, centers = list(model), np.hstack(centers)
    model["bias"] = np.float32(-(centers**2).sum(1) / 2)

    def compute_logits(model, generator, example_count):
        labels = generator.integers(class_count, size=example_count)
        features = unit * generator.normal(centers[labels])
        return labels, features, features @ np.hstack([model[n] for n in names]).T + model["bias"]

    def compute_delta(model, generator):
        labels, features, logits = compute_logits(model, generator, 32)
        probabilities = np.exp(logits - np.logaddexp.reduce(logits, 1, keepdims=True))
        errors = 0.01 * (np.eye(class_count)[labels] - probabilities) / len(labels)
        deltas = np.hsplit(errors.T @ features / unit**2, matrix_count)
        return dict(zip(names, deltas, strict=True)) | {"bias": errors.sum(0)}

    def compute_accuracy(model):
        labels, _, logits = compute_logits(model, np.random.default_rng(2), 5000)
        return np.mean(logits.argmax(1) == labels)

    accuracies = map(compute_accuracy, train_rounds(model, compute_delta, 15, metrics))
    assert min(accuracies) > compute_accuracy(model) - 0.01


@pytest.mark.parametrize("upload_encoding", ["float32", "int8"])
def test_amplification_of_an_l1_penalty_does_not_compound(upload_encoding):
    """No decay is fitted for this penalty, which alone removes 0.1% of an unused weight."""
    generator, used_count = np.random.default_rng(0), 100
    start = np.float32(generator.normal(size=400))

    def compute_delta(model, generator):
        features = generator.random((32, used_count)) < 0.05
        labels = features @ start[:used_count] > 0
        errors = labels - 1 / (1 + np.exp(-(features @ model["weight"][:used_count])))
        delta = -2.5e-5 * np.sign(model["weight"])
        delta[:used_count] += 0.01 * errors @ features / len(labels)
        return {"weight": delta}

    last = train_rounds({"weight": start}, compute_delta, 50, upload_encoding=upload_encoding)[-1]
    before, after = start[used_count:], last["weight"][used_count:]
    assert np.linalg.norm(after - before) < 0.15 * np.linalg.norm(before)


def test_random_model_without_a_correct_guess_counts_as_untrained():
    generator = np.random.default_rng(0)
    model = {"head": np.float32(generator.normal(0, 0.1, (100, 16)))}
    target = generator.normal(size=(100, 16))

    def compute_delta(model, generator):
        return {"head": 1e-4 * (generator.normal(target) - model["head"])}

    last = train_rounds(model, compute_delta, 30, {"accuracy": 0.0, "loss": 4.6})[-1]
    assert np.std(last["head"] - target) < 0.7


@pytest.mark.parametrize("deviation", [0.003, 0.01, 0.02, 0.04])
@pytest.mark.parametrize("has_pretrained_layer", [False, True])
def test_deep_model_of_small_random_weights_learns(deviation, has_pretrained_layer):
    assert measure_deep_model_accuracy(deviation, has_pretrained_layer, {"loss": 2.3}) > 0.9


@pytest.mark.parametrize("deviation", [0.003, 0.01])
@pytest.mark.parametrize("has_pretrained_layer", [False, True])
@pytest.mark.parametrize("metrics", [None, {"accuracy": 0.1, "loss": 0.693}], ids=str)
def test_small_random_weights_learn_without_softmax_loss(deviation, has_pretrained_layer, metrics):
    assert measure_deep_model_accuracy(deviation, has_pretrained_layer, metrics) > 0.9


def measure_deep_model_accuracy(deviation, has_pretrained_layer, metrics):
    generator = np.random.default_rng(0)
    centers, shares = generator.normal(size=(10, 16)), np.arange(5, 15) / 95
    shapes = {"embedding": (16, 16), "hidden": (16, 16), "projection": (16, 16), "output": (16, 10)}
    model = {name: np.float32(generator.normal(0, deviation, shapes[name])) for name in shapes}
    model["bias"] = np.zeros(10, np.float32)
    if has_pretrained_layer:
        model["embedding"] = np.float32(0.4 * np.eye(16) + 0.1)

    def compute_activations(model, generator, example_count):
        labels = generator.choice(10, example_count, p=shares)
        activations = [generator.normal(centers[labels], 0.5)]
        for name in list(shapes)[:-1]:
            activations.append(np.tanh(activations[-1] @ model[name]))
        return labels, activations, activations[-1] @ model["output"] + model["bias"]

    def compute_delta(model, generator):
        labels, activations, logits = compute_activations(model, generator, 32)
        probabilities = np.exp(logits - np.logaddexp.reduce(logits, 1, keepdims=True))
        errors = 0.05 * (np.eye(10)[labels] - probabilities) / len(labels)
        delta = {"bias": errors.sum(0)}
        for name, inputs in zip(reversed(shapes), reversed(activations), strict=True):
            delta[name], errors = inputs.T @ errors, errors @ model[name].T * (1 - inputs**2)
        return delta

    last = train_rounds(model, compute_delta, 40, metrics)[-1]
    labels, _, logits = compute_activations(last, generator, 2000)
    return np.mean(logits.argmax(1) == labels)


def test_new_output_layer_does_not_expose_a_pretrained_one_to_large_steps():
    generator = np.random.default_rng(0)
    pretrained = generator.normal(size=(100, 4)) @ generator.normal(0, 0.1, (4, 16))
    model = {"body": np.float32(pretrained), "head": np.zeros((100, 16), np.float32)}
    target = generator.normal(size=(100, 16))

    def compute_delta(model, generator):
        head = 0.02 * (generator.normal(target) - model["head"])
        return {"body": generator.normal(0, 1e-4, target.shape), "head": head}

    last = train_rounds(model, compute_delta, 30, CHANCE_METRICS)[-1]
    assert np.linalg.norm(last["body"] - pretrained) < 0.05 * np.linalg.norm(pretrained)
    assert np.std(last["head"] - target) < 0.5


@pytest.mark.parametrize("metrics", [None, CHANCE_METRICS], ids=["pretrained", "untrained"])
def test_large_constants_do_not_change_the_steps_of_their_tensor(metrics):
    """The forbidden transitions of a CRF have no gradient, however negative their score is."""
    start, target, draws = np.random.default_rng(0).normal(size=(3, 12, 12))
    is_allowed = draws < 0.5

    def compute_delta(model, generator):
        return {"scores": 0.05 * is_allowed * (generator.normal(target) - model["scores"])}

    def train_scores(constant):
        model = {"scores": np.float32(np.where(is_allowed, 0.1 * start, constant))}
        return [
            item["scores"][is_allowed] for item in train_rounds(model, compute_delta, 10, metrics)
        ]

    for constant in (-1e4, -1e9):
        np.testing.assert_allclose(train_scores(constant), train_scores(-100), atol=0.05)


@pytest.mark.parametrize(("shape", "axis"), [item for item in LAYOUTS if item[0][1:]], ids=str)
def test_l2_penalty_that_adam_normalizes_is_not_amplified(shape, axis):
    unused_change, used_error = fine_tune_table(shape, axis, 1e-3, transform=np.sign)
    assert unused_change < 30 * 1e-3 + 0.03
    assert used_error < 0.6


@pytest.mark.parametrize("width", [4, 32])
def test_rows_whose_gradient_is_below_their_decay_are_learned(width):
    table, target = np.random.default_rng(0).normal(size=(2, 300, width)).astype(np.float32)

    def compute_delta(model, generator):
        is_used = generator.random((len(table), 1)) < 0.2
        return {"table": -4e-4 * (is_used * (model["table"] - target) + model["table"])}

    trained = train_rounds({"table": table}, compute_delta, 20, CHANCE_METRICS)[-1]["table"]
    assert np.corrcoef(trained.ravel(), target.ravel())[0, 1] > 0.7


@pytest.mark.parametrize(
    ("download_encoding", "compute_decay"),
    [
        ("float32", lambda table: 4e-4 * table),
        ("int8", lambda table: 4e-4 * table),
        ("int4", lambda table: 4e-4 * table),
        ("int2", lambda table: 4e-4 * table),
        ("int8", lambda table: 1e-3 * table / (np.abs(table) + 1e-3)),
        ("float32", lambda table: 4e-4 * (table + 0.01 * np.cos(np.arange(table.shape[1])))),
    ],
    ids=["float32", "int8", "int4", "int2", "adam_l2", "constant_error"],
)
@pytest.mark.parametrize("width", [48, 96], ids=["tall", "wide"])
def test_error_of_the_decay_fit_is_not_amplified(width, download_encoding, compute_decay):
    """Once the used rows have converged, the updates are nearly equal and the error dominates."""
    table, target = np.random.default_rng(0).normal(size=(2, 64, width)).astype(np.float32)
    is_used = np.arange(len(table))[:, None] < 8

    def compute_delta(model, generator):
        gradient = is_used * np.maximum(0, 0.1 + np.sign(target) * (table - model["table"]))
        return {"table": 0.01 * np.sign(target) * gradient - compute_decay(model["table"])}

    model = {"table": table}
    trained = train_rounds(model, compute_delta, 40, None, download_encoding)[-1]["table"]
    for _ in range(40):
        copy = decode_quantized(encode_quantized(model, download_encoding))
        model = {"table": np.float32(model["table"] - compute_decay(copy["table"]))}
    error, expected_change = (np.linalg.norm((x - model["table"])[8:]) for x in (trained, table))
    assert error < 0.3 * expected_change
    assert np.mean((np.sign(target) * (trained - table))[:8]) > 0.08


@pytest.mark.parametrize(("encoding", "decay"), [("int8", 4e-6), ("int4", 4e-5), ("int2", 4e-4)])
@pytest.mark.parametrize(("shape", "axis"), [*LAYOUTS[:3], *LAYOUTS[5:]], ids=str)
def test_decay_below_the_upload_precision_is_not_amplified(shape, axis, encoding, decay):
    unused_change, used_error = fine_tune_table(shape, axis, decay, upload_encoding=encoding)
    assert unused_change < 1.5 * 30 * decay
    assert used_error < 0.6


def test_job_passes_its_upload_encoding_to_the_optimizer():
    generator = np.random.default_rng(0)
    table = generator.normal(size=(200, 32)).astype(np.float32)
    job = InProcessJob({"table": table}, DEVICE_COUNT, upload_encoding="int4")
    is_used = np.indices(table.shape)[0] % 3 == 0
    changes = is_used * generator.laplace(0, 0.01, (DEVICE_COUNT, *table.shape)) - 4e-5 * table
    uploads = [encode_quantized({"table": x}, "int4", (), generator) for x in np.float32(changes)]
    job.publish_round(list(map(decode_quantized, uploads)), [4] * DEVICE_COUNT)
    before, after = table[~is_used], job.model["table"][~is_used]
    assert (before - after) @ before / (before @ before) == pytest.approx(4e-5, rel=0.2)


def test_decay_of_a_narrow_table_with_int2_uploads_is_not_amplified():
    unused_change, _ = fine_tune_table((300, 4), 0, 4e-5, upload_encoding="int2")
    assert unused_change < 3 * 30 * 4e-5
