"""A record of where the phones' time goes: one file of JSON lines per simulator process."""

import os
import time
from pathlib import Path
from random import Random
from urllib.parse import urlsplit

import msgspec
from msgspec import Struct

from rookfl.simulator.devices.clock import PhoneClock

_REQUEST_SAMPLE_RATE = 1 / 16


class Mark(Struct, array_like=True):
    unix_time: float
    # The phone's own transfers, round trips and training so far.
    own_seconds: float
    # The delay that the simulator process has added and not made up.
    lag_seconds: float


class RequestRecord(Struct, tag="request"):
    method: str
    url: str
    # None if no response arrived.
    status: int | None
    start: Mark
    # When the response's head arrived.
    end: Mark


class MemberRecord(Struct, tag="member"):
    """`marks` has the steps that the phone completed, by name."""

    job_id: str
    round_id: int
    download_bytes_per_second: float
    upload_bytes_per_second: float
    marks: dict[str, Mark] = {}
    aggregator: str = ""
    budget_seconds: float | None = None
    is_evaluation: bool = False


def create_mark(clock: PhoneClock) -> Mark:
    lag_seconds = time.monotonic() - clock.get_time()
    return Mark(round(time.time(), 3), round(clock.own_seconds, 3), round(lag_seconds, 3))


class Trace:
    """Has every member of a cohort, and a sample of the requests."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._path = directory / f"{os.uname().nodename}-{os.getpid()}.jsonl"
        self._records: list[RequestRecord | MemberRecord] = []
        self._random = Random()

    def is_request_sampled(self) -> bool:
        return self._random.random() < _REQUEST_SAMPLE_RATE

    def add_record(self, record: RequestRecord | MemberRecord) -> None:
        if isinstance(record, RequestRecord):
            record.url = urlsplit(record.url)._replace(query="").geturl()
        self._records.append(record)

    def write_records(self) -> None:
        with self._path.open("ab") as file:
            file.write(msgspec.json.Encoder().encode_lines(self._records))
        self._records.clear()
