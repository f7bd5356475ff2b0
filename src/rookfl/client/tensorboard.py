"""Metrics as TensorBoard events. It needs the extra `tensorboard`."""

import tempfile
from collections.abc import Iterable
from pathlib import Path

from tensorboard.summary import Writer

from rookfl.protocol.metrics import OVERALL_STRATUM, MetricRow

_FILE_NAME = "events.out.tfevents.rookfl"


def write_events(rows: Iterable[MetricRow], run_directory: Path | str) -> None:
    """Write one job's `rows`, with versions as steps. It replaces an earlier call's events."""
    Path(run_directory).mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=run_directory) as temporary_directory:
        writer = Writer(temporary_directory)
        for row in rows:
            tag = row.metric if row.stratum == OVERALL_STRATUM else f"{row.metric}/{row.stratum}"
            writer.add_scalar(tag, row.mean, row.version, wall_time=row.unix_time)
        writer.close()
        [path] = Path(temporary_directory).iterdir()
        path.replace(Path(run_directory) / _FILE_NAME)
