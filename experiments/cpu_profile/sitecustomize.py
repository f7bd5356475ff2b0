"""Samples the CPU time of every thread, in each process that calls `uvloop.run`."""

import json
import os
import signal
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import uvloop

_SAMPLE_SECONDS = 0.02
_WRITE_SECONDS = 5.0
_ROLES = ("aggregator", "selector", "coordinator", "key-holder")
_run_loop = uvloop.run


def run_with_sampler(main, **options):
    role = next((role for role in _ROLES if role in sys.orig_argv), "load")
    path = Path(os.environ["PROFILE_DIRECTORY"], f"{role}.{os.getpid()}.json")
    start_time = write_time = float(os.environ["PROFILE_START_TIME"])
    seconds_by_stack, cpu_times = Counter(), {}

    def take_sample(_, main_frame):
        nonlocal write_time
        frames = sys._current_frames() | {threading.get_ident(): main_frame}
        for thread_id, frame in frames.items():
            try:
                cpu_time = time.clock_gettime(time.pthread_getcpuclockid(thread_id))
            except OSError:
                continue
            seconds, cpu_times[thread_id] = cpu_time - cpu_times.get(thread_id, cpu_time), cpu_time
            if seconds and time.time() > start_time:
                seconds_by_stack[format_stack(frame)] += seconds
        if time.time() > write_time:
            write_time = time.time() + _WRITE_SECONDS
            path.with_suffix(".new").write_text(json.dumps(dict(seconds_by_stack)))
            path.with_suffix(".new").replace(path)

    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGPROF, take_sample)
        signal.siginterrupt(signal.SIGPROF, False)
        signal.setitimer(signal.ITIMER_PROF, _SAMPLE_SECONDS, _SAMPLE_SECONDS)
        try:
            return _run_loop(main, **options)
        finally:
            signal.setitimer(signal.ITIMER_PROF, 0)
    return _run_loop(main, **options)


def format_stack(frame):
    names = []
    while frame:
        names.append(frame.f_code.co_qualname)
        frame = frame.f_back
    return ";".join(names)


uvloop.run = run_with_sampler
