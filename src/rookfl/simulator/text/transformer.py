"""A causal pre-norm transformer with learned positions, ReLU and a separate output matrix."""

import numpy as np

from rookfl.simulator.text import layers
from rookfl.simulator.text.corpus import WINDOW_SIZE, Tokens
from rookfl.simulator.text.layers import (
    Parameters,
    add_matrix,
    apply_layer_norm,
    apply_linear,
    backpropagate_layer_norm,
    backpropagate_linear,
    get_tensor,
)
from rookfl.simulator.text.matrices import (
    Matrix,
    add_product,
    compile_kernel,
    create_zeros,
    multiply_matrices,
    transpose_matrix,
)
from rookfl.tensors import Schema

HEAD_SIZE = 16

_SCORE_SCALE = np.float32(HEAD_SIZE**-0.5)
# Indices in `create_schema`. Numba would compile a callee once for each Python integer.
_EMBEDDING, _POSITION, _FINAL_NORM, _OUTPUT, _FIRST_BLOCK = np.array([0, 1, 2, 4, 6])
# Offsets from a block's first tensor, which is the attention's layer norm.
_QKV, _ATTENTION_OUTPUT, _MLP_NORM, _MLP_INPUT, _MLP_OUTPUT, _BLOCK_TENSOR_COUNT = range(2, 14, 2)


def create_schema(vocabulary_size: int, size: int, block_count: int) -> Schema:
    weights: Schema = {"final_norm": (size,), "output": (vocabulary_size, size)}
    for block in range(block_count):
        weights |= {
            f"blocks.{block}.attention_norm": (size,),
            f"blocks.{block}.qkv": (3 * size, size),
            f"blocks.{block}.attention_output": (size, size),
            f"blocks.{block}.mlp_norm": (size,),
            f"blocks.{block}.mlp_input": (4 * size, size),
            f"blocks.{block}.mlp_output": (size, 4 * size),
        }
    schema: Schema = {
        "embedding.weight": (vocabulary_size, size),
        "position.weight": (WINDOW_SIZE, size),
    }
    for name, shape in weights.items():
        schema |= {f"{name}.weight": shape, f"{name}.bias": shape[:1]}
    return schema


@compile_kernel
def _split_head(qkv: Matrix, start: int) -> tuple[Matrix, Matrix, Matrix]:
    """Return the queries, keys and values of the head whose first column is `start`."""
    size, columns = qkv.shape[1] // 3, qkv[:, start:]
    return (
        columns[:, :HEAD_SIZE],
        columns[:, size : size + HEAD_SIZE],
        columns[:, 2 * size : 2 * size + HEAD_SIZE],
    )


@compile_kernel
def _apply_attention(qkv: Matrix) -> tuple[Matrix, Matrix]:
    """Return the outputs, and the attention weights with `WINDOW_SIZE` rows per head."""
    size = qkv.shape[1] // 3
    outputs = create_zeros(len(qkv), size)
    weights = create_zeros(size // HEAD_SIZE * WINDOW_SIZE, len(qkv))
    for head, start in enumerate(range(0, size, HEAD_SIZE)):
        queries, keys, values = _split_head(qkv, start)
        scores = weights[head * WINDOW_SIZE : (head + 1) * WINDOW_SIZE]
        add_product(scores, queries, transpose_matrix(keys))
        for row in range(WINDOW_SIZE):
            for column in range(WINDOW_SIZE):
                scores[row, column] *= _SCORE_SCALE
            layers.apply_softmax(scores, row, row + 1, np.float32(1))
        add_product(outputs[:, start : start + HEAD_SIZE], scores, values)
    return outputs, weights


@compile_kernel
def _backpropagate_attention(qkv: Matrix, weights: Matrix, errors: Matrix) -> Matrix:
    qkv_errors = create_zeros(qkv.shape[0], qkv.shape[1])
    for head, start in enumerate(range(0, errors.shape[1], HEAD_SIZE)):
        queries, keys, values = _split_head(qkv, start)
        query_errors, key_errors, value_errors = _split_head(qkv_errors, start)
        head_weights = weights[head * WINDOW_SIZE : (head + 1) * WINDOW_SIZE]
        head_errors = errors[:, start : start + HEAD_SIZE]
        add_product(value_errors, head_weights.T, head_errors)
        score_errors = multiply_matrices(head_errors, transpose_matrix(values))
        for row in range(WINDOW_SIZE):
            mean = np.float32(0)
            for column in range(WINDOW_SIZE):
                mean += score_errors[row, column] * head_weights[row, column]
            for column in range(WINDOW_SIZE):
                factor = _SCORE_SCALE * head_weights[row, column]
                score_errors[row, column] = factor * (score_errors[row, column] - mean)
        add_product(query_errors, score_errors, keys)
        add_product(key_errors, score_errors.T, queries)
    return qkv_errors


@compile_kernel
def _apply_block(
    parameters: Parameters, block: int, inputs: Matrix
) -> tuple[Matrix, tuple[Matrix, ...]]:
    attention_inputs = apply_layer_norm(parameters, block, inputs)
    qkv = apply_linear(parameters, block + _QKV, attention_inputs)
    heads, weights = _apply_attention(qkv)
    residual = apply_linear(parameters, block + _ATTENTION_OUTPUT, heads)
    add_matrix(residual, inputs)
    mlp_inputs = apply_layer_norm(parameters, block + _MLP_NORM, residual)
    hidden = apply_linear(parameters, block + _MLP_INPUT, mlp_inputs)
    for row in range(WINDOW_SIZE):
        for unit in range(hidden.shape[1]):
            hidden[row, unit] *= np.float32(hidden[row, unit] > 0)
    outputs = apply_linear(parameters, block + _MLP_OUTPUT, hidden)
    add_matrix(outputs, residual)
    return outputs, (inputs, attention_inputs, qkv, weights, heads, residual, mlp_inputs, hidden)


@compile_kernel
def _backpropagate_block(
    parameters: Parameters,
    gradients: Parameters,
    block: int,
    activations: tuple[Matrix, ...],
    residual_errors: Matrix,
) -> None:
    inputs, attention_inputs, qkv, weights, heads, residual, mlp_inputs, hidden = activations
    errors = residual_errors
    errors = backpropagate_linear(parameters, gradients, block + _MLP_OUTPUT, hidden, errors)
    for row in range(WINDOW_SIZE):
        for unit in range(hidden.shape[1]):
            errors[row, unit] *= np.float32(hidden[row, unit] > 0)
    errors = backpropagate_linear(parameters, gradients, block + _MLP_INPUT, mlp_inputs, errors)
    errors = backpropagate_layer_norm(parameters, gradients, block + _MLP_NORM, residual, errors)
    add_matrix(residual_errors, errors)
    errors = residual_errors
    errors = backpropagate_linear(parameters, gradients, block + _ATTENTION_OUTPUT, heads, errors)
    errors = _backpropagate_attention(qkv, weights, errors)
    errors = backpropagate_linear(parameters, gradients, block + _QKV, attention_inputs, errors)
    errors = backpropagate_layer_norm(parameters, gradients, block, inputs, errors)
    add_matrix(residual_errors, errors)


@compile_kernel
def run_forward_pass(
    parameters: Parameters, window: Tokens
) -> tuple[Matrix, Matrix, Matrix, list[tuple[Matrix, ...]]]:
    """Return the logits, then the activations."""
    residual = layers.embed_tokens(get_tensor(parameters, _EMBEDDING), window)
    add_matrix(residual, get_tensor(parameters, _POSITION))
    activations = []
    for block in range(_FIRST_BLOCK, len(parameters[1]), _BLOCK_TENSOR_COUNT):
        residual, block_activations = _apply_block(parameters, block, residual)
        activations.append(block_activations)
    outputs = apply_layer_norm(parameters, _FINAL_NORM, residual)
    return apply_linear(parameters, _OUTPUT, outputs), outputs, residual, activations


@compile_kernel
def add_gradient(
    parameters: Parameters, gradients: Parameters, window: Tokens, scale: float
) -> None:
    errors, outputs, residual, activations = run_forward_pass(parameters, window)
    layers.convert_logits_to_errors(errors, window, scale)
    errors = backpropagate_linear(parameters, gradients, _OUTPUT, outputs, errors)
    errors = backpropagate_layer_norm(parameters, gradients, _FINAL_NORM, residual, errors)
    for index in range(len(activations) - 1, -1, -1):
        block = _FIRST_BLOCK + index * _BLOCK_TENSOR_COUNT
        _backpropagate_block(parameters, gradients, block, activations[index], errors)
    add_matrix(get_tensor(gradients, _POSITION), errors)
    layers.backpropagate_embedding(get_tensor(gradients, _EMBEDDING), window, errors)
