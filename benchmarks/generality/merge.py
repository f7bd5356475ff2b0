"""Prints one report from the `--output` files of a benchmark that ran in shards."""

from pathlib import Path

import msgspec
import typer

from benchmarks.generality import report


def merge_results(files: list[Path]) -> None:
    """Print each case's criteria, then each arm's mean gap. The last line is JSON.

    Exits with 1 if a case misses a criterion.
    """
    results = {}
    for file in files:
        results |= msgspec.json.decode(file.read_bytes(), type=dict[str, report.CaseResult])
    results = dict(sorted(results.items()))
    arms = list(dict.fromkeys(arm for result in results.values() for arm in result.runs))
    print(report.format_header(arms))
    for name, result in results.items():
        print(report.format_result(name, result, arms))
    report.print_summary(results)


if __name__ == "__main__":
    typer.run(merge_results)
