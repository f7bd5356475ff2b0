"""The reports that aggregators send to the leader of a regression check."""

import msgspec

from rookfl.core.config import JobConfig
from rookfl.core.quality.paired_scores import DeviceReport, ScoreCounts, create_report, sum_reports

# As release 0.6.0 decodes a report. msgspec refuses a tuple with another length.
Report06 = tuple[list[str], dict[str, tuple[int, int, int, int, int, int, float, float]]]


def test_leaders_of_both_releases_decode_a_report():
    config = JobConfig(metrics={"loss": (0, 10)})
    content = msgspec.msgpack.encode(create_report(config, ("all",), [{"loss": 7}, {"loss": 1}]))
    expected = 1, 0, 1, 0, 1, 0, 7.0, 1.0

    assert msgspec.msgpack.decode(content, type=Report06) == (["all"], {"loss": expected})
    report = msgspec.msgpack.decode(content, type=DeviceReport)
    assert sum_reports(config, [report]) == {"all": {"loss": ScoreCounts(*expected)}}
