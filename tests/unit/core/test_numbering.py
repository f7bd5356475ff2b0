"""The conversion between version numbers and indices, against a list of the versions."""

import bisect
import itertools

from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.numbering import VersionNumbering
from rookfl.core.settings.retention import RetainedBlobs, RetentionConfig, apply_policy


@st.composite
def draw_history(draw):
    steps = draw(st.lists(st.sampled_from([1, 1, 1, 2, 7, 10**12]), max_size=40))
    versions, numbering = [0, *itertools.accumulate(steps)], VersionNumbering()
    for parent, version in itertools.pairwise(versions):
        if version > parent + 1:
            numbering = numbering.add_gap(parent, version)
    return versions, numbering


@given(draw_history(), st.data())
def test_numbering_agrees_with_the_list_of_versions(history, data):
    versions, numbering = history
    assert list(map(numbering.get_version, range(len(versions)))) == versions
    numbers = sorted({n + offset for n in versions[:-1] for offset in (0, 1, 2)} | {versions[-1]})
    numbers = [number for number in numbers if number <= versions[-1]]
    for number in numbers:
        index = bisect.bisect_left(versions, number)
        assert numbering.get_index(number) == index
        assert numbering.is_skipped(number) == (number not in versions)
        assert numbering.offset_version(number, -1) == (versions[index - 1] if index else -1)
    start, end = data.draw(st.tuples(*[st.sampled_from(numbers)] * 2))
    assert numbering.list_versions(start, end) == [n for n in versions if start <= n < end]


@given(draw_history(), st.data())
def test_gap_after_an_earlier_version_replaces_the_later_gaps(history, data):
    versions, numbering = history
    count = data.draw(st.integers(1, len(versions)))
    restored = numbering.add_gap(versions[count - 1], 10**15)
    assert restored.list_versions(0, 10**15 + 1) == [*versions[:count], 10**15]


@given(draw_history(), st.integers(4, 8), st.integers(0, 3))
def test_retention_keeps_the_same_models_as_without_gaps(history, recent_count, thinned_count):
    (versions, numbering), config = history, RetentionConfig(recent_count, thinned_count)
    retained = expected = RetainedBlobs()
    for index, version in enumerate(versions):
        retained = apply_policy(retained, config, (), version, numbering)
        expected = apply_policy(expected, config, (), index)
    indices = range(len(versions))
    assert list(map(retained.has_model, versions)) == list(map(expected.has_model, indices))
