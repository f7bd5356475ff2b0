"""The metrics that devices have reported, as rows for other tools (docs/jobs.md)."""

import csv
import io
from collections.abc import Iterable
from typing import Annotated, Literal

from msgspec import Meta, Struct, structs

from rookfl.core.records.evaluation import Evaluation
from rookfl.core.settings.base import Settings
from rookfl.protocol.device import NonNegativeInt
from rookfl.protocol.operator import MAX_LIST_COUNT, VERSION_PATH

JOB_METRICS_PATH = "/v1/jobs/{job_id}/metrics"
PARENT_METRICS_PATH = VERSION_PATH + "/parent-metrics"

OVERALL_STRATUM = "all"
DEFAULT_VERSION_COUNT = 100

# A spreadsheet evaluates a cell that starts with one of these, even in quotes.
_FORMULA_PREFIXES = ("=", "+", "-", "@")


class MetricQuery(Settings, frozen=True):
    """The query of `JOB_METRICS_PATH`: `count` versions, from `first_version` on."""

    first_version: NonNegativeInt = 0
    count: Annotated[int, Meta(ge=1, le=MAX_LIST_COUNT)] = DEFAULT_VERSION_COUNT
    format: Literal["json", "csv"] = "json"


class MetricRow(Struct, frozen=True):
    job_id: str
    # The version that the devices measured.
    version: int
    # When their round was published. Versions of release 0.3.0 have none.
    unix_time: float | None
    metric: str
    stratum: str
    device_count: int
    mean: float
    # `MetricSummary.is_uncorrected`
    is_uncorrected: bool = False


class ParentMetrics(Struct, frozen=True):
    """What the devices of a version's round measured on its parent. A viewer may read it."""

    evaluation: Evaluation
    # One for each metric whose mean omits invalid values, and one for an imprecise secure sum.
    warnings: list[str]


def format_metrics_csv(rows: Iterable[MetricRow]) -> str:
    """Return a header and one line per row. Text that resembles a formula gets an apostrophe."""
    output = io.StringIO()
    writer = csv.writer(output)
    writer.writerow(MetricRow.__struct_fields__)
    writer.writerows(map(_escape_formula, structs.astuple(row)) for row in rows)
    return output.getvalue()


def _escape_formula(value: object) -> object:
    is_formula = isinstance(value, str) and value.lstrip().startswith(_FORMULA_PREFIXES)
    return f"'{value}" if is_formula else value
