"""A device's class: the coarse form in which a plan and a manifest hold its ready report.

A class is an integer with one hexadecimal digit per feature. The lowest three are the quantile
classes of the download, upload and training speeds, and the fourth is the bit length of the example
count. The next three hold the step count, if the time budget changes it, and the last is the
quantile class of the interruption rate. An unknown value is 0. With more than 32 bits, the plan of
the largest cohort would exceed the size of an etcd request.
"""

from bisect import bisect_left
from collections.abc import Sequence

from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member
from rookfl.core.devices.work_plan import plan_full_work
from rookfl.core.records.budgets import RoundBudget

# A client that never reports, and one whose report had not arrived when the round opened.
OLD_CLIENT_CLASS = 0
UNREPORTED_CLASS = 15

_DIGIT_BITS, _DIGIT_MASK = 4, 15
_STEP_SHIFT, _INTERRUPTION_SHIFT = 4 * _DIGIT_BITS, 7 * _DIGIT_BITS
_MEASURED_SHIFTS = (*range(0, _STEP_SHIFT, _DIGIT_BITS), _INTERRUPTION_SHIFT)
_SHIFTS = (*_MEASURED_SHIFTS, _STEP_SHIFT)
_MAX_STEP_COUNT = 2 ** (_INTERRUPTION_SHIFT - _STEP_SHIFT) - 1
_MAX_CLASS_COUNT = 8
_MIN_CLASS_SIZE = 50


def classify_members(
    config: JobConfig, members: Sequence[Member], budget: RoundBudget | None = None
) -> list[int]:
    reports = [member.report for member in members]
    columns = [
        _classify_values(config, [r.download_bytes_per_second if r else None for r in reports]),
        _classify_values(config, [r.upload_bytes_per_second if r else None for r in reports]),
    ]
    # The other values depend on the device's data, and would reach the model without noise.
    if not config.privacy:
        work_plans = ((budget or RoundBudget()).plan_device_work(config, r) for r in reports)
        usual_count = plan_full_work(None, config.assigned_training).step_count
        step_counts = (
            w.step_count if w.is_reduced or w.step_count > usual_count else 0 for w in work_plans
        )
        columns += [
            _classify_values(config, [r.examples_per_second if r else None for r in reports]),
            [_classify_example_count(r.example_count or 0) if r else 0 for r in reports],
            _classify_values(config, [r.interruption_rate if r else None for r in reports]),
            [min(count, _MAX_STEP_COUNT) for count in step_counts],
        ]
    classes = [0] * len(members)
    for shift, column in zip(_SHIFTS, columns, strict=False):
        classes = [low | high << shift for low, high in zip(classes, column, strict=True)]
    return [
        device_class if member.report else UNREPORTED_CLASS * member.can_prefetch
        for member, device_class in zip(members, classes, strict=True)
    ]


def split_device_class(device_class: int) -> list[int]:
    """Return the classes of the three speeds, the example count and the interruption rate."""
    return [device_class >> shift & _DIGIT_MASK for shift in _MEASURED_SHIFTS]


def classify_update(config: JobConfig, example_count: int, device_class: int) -> tuple[int, int]:
    """Return the `step_count` and `text_class` of an update that declares `example_count`."""
    if config.privacy:
        return 1, 0
    training = config.assigned_training
    if planned_count := device_class >> _STEP_SHIFT & _MAX_STEP_COUNT:
        training["max_step_count"] = planned_count
    # An application may upload the count that it has trained on, and report the one that it holds.
    text_class = max(split_device_class(device_class)[3], _classify_example_count(example_count))
    return plan_full_work(example_count, training).step_count, text_class


def _classify_example_count(example_count: int) -> int:
    return min(example_count.bit_length(), _DIGIT_MASK)


def _classify_values(config: JobConfig, values: Sequence[float | None]) -> list[int]:
    """Number the quantile classes from 1, the lowest. Equal values share a class."""
    class_count = min(config.cohort_size // _MIN_CLASS_SIZE, _MAX_CLASS_COUNT)
    known = sorted(value for value in values if value is not None)
    bounds = [known[i * len(known) // class_count] for i in range(1, class_count) if known]
    return [0 if value is None else 1 + bisect_left(bounds, value) for value in values]
