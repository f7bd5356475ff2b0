"""Gboard's next-word model: one LSTM layer with coupled input and forget gates (CIFG).

The output is projected to the embedding size, and the embedding is also the output matrix.
"""

import numpy as np

from rookfl.simulator.text import layers
from rookfl.simulator.text.corpus import WINDOW_SIZE, Tokens
from rookfl.simulator.text.layers import Parameters, compute_exp, get_tensor
from rookfl.simulator.text.matrices import (
    Matrix,
    add_product,
    add_row_product,
    compile_kernel,
    create_zeros,
    transpose_matrix,
)
from rookfl.tensors import Schema

# Indices in `create_schema`. Numba would compile a callee once for each Python integer.
_EMBEDDING, _INPUT, _RECURRENT, _PROJECTION = np.array([0, 2, 4, 5])
_ONE, _TWO = np.float32(1), np.float32(2)


def create_schema(vocabulary_size: int, embedding_size: int, hidden_size: int) -> Schema:
    return {
        "embedding.weight": (vocabulary_size, embedding_size),
        "output.bias": (vocabulary_size,),
        "input.weight": (3 * hidden_size, embedding_size),
        "input.bias": (3 * hidden_size,),
        "recurrent.weight": (3 * hidden_size, embedding_size),
        "projection.weight": (embedding_size, hidden_size),
    }


@compile_kernel
def _compute_sigmoid(x: np.float32) -> np.float32:
    return _ONE / (_ONE + compute_exp(-x))


@compile_kernel
def _compute_tanh(x: np.float32) -> np.float32:
    return _TWO * _compute_sigmoid(_TWO * x) - _ONE


@compile_kernel
def _split_gates(gates: Matrix, row: int) -> tuple[Matrix, Matrix, Matrix]:
    """Return the forget gate, the output gate and the candidate cell."""
    size = gates.shape[1] // 3
    return gates[row, :size], gates[row, size : 2 * size], gates[row, 2 * size :]


@compile_kernel
def run_forward_pass(parameters: Parameters, window: Tokens) -> tuple[Matrix, ...]:
    """Return the logits, then the activations. Row 0 of `cells` and `states` precedes the text."""
    inputs = layers.embed_tokens(get_tensor(parameters, _EMBEDDING), window)
    gates = layers.apply_linear(parameters, _INPUT, inputs)
    recurrent = transpose_matrix(get_tensor(parameters, _RECURRENT))
    projection = transpose_matrix(get_tensor(parameters, _PROJECTION))
    hidden_size, embedding_size = projection.shape
    hidden = create_zeros(len(inputs), hidden_size)
    cells = create_zeros(len(window), hidden_size)
    states = create_zeros(len(window), embedding_size)
    outputs = states[1:]
    for row in range(WINDOW_SIZE):
        add_row_product(gates, states, recurrent, row)
        for unit in range(2 * hidden_size):
            gates[row, unit] = _compute_sigmoid(gates[row, unit])
        forget, output, candidate = _split_gates(gates, row)
        previous, cell = cells[row], cells[row + 1]
        for unit in range(hidden_size):
            candidate[unit] = _compute_tanh(candidate[unit])
        for unit in range(hidden_size):
            cell[unit] = candidate[unit] + forget[unit] * (previous[unit] - candidate[unit])
        for unit in range(hidden_size):
            hidden[row, unit] = output[unit] * _compute_tanh(cell[unit])
        add_row_product(outputs, hidden, projection, row)
    logits = layers.apply_linear(parameters, _EMBEDDING, outputs)
    return logits, inputs, gates, cells, hidden, states


@compile_kernel
def add_gradient(
    parameters: Parameters, gradients: Parameters, window: Tokens, scale: float
) -> None:
    logits, inputs, gates, cells, hidden, states = run_forward_pass(parameters, window)
    layers.convert_logits_to_errors(logits, window, scale)
    recurrent, projection = get_tensor(parameters, _RECURRENT), get_tensor(parameters, _PROJECTION)
    embedding_size, hidden_size = projection.shape
    state_errors = create_zeros(len(window), embedding_size)
    output_errors = state_errors[1:]
    layers.add_matrix(
        output_errors,
        layers.backpropagate_linear(parameters, gradients, _EMBEDDING, states[1:], logits),
    )
    hidden_errors = create_zeros(len(inputs), hidden_size)
    gate_errors = create_zeros(len(inputs), 3 * hidden_size)
    cell_error = np.zeros(hidden_size, np.float32)
    for row in range(WINDOW_SIZE - 1, -1, -1):
        add_row_product(hidden_errors, output_errors, projection, row)
        forget, output, candidate = _split_gates(gates, row)
        forget_error, output_error, candidate_error = _split_gates(gate_errors, row)
        # A loop that writes to several rows of one matrix does not vectorize.
        for unit in range(hidden_size):
            activation = _compute_tanh(cells[row + 1, unit])
            error = hidden_errors[row, unit] * output[unit]
            output_error[unit] = error * activation * (_ONE - output[unit])
            cell_error[unit] += error * (_ONE - activation * activation)
        for unit in range(hidden_size):
            error = cell_error[unit] * (_ONE - forget[unit])
            candidate_error[unit] = error * (_ONE - candidate[unit] * candidate[unit])
        for unit in range(hidden_size):
            cell_error[unit] *= forget[unit]
            error = cell_error[unit] * (_ONE - forget[unit])
            forget_error[unit] = error * (cells[row, unit] - candidate[unit])
        add_row_product(state_errors, gate_errors, recurrent, row)
    add_product(get_tensor(gradients, _PROJECTION), output_errors.T, hidden)
    add_product(get_tensor(gradients, _RECURRENT), gate_errors.T, states[:-1])
    input_errors = layers.backpropagate_linear(parameters, gradients, _INPUT, inputs, gate_errors)
    layers.backpropagate_embedding(get_tensor(gradients, _EMBEDDING), window, input_errors)
