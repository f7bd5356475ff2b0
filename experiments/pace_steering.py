"""The check-ins of a steered job over hours (journal/own-slots.md).

    python -m experiments.pace_steering SCENARIO

The main job runs at a fraction of its size. Each row covers the time since the previous one, and
rates are scaled to the full size. Connections include the selectors' redirects.
"""

import math

import typer

from rookfl.core.rounds import steering
from testkit.pacing_model import PacingModel, compute_shares

FULL_COHORT_SIZE = 6000
SIMULATED_PHONE = {"session_seconds": 3600, "leaves_after_round": True}


def print_rows(model, *durations):
    size = model.job.cohort_size
    for seconds in durations:
        counts = model.run(seconds)
        round_count, connection_count = counts["rounds"] or math.nan, counts["connections"]
        connection_count += counts["redirects"]
        shares = {group: round(share, 2) for group, share in compute_shares(counts).items()}
        print(
            f"{model.now:6.0f} s: period {model.job.pacing.period_seconds:7.1f} s, "
            f"round {seconds / round_count:5.1f} s, "
            f"{FULL_COHORT_SIZE / size * connection_count / seconds:5.0f} connections/s, "
            f"{counts['candidates'] / round_count / size:5.2f} candidates and "
            f"{connection_count / round_count / size:5.2f} per invitation",
            shares if len(shares) > 1 else "",
            flush=True,
        )


def run_ramp(model, count):
    model.add_devices("polite", count, 300, **SIMULATED_PHONE)
    print_rows(model, 20, 80, 200, 300, 600, 2400)


def run_main_job(model, count):
    """The phones of `benchmarks.time_to_target`, and uneven rounds of 5.5 s."""
    model = PacingModel(model.job.cohort_size, 5.5, 8, model.seed, round_sigma=0.12)
    model.add_devices("polite", count, 300, is_replaced_late=True, **SIMULATED_PHONE)
    print_rows(model, 20, 40, 140, 100, 100, 400)


def run_slow_ramp(model, count):
    model.add_devices("polite", count, 3600, session_seconds=36_000)
    print_rows(model, 600, 3000, 3600, 3600)


def run_storm(model, count):
    model.add_devices("polite", count, 60)
    print_rows(model, 60, 70, 70, 140, 280, 700, 2100)


def run_burst(model, count):
    for ramp_seconds in (0, 10, 30):
        model = PacingModel(model.job.cohort_size)
        model.add_devices("polite", count, ramp_seconds)
        print_rows(model, 90, 70, 140, 280)


def run_reconnection(model, count):
    model.add_devices("polite", count, 300, **SIMULATED_PHONE)
    print_rows(model, 1800)
    model.remove_devices(count)
    model.add_devices("polite", count, 60, **SIMULATED_PHONE)
    print_rows(model, 70, 70, 70, 140, 280, 700)


def run_departure(model, count):
    """A second fleet arrives within 60 s, and leaves 60 s later."""
    model.add_devices("polite", count, 300, **SIMULATED_PHONE)
    print_rows(model, 1800)
    model.add_devices("storm", count, 60, **SIMULATED_PHONE)
    print_rows(model, 10, 50, 60)
    model.remove_devices(count, "storm")
    print_rows(model, 35, 35, 70, 140, 700)


def run_exodus(model, count):
    """Three quarters of the fleet leave at once."""
    model.add_devices("polite", count, 300, session_seconds=3600)
    print_rows(model, 1800)
    model.remove_devices(count * 3 // 4)
    print_rows(model, 35, 35, 70, 140, 700)


def run_pause(model, count, pause_seconds=7200):
    model.add_devices("polite", count, 300, session_seconds=3600)
    model.add_devices("polling", count // 50, 300, poll_seconds=8)
    print_rows(model, 1800, 1800)
    model.set_state("paused")
    print_rows(model, *[pause_seconds / 4] * 4)
    model.set_state("running")
    print_rows(model, 60, 60, 180, 300, 600, 2400)


def run_short_pause(model, count):
    run_pause(model, count, 120)


def run_fairness(model, count):
    model.add_devices("polite", count * 5 // 10, 300, session_seconds=3600)
    model.add_devices("late", count // 10, 300, session_seconds=3600, late_seconds=10)
    model.add_devices("brief", count * 2 // 10, 300, session_seconds=600)
    model.add_devices("lasting", count * 2 // 10, 300)
    model.add_devices("polling", count // 50, 300, poll_seconds=8)
    print_rows(model, 300, 600, 900, 3600)


def run_swing(model, count):
    """The fleet falls to a quarter and recovers within a day. Sessions never end otherwise."""
    model.add_devices("polite", count, 300)
    print_rows(model, 3600)
    for step in range(1, 145):
        expected_count = round(count * 4 ** ((math.cos(2 * math.pi * step / 144) - 1) / 2))
        model.remove_devices(max(0, len(model.devices) - expected_count))
        model.add_devices("polite", expected_count - len(model.devices), 600)
        model.run(600) if step % 8 else print_rows(model, 600)


def run_experiment(
    scenario: str,
    cohort_size: int = 240,
    full_device_count: int = 800_000,
    seed: int = 1,
    cdn: bool = False,
    stored_period_seconds: float = 0.0,
) -> None:
    SIMULATED_PHONE["stored_period_seconds"] = stored_period_seconds
    # These two are absolute rates, so they are scaled like the fleet.
    steering._STORM_SLOTS_PER_SECOND *= cohort_size / FULL_COHORT_SIZE
    steering._MIN_SAMPLED_SLOTS_PER_SECOND *= cohort_size / FULL_COHORT_SIZE
    count = full_device_count * cohort_size // FULL_COHORT_SIZE
    globals()[f"run_{scenario}"](PacingModel(cohort_size, seed=seed, has_cdn=cdn), count)


if __name__ == "__main__":
    typer.run(run_experiment)
