"""Runs a command, and prints each role's costliest functions (journal/simulator-cost.md).

    python -m experiments.cpu_profile SKIPPED_SECONDS python -m benchmarks.production

A process's last 5 s and etcd are not counted.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

_ROW_COUNT = 40


def print_profile(role, seconds_by_stack):
    total, own, inclusive = seconds_by_stack.total(), Counter(), Counter()
    for stack, seconds in seconds_by_stack.items():
        names = stack.split(";")
        own[names[0]] += seconds
        inclusive.update(dict.fromkeys(names, seconds))
    for title, counter in [("own", own), ("inclusive", inclusive)]:
        print(f"\n{role}: {total:.1f} CPU-seconds, {title}")
        for name, seconds in counter.most_common(_ROW_COUNT):
            print(f"{seconds / total:6.1%}  {name}")


def main():
    profiles = defaultdict(Counter)
    with tempfile.TemporaryDirectory() as directory:
        environment = os.environ | {
            "PYTHONPATH": str(Path(__file__).parent),
            "PROFILE_DIRECTORY": directory,
            "PROFILE_START_TIME": str(time.time() + float(sys.argv[1])),
        }
        exit_code = subprocess.call(sys.argv[2:], env=environment)
        for path in Path(directory).glob("*.json"):
            profiles[path.name.partition(".")[0]].update(json.loads(path.read_text()))
    for role, seconds_by_stack in sorted(profiles.items()):
        print_profile(role, seconds_by_stack)
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
