"""The result of each run of a sweep, their ranking and their plot."""

import io
import math
import statistics
from collections.abc import Iterable, Sequence

from matplotlib.figure import Figure
from msgspec import Struct

from rookfl.simulator.in_process import SimulatedVersion, StalledJobError
from rookfl.simulator.scoring import check_maximized_scores
from rookfl.simulator.trainers import TrainingFunctionError

# Accuracy varies between versions, so the final one is the mean of this many.
_FINAL_VERSION_COUNT = 5
# Without a given target, it is this fraction below the best final accuracy.
_TARGET_GAP_FRACTION = 0.05
_MAX_PLOTTED_COUNT = 10


class Point(Struct, frozen=True):
    """A score that is not finite is None."""

    round_count: int
    seconds: float
    accuracy: float | None
    worst_group: str
    worst_accuracy: float | None


class RunResult(Struct, frozen=True):
    settings: dict[str, object]
    points: list[Point]
    stall_reason: str | None = None
    # Whether `stall_reason` is an error of the user's function.
    has_failed: bool = False

    def compute_accuracy(self, *, of_worst_group: bool = False) -> float:
        """A run that stalled or diverged has negative infinity."""
        final = self.points[-_FINAL_VERSION_COUNT:]
        values = [point.worst_accuracy if of_worst_group else point.accuracy for point in final]
        scores = [-math.inf if value is None else value for value in values]
        return -math.inf if self.stall_reason else statistics.fmean(scores)

    def find_target_point(self, target: float) -> Point | None:
        """Return the first version from which all reach `target`."""
        found = None
        for point in reversed([] if self.stall_reason else self.points):
            if point.accuracy is None or point.accuracy < target:
                break
            found = point
        return found

    def format_settings(self) -> str:
        return ", ".join(f"{key}={value}" for key, value in self.settings.items()) or "the job file"


def collect_result(settings: dict[str, object], versions: Iterable[SimulatedVersion]) -> RunResult:
    points = []
    try:
        for item in versions:
            check_maximized_scores(item.scores)
            group = min(item.scores, key=item.scores.__getitem__)
            mean, worst = (
                value if math.isfinite(value) else None
                for value in (item.mean_score, item.scores[group])
            )
            points.append(Point(item.round_count, item.seconds, mean, group, worst))
    except (StalledJobError, TrainingFunctionError) as error:
        return RunResult(settings, points, str(error), isinstance(error, TrainingFunctionError))
    return RunResult(settings, points)


def choose_target(results: Sequence[RunResult]) -> float:
    best = max(result.compute_accuracy() for result in results)
    return best - _TARGET_GAP_FRACTION * abs(best)


def rank_results(results: Sequence[RunResult], target: float | None) -> list[RunResult]:
    """The best is first: by its time to `target`, if that is set, and then by its accuracy."""

    def get_key(result: RunResult) -> tuple[float, float]:
        point = None if target is None else result.find_target_point(target)
        return point.seconds if point else math.inf, -result.compute_accuracy()

    return sorted(results, key=get_key)


def draw_plot(ranked_results: Sequence[RunResult], target: float) -> bytes:
    """Return a PNG file of the best runs."""
    figure = Figure(figsize=(9, 5), layout="constrained")
    axes = figure.subplots()
    for result in ranked_results[:_MAX_PLOTTED_COUNT]:
        values = [math.nan if item.accuracy is None else item.accuracy for item in result.points]
        # Matplotlib would parse the text between two dollar signs as a formula.
        label = result.format_settings().replace("$", r"\$")
        axes.plot([point.seconds for point in result.points], values, label=label)
    axes.axhline(target, color="gray", linestyle="--", label="target")
    axes.set(xlabel="Simulated seconds", ylabel="Accuracy")
    axes.legend(fontsize="small")
    figure.savefig(output := io.BytesIO(), format="png")
    return output.getvalue()
