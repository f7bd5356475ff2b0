"""The guard of a secure job, whose histograms do not separate locales."""

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.aggregation.secure_statistics import get_guard_histograms
from rookfl.core.quality.locale_mix import advance_locale_shares, compute_shifted_share
from rookfl.core.rounds import transitions
from rookfl.storage.state.records import decode_job, encode_record
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.test_secure_encoding import DEVICE_COUNT, SecureJob


def find_regression(rounds, loss_factors=None):
    """A round has the number of devices in the locale `hi`, and of those with a tenfold loss.

    `loss_factors` has, for each round, one factor of all losses or one for each device.
    """
    secure = SecureJob()
    job = transitions.create_job("job", "salt", secure.config, secure.latest.record, 0.0)
    for index, (hindi_count, worse_count) in enumerate(rounds):
        factors = np.broadcast_to(loss_factors[index] if loss_factors else 1, DEVICE_COUNT).tolist()
        metrics = [{"loss": x * (10 if n < worse_count else 1)} for n, x in enumerate(factors)]
        secure.run_round(secure.draw_deltas(), metrics)
        updates = [
            structs.replace(entry, stratum="hi/0" if number < hindi_count else "en/0")
            for number, entry in enumerate(secure.manifest.updates)
        ]
        # 30 copies of each device make the sampling error small.
        record = structs.replace(
            secure.manifest.secure, tail=[30 * word for word in secure.manifest.secure.tail]
        )
        manifest = structs.replace(secure.manifest, updates=updates * 30, secure=record)
        job = decode_job(
            encode_record(transitions.apply_guard(job, get_guard_histograms(manifest)))
        )
        if job.regression:
            return index, job.regression.locale
    return None


@pytest.mark.parametrize("night_count", [0, 2])
def test_arrival_of_a_locale_with_a_higher_loss_is_no_regression(night_count):
    assert find_regression(([(night_count, night_count)] * 2 + [(13, 13)] * 5) * 2) is None


@pytest.mark.parametrize(
    "hindi_counts", [[13] * 8, range(0, 24, 3), [0] * 4 + [13] * 4, [30] * 5 + [38] * 3]
)
def test_harm_to_a_minority_is_found_between_larger_shifts(hindi_counts):
    rounds = zip(hindi_counts, [0] * 5 + [13] * 3, strict=True)
    assert find_regression(rounds) == (7, "the worst devices")


@mark_known_bug("locale-shift-raises-secure-mean")
def test_shift_of_half_of_the_reports_to_a_locale_with_a_higher_loss_is_no_regression():
    hindi_count = DEVICE_COUNT // 2
    shifted_rounds = [(hindi_count, hindi_count)] * 4
    assert find_regression(shifted_rounds) is None
    regression = find_regression(([(2, 2)] * 3 + shifted_rounds * 2) * 2)
    with expect_bug():
        assert regression is None


@mark_known_bug("locale-shift-raises-secure-mean")
def test_gradual_shift_to_a_locale_with_a_higher_loss_is_no_regression():
    regression = find_regression([(count, count) for count in range(2, 46, 2)])
    with expect_bug():
        assert regression is None


def test_harm_to_all_devices_is_found_during_a_shift():
    assert find_regression([(2, 2)] * 3 + [(30, 30)] * 3, [1] * 3 + [2] * 3) == (5, None)


@mark_known_bug("locale-shift-raises-secure-mean")
def test_slow_decline_is_found_across_repeated_shifts():
    rounds = ([(2, 2)] * 4 + [(30, 30)] * 4) * 4
    index, _ = find_regression(rounds, [1.04**index for index in range(len(rounds))])
    # The first shift ends in round 8, and the loss has doubled in round 18.
    assert index <= 22
    with expect_bug():
        assert index > 8


def test_shift_to_an_earlier_mix_hides_no_harm():
    assert find_regression([(30, 0)] * 3 + [(2, 2)] * 8 + [(30, 30)] * 3) == (13, None)


def test_constant_locales_do_not_offset_a_shift():
    constant = {f"l{index}": 5 for index in range(42)}
    shares = advance_locale_shares({}, constant | {"en": 90}, 1)
    shifted_share = compute_shifted_share(shares, constant | {"en": 24, "hi": 66})
    assert shifted_share == pytest.approx(0.22, abs=0.03)


def test_harm_to_a_locale_is_found_if_it_begins_with_a_shift():
    harmed_rounds = [(30, 30)] * 3
    assert find_regression([(30, 0)] * 3 + harmed_rounds)
    assert find_regression([(2, 0)] * 3 + harmed_rounds)


def test_shift_in_the_third_worse_round_cancels_no_alarm():
    factors = [2 if index % 3 else 1 for index in range(DEVICE_COUNT)]
    assert find_regression([(12, 0)] * 5 + [(42, 0)], [1] * 3 + [factors] * 3) == (5, None)


def test_uneven_harm_to_all_devices_is_found_during_a_shift():
    losses = np.random.default_rng(0).lognormal(0, 0.4, DEVICE_COUNT)
    harmed = losses * np.resize(np.geomspace(1.3, 6, 10), DEVICE_COUNT)
    assert find_regression([(6, 0)] * 3 + [(51, 0)] * 3, [losses] * 3 + [harmed] * 3) == (5, None)
