"""The job of `format_1/`."""

from pathlib import Path

FIXTURE_DIRECTORY = Path(__file__).parent / "format_1"
JOB_RECORD = (FIXTURE_DIRECTORY / "job.msgpack").read_bytes()
