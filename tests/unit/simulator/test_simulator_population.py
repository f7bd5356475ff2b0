from collections import Counter
from statistics import fmean

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.simulator.devices.synthetic_deltas import SyntheticDeltas
from rookfl.simulator.language import DIALECT_COUNT, Language
from rookfl.simulator.population import DropoutPhase, Population
from rookfl.simulator.scenario import (
    Distribution,
    DropoutConfig,
    FaultConfig,
    Group,
    LanguageConfig,
    LocaleVariant,
    Scenario,
)
from rookfl.tensors import flatten_tensors, get_schema

POPULATION, EQUAL_POPULATION = Population(Scenario()), Population(Scenario())
property_settings = settings(max_examples=50)


@pytest.fixture(scope="module")
def phones():
    return [POPULATION.derive_phone(index) for index in range(0, 40_000_000, 2000)]


def draw_behaviors(group, count):
    population = Population(Scenario(groups=(group,)))
    return [population.draw_behavior(population.derive_phone(index), 1) for index in range(count)]


@property_settings
@given(st.integers(0, 39_999_999), st.integers(1, 10**6))
def test_phone_depends_only_on_seed_and_device_index(device_index, round_id):
    phone = POPULATION.derive_phone(device_index)
    assert phone == EQUAL_POPULATION.derive_phone(device_index)
    examples = POPULATION.generate_examples(phone)
    assert np.array_equal(examples, EQUAL_POPULATION.generate_examples(phone))
    behavior = POPULATION.draw_behavior(phone, round_id)
    assert behavior == EQUAL_POPULATION.draw_behavior(phone, round_id)
    assert behavior != POPULATION.draw_behavior(phone, round_id + 1)


@property_settings
@given(st.text(), st.integers(0, DIALECT_COUNT - 1), st.integers(1, 300))
def test_text_is_one_chain_of_the_dialects_words(user, dialect, example_count):
    examples = POPULATION.language.generate_examples(user, dialect, example_count)
    assert examples.shape == (example_count, 3)
    assert np.array_equal(examples[1:, :2], examples[:-1, 1:])
    assert set(examples.ravel()) <= {
        *range(POPULATION.language.config.shared_word_count),
        *POPULATION.language.get_own_words(dialect),
    }


def test_other_seeds_give_other_phones_and_languages():
    assert Population(Scenario(seed=2)).derive_phone(0) != POPULATION.derive_phone(0)
    assert Language(seed=2).dialect_weights != POPULATION.language.dialect_weights


def test_held_out_set_is_balanced_and_splits_differ():
    test_set = POPULATION.language.generate_held_out_set()
    validation_set = POPULATION.language.generate_held_out_set("validation")
    assert [len(examples) for examples in test_set] == [256 * 8] * DIALECT_COUNT
    assert not np.array_equal(test_set[0], validation_set[0])


def test_default_dropout_is_40_percent_and_skewed_by_dialect(phones):
    has_dropped = np.array([bool(POPULATION.draw_behavior(phone, 1).dropout) for phone in phones])
    dialects = np.array([phone.dialect for phone in phones])
    assert has_dropped.mean() == pytest.approx(0.4, abs=0.015)
    assert has_dropped[dialects < 3].mean() < 0.05
    assert has_dropped[dialects > 20].mean() > 0.75


def test_default_phones_have_uneven_dialects_and_data_sizes(phones):
    dialect_counts = Counter(phone.dialect for phone in phones).values()
    assert max(dialect_counts) / min(dialect_counts) == pytest.approx(24**0.5, rel=0.2)
    example_counts = [phone.example_count for phone in phones]
    assert (min(example_counts), max(example_counts)) == (4, 512)
    assert fmean(example_counts) == pytest.approx(52, abs=2)


def test_locale_matches_dialect_imperfectly(phones):
    match_rate = fmean(phone.locale == f"region-{phone.dialect // 3}" for phone in phones)
    assert match_rate == pytest.approx(0.8 + 0.2 / 8, abs=0.015)


@pytest.mark.parametrize(("speed", "expected_class"), [(1.9, 0), (2, 1), (11.9, 2), (12, 3)])
def test_link_class_follows_the_upload_speed(speed, expected_class):
    population = Population(Scenario(groups=(Group(upload_mbit_per_second=Distribution(speed)),)))
    phone = population.derive_phone(0)
    assert phone.link_class == expected_class
    assert population.draw_behavior(phone, 1).upload_bytes_per_second == speed * 1e6 / 8


@pytest.mark.parametrize("rate", [0, 0.1, 0.95, 1])
def test_mean_dropout_equals_the_configured_rate(rate):
    behaviors = draw_behaviors(Group(dropout=DropoutConfig(rate)), 4000)
    tolerance = 0.02 if 0 < rate < 1 else 0
    assert fmean(bool(b.dropout) for b in behaviors) == pytest.approx(rate, abs=tolerance)


def test_dropout_phases_and_faults_follow_their_settings():
    dropout = DropoutConfig(0.5, download_weight=0, upload_weight=3, silent_fraction=0.2)
    behaviors = draw_behaviors(Group(dropout=dropout, faults=FaultConfig(lost_reply=1)), 4000)
    dropouts = [behavior.dropout for behavior in behaviors if behavior.dropout]
    assert {d.phase for d in dropouts} == {DropoutPhase.TRAINING, DropoutPhase.UPLOAD}
    assert fmean(d.phase is DropoutPhase.UPLOAD for d in dropouts) == pytest.approx(0.75, abs=0.04)
    assert fmean(d.is_silent for d in dropouts) == pytest.approx(0.2, abs=0.04)
    assert all(behavior.loses_reply == (behavior.dropout is None) for behavior in behaviors)


def test_groups_have_their_share_locales_and_dialects():
    last_dialect_only = (0,) * (DIALECT_COUNT - 1) + (1,)
    groups = (Group(share=3), Group(share=1, locales=("fr",), dialect_weights=last_dialect_only))
    phones = list(map(Population(Scenario(groups=groups)).derive_phone, range(4000)))
    members = [phone for phone in phones if phone.group_index == 1]
    assert len(members) / len(phones) == pytest.approx(0.25, abs=0.03)
    assert {(phone.locale, phone.dialect) for phone in members} == {("fr", DIALECT_COUNT - 1)}


@pytest.mark.parametrize(("hours", "expected"), [(0, 0.6), (6, 0.2), (9, 0.4), (18, 1), (24, 0.6)])
def test_availability_is_interpolated_over_the_day(hours, expected):
    population = Population(Scenario(start_hour=6, groups=(Group(availability=(1, 0.2)),)))
    availability = population.get_availability(population.derive_phone(0), hours * 3600)
    assert availability == pytest.approx(expected)


@property_settings
@given(st.dictionaries(st.text(), st.lists(st.integers(1, 5), max_size=3).map(tuple), min_size=1))
def test_synthetic_delta_is_reproducible_for_any_schema(schema):
    tensors = SyntheticDeltas(schema, seed=1).create_tensors("device", 1)
    assert get_schema(tensors) == schema
    expected_vector = SyntheticDeltas(schema, seed=1).create_vector("device", 1)
    assert np.array_equal(flatten_tensors(tensors), expected_vector)


def test_synthetic_deltas_differ_by_seed_device_and_round():
    sources = [SyntheticDeltas({"weight": (32,)}, seed) for seed in (1, 2)]
    contents = {
        source.create_vector(f"phone-{index}", round_id).tobytes()
        for source in sources
        for index in range(3600)
        for round_id in (1, 2)
    }
    assert len(contents) == 2 * 3600 * 2


@property_settings
@given(st.integers(1, 9), st.integers(3, 20), st.integers(3, 6), st.integers(1, 4))
def test_configured_language_has_normalized_rows_for_the_text_of_its_phones(
    dialect_count, shared_word_count, own_word_count, class_count
):
    config = LanguageConfig(dialect_count, shared_word_count, own_word_count, class_count)
    population = Population(Scenario(language=config))
    phone = population.derive_phone(0)
    first, second, target = population.generate_examples(phone).T
    probabilities = population.language.compute_successor_probabilities(phone.dialect)
    assert probabilities[first % class_count, second, target].min() > 0
    np.testing.assert_allclose(probabilities[first % class_count, second].sum(axis=1), 1)


def test_stale_link_classes_and_locale_variants_change_only_the_declarations():
    variants = LocaleVariant("en", "en-US", 3), LocaleVariant("en", "en-IE", 1)
    changed_group = Group(locales=("en",), locale_variants=variants, stale_link_class_probability=1)
    original, changed = (
        list(map(Population(Scenario(groups=(group,))).derive_phone, range(4000)))
        for group in (Group(locales=("en",)), changed_group)
    )
    qualities = [phone.quality for phone in original]
    assert [phone.quality for phone in changed] == qualities
    assert np.corrcoef(qualities, [phone.link_class for phone in original])[0, 1] > 0.8
    assert abs(np.corrcoef(qualities, [phone.link_class for phone in changed])[0, 1]) < 0.05
    assert np.mean([phone.locale == "en-IE" for phone in changed]) == pytest.approx(0.25, abs=0.02)


def test_interruption_rate_is_a_noisy_estimate_that_omits_the_current_round(phones):
    behaviors = [POPULATION.draw_behavior(phone, 1) for phone in phones]
    rows = [
        (behavior.interruption_rate, phone.dropout_probability, bool(behavior.dropout))
        for phone, behavior in zip(phones, behaviors, strict=True)
        if behavior.interruption_rate is not None
    ]
    rates, probabilities, dropouts = np.array(rows).T
    assert len(rows) / len(phones) == pytest.approx(13 / 17, abs=0.02)
    assert 0.5 < np.corrcoef(rates, probabilities)[0, 1] < 0.85
    assert abs(np.corrcoef(rates, dropouts - probabilities)[0, 1]) < 0.03
