"""The tensor shapes of the tests of the whitened optimizer."""

from hypothesis import strategies as st

SHAPES = st.one_of(
    st.lists(st.integers(1, 5), max_size=4).map(tuple), st.sampled_from([(70, 130), (150, 65)])
)
