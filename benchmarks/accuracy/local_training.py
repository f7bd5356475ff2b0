"""A compiled equivalent of `rookfl.simulator.model.train_model`, for runs with many phones."""

import numba
import numpy as np

from rookfl.simulator.language import VOCABULARY_SIZE

_compile = numba.njit(fastmath=True, cache=True, error_model="numpy")


# Rows are passed as a matrix and an index: creating a view costs more than most of these loops.
@_compile
def _convert_to_probabilities(logits, row, scale):
    """Replace one row of logits by `scale` times its softmax."""
    # The maximum of integers vectorizes, and the maximum of floats does not.
    maximum = np.int32(-(2**30))
    for index in range(logits.shape[1]):
        maximum = max(maximum, np.int32(logits[row, index]))
    total = np.float32(0)
    for index in range(logits.shape[1]):
        # exp(x) = exp(x / 32) ** 32 with a Taylor series vectorizes, and a call to exp does not.
        x = logits[row, index] - np.float32(maximum)
        x = (x if x > np.float32(-30) else np.float32(-30)) * np.float32(1 / 32)
        value = np.float32(1 / 120) + x * np.float32(1 / 720)
        value = np.float32(1 / 6) + x * (np.float32(1 / 24) + x * value)
        value = np.float32(1) + x * (np.float32(1) + x * (np.float32(0.5) + x * value))
        for _ in range(5):
            value *= value
        logits[row, index] = value
        total += value
    for index in range(logits.shape[1]):
        logits[row, index] *= scale / total


@_compile
def _add_product(target, left, right):
    """Add `left @ right` to `target`, four rows of `right` at a time."""
    columns = np.empty(left.shape[1] + 3, np.uint64)
    factors = np.empty(left.shape[1] + 3, np.float32)
    for row in range(left.shape[0]):
        # Most ReLU outputs are 0.
        count = 0
        for column in range(left.shape[1]):
            columns[count], factors[count] = column, left[row, column]
            count += left[row, column] != 0
        for index in range(count, count + 3):
            columns[index], factors[index] = 0, 0
        for start in range(0, count, 4):
            i, j, k, m = columns[start], columns[start + 1], columns[start + 2], columns[start + 3]
            a, b, c, d = factors[start], factors[start + 1], factors[start + 2], factors[start + 3]
            for n in range(right.shape[1]):
                target[row, n] += (
                    a * right[i, n] + b * right[j, n] + c * right[k, n] + d * right[m, n]
                )


@_compile
def _multiply_transposed(left, right, mask):
    """Return `left @ right.T` where `mask` is not 0, and 0 elsewhere."""
    result = np.zeros_like(mask)
    for column in range(mask.shape[1]):
        for row in range(mask.shape[0]):
            if mask[row, column]:
                total = np.float32(0)
                for index in range(left.shape[1]):
                    total += left[row, index] * right[column, index]
                result[row, column] = total
    return result


@_compile
def _split_parameters(vector, embedding_size, hidden_size):
    a = VOCABULARY_SIZE * embedding_size
    b = a + hidden_size
    c = b + 2 * embedding_size * hidden_size
    d = c + VOCABULARY_SIZE
    return (
        vector[:a].reshape(VOCABULARY_SIZE, embedding_size),
        vector[a:b],
        vector[b:c].reshape(2 * embedding_size, hidden_size),
        vector[c:d],
        vector[d:].reshape(hidden_size, VOCABULARY_SIZE),
    )


@_compile
def apply_sgd_step(parameters, base, sizes, batch, learning_rate, proximal_mu):
    """Update the flat `parameters` in place. `sizes` is the embedding and the hidden size."""
    size, hidden_size = sizes
    embedding, hidden_bias, hidden_weight, output_bias, output_weight = _split_parameters(
        parameters, size, hidden_size
    )
    rows = range(len(batch))
    inputs = np.empty((len(batch), 2 * size), np.float32)
    hidden = np.empty((len(batch), hidden_size), np.float32)
    logits = np.empty((len(batch), VOCABULARY_SIZE), np.float32)
    for row in rows:
        for index in range(2 * size):
            inputs[row, index] = embedding[batch[row, index // size], index % size]
        for unit in range(hidden_size):
            hidden[row, unit] = hidden_bias[unit]
        for word in range(VOCABULARY_SIZE):
            logits[row, word] = output_bias[word]
    _add_product(hidden, inputs, hidden_weight)
    hidden = np.maximum(hidden, np.float32(0))
    _add_product(logits, hidden, output_weight)

    # From here on, each error is the gradient times the negative learning rate.
    scale = np.float32(-learning_rate / len(batch))
    for row in rows:
        _convert_to_probabilities(logits, row, scale)
        logits[row, batch[row, 2]] -= scale
    hidden_error = _multiply_transposed(logits, output_weight, hidden)
    input_error = _multiply_transposed(hidden_error, hidden_weight, np.ones_like(inputs))

    if proximal_mu:
        factor = np.float32(learning_rate * proximal_mu)
        for index in range(parameters.size):
            parameters[index] -= factor * (parameters[index] - base[index])
    _add_product(output_weight, hidden.T, logits)
    _add_product(hidden_weight, inputs.T, hidden_error)
    for row in rows:
        for word in range(VOCABULARY_SIZE):
            output_bias[word] += logits[row, word]
        for unit in range(hidden_size):
            hidden_bias[unit] += hidden_error[row, unit]
        for index in range(2 * size):
            embedding[batch[row, index // size], index % size] += input_error[row, index]
