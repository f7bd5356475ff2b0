"""The criteria: what a case's runs say, in percentage points."""

from benchmarks.generality.variants import FAULTS

LIMITS = {"gap": 3.0, "deficit_to_fedadam": 0.5, "faulty_phone_cost": 0.5, "drop_below_start": 1.0}


def measure_case(case, baseline, runs):
    """`runs` maps an arm or "fedadam" to its `Run`. A figure is None without the runs it needs."""
    run, control = runs["default"], runs.get("fedadam")
    costs = [run.accuracy - runs[fault].accuracy for fault in FAULTS if fault in runs]
    drop = run.accuracies[0] - min(run.accuracies)
    return {
        "gap": baseline - min(run.last_accuracies),
        "deficit_to_fedadam": control and control.accuracy - run.accuracy,
        "faulty_phone_cost": max(costs, default=None),
        "drop_below_start": None if case.start == "random" else drop,
    }


def has_failed(figures):
    return any((figures[name] or 0) > limit for name, limit in LIMITS.items())


def summarize_cases(figures_by_case):
    summary = {"case_count": len(figures_by_case)}
    for name in LIMITS:
        values = [figures[name] for figures in figures_by_case.values()]
        summary[f"max_{name}"] = max((round(v, 2) for v in values if v is not None), default=None)
    failed = [name for name, figures in figures_by_case.items() if has_failed(figures)]
    return summary | {"failed_cases": failed}


def format_row(name, cells):
    texts = (f"{cell:.2f}" if isinstance(cell, float) else (cell or "-")[:8] for cell in cells)
    return f"{name:25}" + "".join(f"{text:>9}" for text in texts)
