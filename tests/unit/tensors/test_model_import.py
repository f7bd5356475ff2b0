"""Properties of `import_model`, which reads a user's safetensors file."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra import numpy as numpy_strategies

from rookfl.core.config import JobConfig
from rookfl.core.tensor_roles import check_roles
from rookfl.tensors import InvalidModelError, encode_tensors
from rookfl.tensors.model_import import import_model

SHAPES = numpy_strategies.array_shapes(min_dims=0, max_side=3)
FLOAT_TENSORS = numpy_strategies.arrays(
    st.sampled_from(["f2", "f4", "f8"]), SHAPES, elements=st.floats(-1024, 1024, width=16)
)
EXACT_TENSORS = numpy_strategies.arrays(
    st.sampled_from(["?", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8"]), SHAPES
)
MODELS = st.dictionaries(st.text("abc.", min_size=1), FLOAT_TENSORS | EXACT_TENSORS, min_size=1)


@given(MODELS)
def test_floats_become_float32_and_other_tensors_are_unchanged(model):
    imported = import_model(encode_tensors(model))
    assert imported.keys() == model.keys()
    for name, tensor in model.items():
        expected = tensor.astype(np.float32) if tensor.dtype.kind == "f" else tensor
        np.testing.assert_array_equal(imported[name], expected, strict=True)


@given(MODELS, st.integers(0, 2**16), st.integers(0, 2), st.binary(max_size=2))
def test_mutated_file_is_refused_or_gives_a_finite_model(model, offset, size, replacement):
    content = bytearray(encode_tensors(model))
    offset %= len(content)
    content[offset : offset + size] = replacement
    try:
        imported = import_model(bytes(content))
        check_roles(JobConfig(trained_tensors=tuple(imported)), imported, {})
    except InvalidModelError as error:
        assert str(error).startswith(("the model", "tensor"))
    else:
        assert all(np.isfinite(tensor).all() for tensor in imported.values())
