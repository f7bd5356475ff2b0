"""The forward and backward passes that both architectures use. A matrix has one row per token.

An error is the gradient of the scaled loss with respect to a layer's output.
"""

import numpy as np
from numpy.typing import NDArray

from rookfl.simulator.text.corpus import PADDING, WINDOW_SIZE, Tokens
from rookfl.simulator.text.matrices import (
    Matrix,
    add_product,
    compile_kernel,
    create_zeros,
    multiply_matrices,
    multiply_transposed,
)
from rookfl.tensors import FloatVector

# One row per tensor: its start in the flat vector, its row count and its column count.
Layout = NDArray[np.int64]
# A flat vector of parameters or of their gradients. A bias has the index after its weight's.
Parameters = tuple[FloatVector, Layout]

_NORM_EPSILON = np.float32(1e-5)


@compile_kernel
def get_tensor(parameters: Parameters, index: int) -> Matrix:
    vector, layout = parameters
    start, row_count, column_count = layout[index, 0], layout[index, 1], layout[index, 2]
    return vector[start : start + row_count * column_count].reshape(row_count, column_count)


@compile_kernel
def compute_exp(x: np.float32) -> np.float32:
    """Unlike `math.exp`, this vectorizes. The bounds on `x` prevent slow subnormal products."""
    x = np.float32(-30) if x < np.float32(-30) else x
    x = np.float32(30) if x > np.float32(30) else x
    exponent = np.floor(x * np.float32(1.442695041) + np.float32(0.5))
    x -= exponent * np.float32(0.693147181)
    value = np.float32(1 / 6) + x * (np.float32(1 / 24) + x * np.float32(1 / 120))
    value = np.float32(1) + x * (np.float32(1) + x * (np.float32(0.5) + x * value))
    return np.float32(value * np.int32((np.int32(exponent) + 127) << 23).view(np.float32))


@compile_kernel
def add_matrix(target: Matrix, source: Matrix) -> None:
    """Add row by row. A `source` of one row is repeated, and a `target` of one row gets the sum."""
    for row in range(max(len(target), len(source))):
        target_row, source_row = min(row, len(target) - 1), min(row, len(source) - 1)
        for column in range(target.shape[1]):
            target[target_row, column] += source[source_row, column]


@compile_kernel
def embed_tokens(embedding: Matrix, window: Tokens) -> Matrix:
    outputs = create_zeros(WINDOW_SIZE, embedding.shape[1])
    for row in range(WINDOW_SIZE):
        token = max(window[row], 0)
        for column in range(embedding.shape[1]):
            outputs[row, column] = embedding[token, column]
    return outputs


@compile_kernel
def backpropagate_embedding(gradient: Matrix, window: Tokens, errors: Matrix) -> None:
    for row in range(WINDOW_SIZE):
        token = max(window[row], 0)
        for column in range(gradient.shape[1]):
            gradient[token, column] += errors[row, column]


@compile_kernel
def apply_linear(parameters: Parameters, index: int, inputs: Matrix) -> Matrix:
    outputs = multiply_transposed(inputs, get_tensor(parameters, index))
    add_matrix(outputs, get_tensor(parameters, index + 1))
    return outputs


@compile_kernel
def backpropagate_linear(
    parameters: Parameters, gradients: Parameters, index: int, inputs: Matrix, errors: Matrix
) -> Matrix:
    add_product(get_tensor(gradients, index), errors.T, inputs)
    add_matrix(get_tensor(gradients, index + 1), errors)
    return multiply_matrices(errors, get_tensor(parameters, index))


@compile_kernel
def _compute_moments(inputs: Matrix, row: int) -> tuple[np.float32, np.float32]:
    """Return the row's mean and the inverse of its standard deviation."""
    mean = variance = np.float32(0)
    size = np.float32(inputs.shape[1])
    for column in range(inputs.shape[1]):
        mean += inputs[row, column]
    mean /= size
    for column in range(inputs.shape[1]):
        variance += (inputs[row, column] - mean) * (inputs[row, column] - mean)
    return mean, np.float32(1) / np.sqrt(variance / size + _NORM_EPSILON)


@compile_kernel
def apply_layer_norm(parameters: Parameters, index: int, inputs: Matrix) -> Matrix:
    gain, bias = get_tensor(parameters, index), get_tensor(parameters, index + 1)
    outputs = create_zeros(inputs.shape[0], inputs.shape[1])
    for row in range(len(inputs)):
        mean, scale = _compute_moments(inputs, row)
        for column in range(inputs.shape[1]):
            normalized = (inputs[row, column] - mean) * scale
            outputs[row, column] = normalized * gain[0, column] + bias[0, column]
    return outputs


@compile_kernel
def backpropagate_layer_norm(
    parameters: Parameters, gradients: Parameters, index: int, inputs: Matrix, errors: Matrix
) -> Matrix:
    """Overwrite `errors` with those of the inputs, and return them."""
    gain, gain_gradient = get_tensor(parameters, index), get_tensor(gradients, index)
    add_matrix(get_tensor(gradients, index + 1), errors)
    for row in range(len(inputs)):
        mean, scale = _compute_moments(inputs, row)
        total = projection = np.float32(0)
        for column in range(inputs.shape[1]):
            product = errors[row, column] * (inputs[row, column] - mean) * scale
            gain_gradient[0, column] += product
            total += errors[row, column] * gain[0, column]
            projection += product * gain[0, column]
        for column in range(inputs.shape[1]):
            normalized = (inputs[row, column] - mean) * scale
            correction = (total + normalized * projection) / np.float32(inputs.shape[1])
            errors[row, column] = scale * (errors[row, column] * gain[0, column] - correction)
    return errors


@compile_kernel
def apply_softmax(logits: Matrix, row: int, column_count: int, scale: np.float32) -> None:
    """Replace the row by `scale` times the softmax of its first `column_count` values, then 0."""
    # The maximum of integers vectorizes, and the maximum of floats does not.
    maximum = np.int32(-(2**30))
    for column in range(column_count):
        maximum = max(maximum, np.int32(logits[row, column]))
    total = np.float32(0)
    for column in range(column_count):
        logits[row, column] = compute_exp(logits[row, column] - np.float32(maximum))
        total += logits[row, column]
    for column in range(logits.shape[1]):
        logits[row, column] *= scale / total if column < column_count else np.float32(0)


@compile_kernel
def convert_logits_to_errors(logits: Matrix, window: Tokens, scale: float) -> None:
    """The loss is `scale` times the sum of the cross-entropies of the window's targets."""
    for row in range(WINDOW_SIZE):
        if window[row + 1] == PADDING:
            for column in range(logits.shape[1]):
                logits[row, column] = 0
        else:
            apply_softmax(logits, row, logits.shape[1], np.float32(scale))
            logits[row, window[row + 1]] -= scale
