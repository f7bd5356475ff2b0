"""The configuration of the tests of pace steering."""

from msgspec import UNSET, structs

from tests.state_machine.invited_fleet import PIPELINED_CONFIG

COHORT_SIZE = 10
CONFIG = structs.replace(
    PIPELINED_CONFIG,
    cohort_size=COHORT_SIZE,
    max_cohort_size=COHORT_SIZE,
    check_in_period_seconds=UNSET,
    selection_window_seconds=5,
    selection_timeout_seconds=30,
)
