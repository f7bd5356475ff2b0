"""Candidate server optimizers. Each returns one tensor's step for a rate of 1.

`mix1` and `mix2` are 1 - beta1 and 1 - beta2, so that the search can move them on a log scale.
"""

import numpy as np


def update_average(state, key, value, mix, step_number):
    """Return the bias-corrected moving average."""
    mix = min(mix, 1)
    state[key] = (1 - mix) * state.get(key, 0) + mix * value
    return state[key] / (1 - (1 - mix) ** step_number)


def compute_rms(values, axis=None):
    return np.sqrt(np.mean(values**2, axis=axis, keepdims=True)) + 1e-20


def get_multiplier(settings, name):
    return settings.get(name, settings.get(name.partition(".")[2], 1))


def step_adam(settings, state, name, tensor, gradient, step_number):
    first = update_average(state, "first", gradient, settings["mix1"], step_number)
    second = update_average(state, "second", gradient**2, settings["mix2"], step_number)
    return get_multiplier(settings, name) * first / (np.sqrt(second) + 1e-8)


def step_yogi(settings, state, name, tensor, gradient, step_number):
    first = update_average(state, "first", gradient, settings["mix1"], step_number)
    second = state.get("second", gradient**2)
    state["second"] = second - min(settings["mix2"], 0.9) * gradient**2 * np.sign(
        second - gradient**2
    )
    return first / (np.sqrt(state["second"]) + 1e-8)


def step_momentum(settings, state, name, tensor, gradient, step_number):
    return update_average(state, "first", gradient, settings["mix1"], step_number)


def apply_to_matrices(function):
    """Give `function` matrices whose rows are the longer side, and use Adam for vectors."""

    def step(settings, state, name, tensor, gradient, step_number):
        if gradient.ndim < 2:
            return step_adam(settings, state, name, tensor, gradient, step_number)
        is_wide = gradient.shape[0] < gradient.shape[1]
        matrix = (gradient.T if is_wide else gradient).astype(np.float64)
        result = function(settings, state, matrix, step_number)
        return get_multiplier(settings, name) * (result.T if is_wide else result)

    return step


def compute_inverse_power(gram, damping, exponent):
    values, vectors = np.linalg.eigh(gram)
    return (vectors * (np.abs(values) / values.mean() + damping) ** -exponent) @ vectors.T


def step_soap(settings, state, gradient, step_number, is_two_sided=False):
    first = update_average(state, "first", gradient, settings["mix1"], step_number)
    gram = update_average(state, "gram", gradient.T @ gradient, settings["mix3"], step_number)
    right, left = np.linalg.eigh(gram)[1], None
    if is_two_sided:
        gram = update_average(state, "left", gradient @ gradient.T, settings["mix3"], step_number)
        left = np.linalg.eigh(gram)[1]
        gradient, first = left.T @ gradient, left.T @ first
    second = update_average(state, "second", (gradient @ right) ** 2, settings["mix2"], step_number)
    step = (first @ right) / (np.sqrt(second) + 1e-8) @ right.T
    return step if left is None else left @ step


def step_muon(settings, state, gradient, step_number):
    first = update_average(state, "first", gradient, settings["mix1"], step_number)
    step = first @ compute_inverse_power(first.T @ first, settings["damping"], 0.5)
    return step / compute_rms(step)


def step_kronecker(settings, state, gradient, step_number):
    """Whiten with a diagonal factor on the long side and a full one on the short side."""
    first = update_average(state, "first", gradient, settings["mix1"], step_number)
    rows = compute_rms(gradient, 1)
    root = state.get("root")
    if root is None:
        root = compute_inverse_power((gradient / rows).T @ (gradient / rows), 0.1, 0.5)
    rows = compute_rms(gradient @ root, 1) ** 2
    rows = np.sqrt(update_average(state, "rows", rows, settings["mix2"], step_number)) + 1e-9
    normalized = gradient / rows
    gram = update_average(state, "gram", normalized.T @ normalized, settings["mix3"], step_number)
    state["root"] = compute_inverse_power(gram, settings["damping"], 0.5)
    step = first / rows @ compute_inverse_power(gram, settings["damping"], settings["exponent"])
    return step / compute_rms(step)


def step_whitened_adam(settings, state, gradient, step_number):
    """Whiten the short side of the row-normalized gradient, then apply Adam per row."""
    normalized = gradient / compute_rms(gradient, 1)
    gram = update_average(state, "gram", normalized.T @ normalized, settings["mix3"], step_number)
    whitened = gradient @ compute_inverse_power(gram, settings["damping"], settings["exponent"])
    rows = compute_rms(whitened, 1) ** 2
    rows = np.sqrt(update_average(state, "rows", rows, settings["mix2"], step_number)) + 1e-9
    return update_average(state, "first", whitened / rows, settings["mix1"], step_number)


def step_normalized_muon(settings, state, gradient, step_number):
    """Alternate row normalization and orthogonalization of the momentum."""
    step = update_average(state, "first", gradient, settings["mix1"], step_number)
    for _ in range(3):
        step = step / compute_rms(step, 1)
        step = step @ compute_inverse_power(step.T @ step, settings["damping"], 0.5)
    return step / compute_rms(step)


def step_block_whitened(settings, state, gradient, step_number):
    """Like `step_whitened_adam`, with the plain inverse of blocks of 64 columns."""
    normalized, whitened = gradient / compute_rms(gradient, 1), np.empty_like(gradient)
    for start in range(0, gradient.shape[1], 64):
        block = normalized[:, start : start + 64]
        gram = update_average(state, start, block.T @ block, settings["mix3"], step_number)
        inverse = compute_inverse_power(gram, settings["damping"], 1)
        whitened[:, start : start + 64] = gradient[:, start : start + 64] @ inverse
    rows = compute_rms(whitened, 1) ** 2
    rows = np.sqrt(update_average(state, "rows", rows, settings["mix2"], step_number)) + 1e-9
    return update_average(state, "first", whitened / rows, settings["mix1"], step_number)


def scale_to_tensor(function):
    """Make the step proportional to the tensor's RMS, and add weight decay."""

    def step(settings, state, name, tensor, gradient, step_number):
        scale = max(compute_rms(tensor).item(), settings["floor"] if tensor.ndim < 2 else 0)
        direction = function(settings, state, name, tensor, gradient, step_number)
        return scale * direction + settings["weight_decay"] * tensor

    return step


def add_weight_decay(function):
    def step(settings, state, name, tensor, *arguments):
        direction = function(settings, state, name, tensor, *arguments)
        return direction + settings["weight_decay"] * tensor

    return step


RELATIVE = {"rate": 0.45, "mix1": 0.45, "mix2": 0.2, "floor": 0.1, "weight_decay": 0.05}
WHITENED = {"mix3": 0.4, "damping": 0.05}
ADAM = {"rate": 0.25, "mix1": 0.35, "mix2": 0.1}
PER_TENSOR = {"embedding": 1.5, "hidden.weight": 0.4, "bias": 0.5}
MATRIX = ADAM | PER_TENSOR | {"mix3": 0.3}
FAMILIES = {
    "relative-adam": (scale_to_tensor(step_adam), RELATIVE),
    "relative-whitened": (
        scale_to_tensor(apply_to_matrices(step_block_whitened)),
        RELATIVE | WHITENED,
    ),
    "block-whitened": (
        add_weight_decay(apply_to_matrices(step_block_whitened)),
        MATRIX | WHITENED | {"hidden.weight": 0.2, "weight_decay": 0.05},
    ),
    "momentum": (step_momentum, {"rate": 10, "mix1": 0.3}),
    "adam": (step_adam, ADAM),
    "yogi": (step_yogi, ADAM),
    "adam-per-tensor": (step_adam, ADAM | PER_TENSOR),
    "soap": (apply_to_matrices(step_soap), MATRIX),
    "soap-two-sided": (apply_to_matrices(lambda *a: step_soap(*a, is_two_sided=True)), MATRIX),
    "muon": (apply_to_matrices(step_muon), ADAM | PER_TENSOR | {"damping": 1e-3}),
    "normalized-muon": (
        apply_to_matrices(step_normalized_muon),
        ADAM | PER_TENSOR | {"damping": 1e-3},
    ),
    "kronecker": (apply_to_matrices(step_kronecker), MATRIX | {"damping": 1e-2, "exponent": 0.5}),
    "whitened-adam": (
        apply_to_matrices(step_whitened_adam),
        MATRIX | {"damping": 1e-2, "exponent": 0.5},
    ),
}
