"""Example-weighted FedAdam with a deadline, tuned for each case on its validation users."""

from msgspec import Struct
from msgspec.structs import replace

from benchmarks.generality.runs import ROUND_COUNT, create_job, run_job
from benchmarks.generality.task import CaseTask
from rookfl.core.config import AdamConfig, JobConfig
from testkit.cache import cache_on_disk

_MAX_LINE_SEARCH_STEP_COUNT = 5
_COHORT_SIZE = 6000
# Only for the first pass, which alone leaves a control up to 1.2 points worse.
_SEARCH_COHORT_SIZE = 1500


class ControlSettings(Struct, frozen=True):
    server_rate: float
    local_rate: float
    max_step_count: int = 4
    betas: tuple[float, float] = (0.7, 0.9)
    cohort_size: int = _SEARCH_COHORT_SIZE
    # If set, a round closes at this many updates.
    goal_count: int | None = None


def create_control_config(settings, round_count):
    """No update is quantized, clipped or rejected, and the deadline admits every finisher."""
    beta1, beta2 = settings.betas
    return JobConfig(
        cohort_size=settings.cohort_size,
        max_cohort_size=settings.cohort_size,
        quorum=1,
        goal_count=settings.goal_count,
        deadline_seconds=400.0,
        close_tail_fraction=0.0,
        short_round_count=0,
        correct_dropout=False,
        reject_outliers=False,
        max_example_count=512,
        clip_norm=1e3,
        adaptive_clipping=False,
        download_encoding="float32",
        upload_encoding="float32",
        metrics={},
        optimizer=AdamConfig(
            settings.server_rate, beta1, beta2, warmup_rounds=4, decay_rounds=round_count
        ),
        training={
            "learning_rate": settings.local_rate,
            "max_step_count": settings.max_step_count,
            "proximal_mu": 0.0,
        },
    )


@cache_on_disk
def run_control(case, settings, round_count, split):
    job = create_job(case, create_control_config(settings, round_count), CaseTask(case, split))
    # The control waits for no prefetch.
    job.timeline.invites_ahead = False
    return run_job(job, round_count)


def tune_control(case, round_count=ROUND_COUNT):
    """Search each setting in turn with a small cohort, then again at the full size."""
    server_rate = 0.75 if case.architecture == "bigram" else 0.15
    if case.start == "converged":
        server_rate /= 50
    best, accuracies = ControlSettings(server_rate, case.local_rate), {}

    def try_change(**changes):
        nonlocal best
        candidate = replace(best, **changes)
        accuracies[candidate] = run_control(case, candidate, round_count, "validation").accuracy
        best = max(accuracies, key=accuracies.get)
        return best == candidate

    def search_line(name, ratio):
        initial = getattr(best, name)
        for factor in (ratio, 1 / ratio):
            for power in range(1, _MAX_LINE_SEARCH_STEP_COUNT + 1):
                if not try_change(**{name: float(f"{initial * factor**power:.3g}")}):
                    break
            if getattr(best, name) != initial:
                return

    try_change()
    search_line("server_rate", 2.5)
    search_line("local_rate", 3)
    try_change(max_step_count=12)
    try_change(betas=(0.9, 0.99))
    accuracies.clear()
    try_change(cohort_size=_COHORT_SIZE)
    # One step uses the fewest examples, so a small cohort would misjudge it.
    try_change(max_step_count=1)
    search_line("server_rate", 1.5)
    search_line("local_rate", 2)
    for max_step_count in (4, 12):
        try_change(max_step_count=max_step_count)
    for betas in ((0.7, 0.9), (0.9, 0.99)):
        try_change(betas=betas)
    search_line("server_rate", 1.5)
    return best


def run_tuned_control(case, round_count=ROUND_COUNT, goal_count=None):
    settings = replace(tune_control(case, round_count), goal_count=goal_count)
    return run_control(case, settings, round_count, "test")
