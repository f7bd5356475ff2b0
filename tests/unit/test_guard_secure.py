"""The guard of a secure job, whose histograms do not separate locales."""

import pytest
from msgspec import structs

from rookfl.core.aggregation.secure_statistics import get_guard_histograms
from rookfl.core.rounds import transitions
from rookfl.storage.state.records import decode_job, encode_record
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.test_secure_encoding import DEVICE_COUNT, SecureJob


def find_regression(rounds):
    """A round has the number of devices in the locale `hi`, and of those with a tenfold loss."""
    secure = SecureJob()
    job = transitions.create_job("job", "salt", secure.config, secure.latest.record, 0.0)
    for index, (hindi_count, worse_count) in enumerate(rounds):
        metrics = [{"loss": 10 if number < worse_count else 1} for number in range(DEVICE_COUNT)]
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
    regression = find_regression([(2, 2)] * 3 + shifted_rounds)
    with expect_bug():
        assert regression is None
