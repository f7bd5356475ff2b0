"""What resuming gains when connections are cut, on the accuracy benchmark's virtual clock.

python -m experiments.resumed_transfers
"""

import itertools
import math
from collections import Counter
from random import Random

import numpy as np

from benchmarks.accuracy.cases import CASES, draw_invitations
from rookfl.core.aggregation.planning import create_plan
from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import format_stratum
from rookfl.core.records.manifest import LearningState
from rookfl.simulator.model import count_trained_examples, parse_sgd_settings
from testkit import timeline
from testkit.codecs import count_encoded_bytes

CONFIG = JobConfig()
RECONNECT_SECONDS = 1.0
ROUND_COUNT = 10
SLOW_DIALECTS = range(20, 24)


def draw_transfer_seconds(random, seconds, cut_interval, is_resumed):
    """Cuts are a Poisson process with a mean interval of `cut_interval` seconds."""
    elapsed = 0.0
    while elapsed < CONFIG.deadline_seconds:
        uptime = cut_interval * random.expovariate(1)
        if uptime >= seconds:
            break
        elapsed += uptime + RECONNECT_SECONDS
        seconds -= uptime if is_resumed else 0
    return elapsed + seconds


def run_round(round_id, encodings, cut_interval, is_resumed):
    """Return the round's seconds, and the percentage of the slow dialects' finishers counted."""
    random, settings = Random(round_id), parse_sgd_settings(CONFIG.assigned_training)
    sizes = [count_encoded_bytes(timeline.PARAMETER_COUNT, name) for name in encodings]
    counts, arrivals, slow_times = Counter(), [], []
    for phone, behavior, _ in draw_invitations(CASES["default"], round_id, CONFIG.cohort_size):
        counts[stratum := format_stratum(phone.locale, phone.link_class)] += 1
        if behavior.dropout:
            continue
        seconds = count_trained_examples(phone.example_count, settings) / phone.examples_per_second
        speeds = behavior.download_bytes_per_second, behavior.upload_bytes_per_second
        for size, speed in zip(sizes, speeds, strict=True):
            seconds += draw_transfer_seconds(random, size / speed, cut_interval, is_resumed)
        arrivals.append((seconds, stratum))
        if phone.dialect in SLOW_DIALECTS:
            slow_times.append(seconds)
    plan = create_plan(CONFIG, LearningState(1.0), counts)
    close_time = timeline.find_close_time(CONFIG, plan, CONFIG.cohort_size, arrivals)
    counted_percent = 100 * np.mean(np.array(slow_times) <= close_time)
    return close_time + timeline.ROUND_OVERHEAD_SECONDS, counted_percent


if __name__ == "__main__":
    encoding_pairs = [("int8", "int4"), ("float32", "float32")]
    for arm in itertools.product(encoding_pairs, (math.inf, 120, 30), (False, True)):
        results = [run_round(round_id, *arm) for round_id in range(1, ROUND_COUNT + 1)]
        print(*arm, np.mean(results, axis=0).round(1))
