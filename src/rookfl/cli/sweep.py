"""`rookfl sweep`: compare a grid of settings without a cluster (docs/tuning.md)."""

import contextlib
import copy
import inspect
import itertools
import math
import re
import shutil
import signal
import site
import sys
import sysconfig
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import tomli_w
import typer

from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.output import print_json, print_table
from rookfl.cli.common.text_options import (
    CorpusOption,
    ScoreOption,
    TrainOption,
    import_user_function,
    report_user_errors,
)
from rookfl.cli.job.assignments import parse_assignment, set_value
from rookfl.system.durable_files import write_output_file
from rookfl.system.serialization.config_files import read_config, read_table

if TYPE_CHECKING:
    from rookfl.core.config import JobConfig
    from rookfl.simulator.sweep import RunResult

_MAX_RUN_COUNT = 256
_DEFAULT_VERSION_COUNT = 40
_MODEL_FILE = "initial-model.safetensors"


def run_sweep(
    job_file: Annotated[Path, typer.Argument(help="TOML file. Every key has a default.")],
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="KEY=VALUE,...", help="One axis of the grid. Repeatable."),
    ] = None,
    model_file: Annotated[
        Path | None,
        typer.Option("--model", exists=True, help="Default: a small built-in model."),
    ] = None,
    training_function: TrainOption = None,
    scoring_function: ScoreOption = None,
    corpus_name: CorpusOption = None,
    scenario_file: Annotated[
        Path | None, typer.Option("--scenario", help="The phones, as for `rookfl simulate`.")
    ] = None,
    version_count: Annotated[
        int | None,
        typer.Option("--versions", min=1, help="Per run. Default: the job's limit, or else 40."),
    ] = None,
    target: Annotated[
        float | None, typer.Option(help="Rank the runs by their time to this accuracy.")
    ] = None,
    seed: Annotated[int | None, typer.Option(min=0, help="Default: the scenario's.")] = None,
    process_count: Annotated[
        int | None, typer.Option("--processes", min=1, max=256, help="Default: one per core.")
    ] = None,
    output_directory: Annotated[
        Path | None, typer.Option(file_okay=False, help="Default: sweep-HASH, from the inputs.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Train each combination of settings on a virtual clock. Repeat it to resume."""
    from rookfl.cli.job.control import read_initial_model
    from rookfl.simulator import sweep
    from rookfl.simulator.in_process import JobRun
    from rookfl.simulator.scenario import Scenario
    from rookfl.tensors import compute_digest

    if target is not None and not math.isfinite(target):
        raise typer.BadParameter(f"{target} is not a finite number", param_hint="--target")
    scenario = read_config(scenario_file, Scenario) if scenario_file else Scenario()
    training_function = training_function or scenario.training_function
    if training_function and not (model_file and scoring_function):
        raise typer.BadParameter("a training function needs --model and --score")
    changes = {
        "training_function": training_function,
        "seed": scenario.seed if seed is None else seed,
    }
    scenario = msgspec.structs.replace(scenario, **changes)
    base_table = read_table(job_file)
    grid = parse_grid(assignments or [], base_table, str(job_file), not training_function)
    tables = [_apply_settings(base_table, settings) for settings in grid]
    configs = [
        _convert_table(table, f"{job_file} with {settings}", version_count)
        for table, settings in zip(tables, grid, strict=True)
    ]
    if len({*map(msgspec.json.encode, configs)}) < len(configs):
        raise CommandError("two runs have equal jobs; --versions or a later --set replaces an axis")
    functions = [import_user_function(name) for name in (training_function, scoring_function)]
    if model_file:
        model = read_initial_model(model_file, configs[0], "averaged_tensors" in base_table)
    else:
        model = _create_built_in_model(corpus_name, scenario.seed)

    def create_run(config: "JobConfig") -> JobRun:
        train, score = functions
        return JobRun(model, train, None, config, scenario, score=score, corpus=corpus_name)

    with report_user_errors():
        for config in configs:
            create_run(config)
    paths = [*_list_source_files(functions), corpus_name and Path(corpus_name)]
    file_digests = [compute_digest(path.read_bytes()) for path in paths if path and path.is_file()]
    inputs = compute_digest(model), scenario, scoring_function, corpus_name, file_digests
    names = [compute_digest(msgspec.json.encode([inputs, config])) for config in configs]
    directory = output_directory or Path(f"sweep-{compute_digest(''.join(names).encode())[:8]}")
    (runs_directory := directory / "finished-runs").mkdir(parents=True, exist_ok=True)
    for signal_number in signal.SIGINT, signal.SIGTERM:
        signal.signal(signal_number, _interrupt_once)
    results = []
    for number, (settings, config, name) in enumerate(zip(grid, configs, names, strict=True), 1):
        label = f"Run {number} of {len(grid)}"
        if (path := runs_directory / f"{name}.json").exists():
            advice = f"delete {runs_directory} if its data or libraries have changed"
            typer.echo(f"{label} is resumed from an interrupted sweep; {advice}", err=True)
            result = msgspec.json.decode(path.read_bytes(), type=sweep.RunResult)
        else:
            with report_user_errors():
                run = create_run(config)
                versions = run.iterate_versions(process_count, label, keeps_processes=True)
                with contextlib.closing(versions):
                    result = sweep.collect_result(settings, versions)
            # The cause may be temporary, such as a lack of memory.
            if not result.has_failed:
                write_output_file(path, msgspec.json.encode(result))
        results.append(msgspec.structs.replace(result, settings=settings))

    ranked = sweep.rank_results(results, target)
    # The names do not cover the files that the user's code reads.
    shutil.rmtree(runs_directory)
    if math.isinf(ranked[0].compute_accuracy()):
        reason = ranked[0].stall_reason or "its score is not finite"
        raise CommandError(f"every run failed. With {ranked[0].format_settings()}, {reason}")
    target = sweep.choose_target(results) if target is None else target
    winner = _apply_settings(base_table, ranked[0].settings) | {"initial_model": _MODEL_FILE}
    if max_version := configs[results.index(ranked[0])].max_version:
        winner["max_version"] = max_version
    job_id = (
        re.sub(r"[^a-z0-9]+", "-", model_file.stem.lower()).strip("-")[:63] if model_file else ""
    )
    report = {"target": target, "runs": ranked}
    for name, content in {
        "sweep.json": msgspec.json.encode(report),
        "sweep.png": sweep.draw_plot(ranked, target),
        _MODEL_FILE: model,
        "winner.toml": tomli_w.dumps({"jobs": {job_id or "model": winner}}).encode(),
    }.items():
        write_output_file(directory / name, content)
    for result in results:
        if result.stall_reason:
            typer.echo(f"warning: {result.format_settings()}: {result.stall_reason}", err=True)
    if as_json:
        print_json(report | {"directory": str(directory)})
        return
    _print_results(ranked, target)
    typer.echo(f"Plot: {directory / 'sweep.png'}")
    typer.echo(f"Start the first row's job with: rookfl apply {directory / 'winner.toml'}")


def _interrupt_once(*_: object) -> None:
    """A second interruption would break the workers' shutdown, and the exit would hang."""
    for signal_number in signal.SIGINT, signal.SIGTERM:
        signal.signal(signal_number, signal.SIG_IGN)
    raise KeyboardInterrupt


def parse_grid(
    assignments: list[str], table: dict[str, Any], source: str, is_built_in: bool
) -> list[dict[str, object]]:
    """Return the settings of each run."""
    from rookfl.protocol.job_config import convert_job_config
    from rookfl.simulator.model import SgdSettings

    config = convert_job_config(table, source)
    training = (
        msgspec.to_builtins(SgdSettings()) if is_built_in else {}
    ) | config.assigned_training
    present = msgspec.to_builtins(config) | {"training": training}
    axes: dict[str, list[object]] = {}
    for text in assignments:
        key, values = _parse_axis(text, present)
        if key in axes or len({*map(repr, values)}) < len(values):
            raise typer.BadParameter(f"{key} has a repeated option or value", param_hint="--set")
        # Any key is valid in that table, so a misspelled one would give equal runs.
        if key.startswith("training.") and key.partition(".")[2] not in present["training"]:
            known = ", ".join(present["training"])
            raise CommandError(f"{key} is unknown; add it to {source}, or use one of {known}")
        axes[key] = values
    if (count := math.prod(map(len, axes.values()))) > _MAX_RUN_COUNT:
        raise CommandError(f"the grid has {count} runs; the limit is {_MAX_RUN_COUNT}")
    return [dict(zip(axes, values, strict=True)) for values in itertools.product(*axes.values())]


def _parse_axis(text: str, present: dict[str, Any]) -> tuple[str, list[object]]:
    key, separator, values = text.partition("=")
    # An array, a table or a quoted string may contain a comma.
    with contextlib.suppress(ValueError, RecursionError):
        if key.strip() and (items := tomllib.loads(f"items = [{values}]")["items"]):
            return key.strip(), items
    pairs = [parse_assignment(key + separator + item, present) for item in values.split(",")]
    return pairs[0][0], [value for _, value in pairs]


def _apply_settings(table: dict[str, Any], settings: dict[str, object]) -> dict[str, Any]:
    table = copy.deepcopy(table)
    for key, value in settings.items():
        set_value(table, key, value)
    return table


def _convert_table(table: dict[str, Any], source: str, version_count: int | None) -> "JobConfig":
    from rookfl.protocol.job_config import convert_job_config

    if version_count or not table.keys() & {"max_version", "privacy"}:
        table = table | {"max_version": version_count or _DEFAULT_VERSION_COUNT}
    return convert_job_config(table, source)


def _create_built_in_model(corpus_name: str | None, seed: int) -> bytes:
    from rookfl.simulator.model import create_model
    from rookfl.simulator.text.models import ARCHITECTURES
    from rookfl.tensors import encode_tensors

    lstm = ARCHITECTURES["lstm-small"]
    return encode_tensors(lstm.create_model(seed) if corpus_name else create_model("small", seed))


def _list_source_files(functions: Iterable[object]) -> list[Path]:
    """Return the user's imported modules, and those beside them, which a function may import."""
    libraries = sysconfig.get_path("stdlib"), site.getusersitepackages(), *site.getsitepackages()
    names = [getattr(module, "__dict__", {}).get("__file__") for module in [*sys.modules.values()]]
    files = {Path(n) for n in names if isinstance(n, str) and not n.startswith(libraries)}
    directories = {path.parent for path in files if path.is_absolute()}
    for directory in directories:
        files.update(directory.glob("*.py"))
        for package_file in directory.glob("*/__init__.py"):
            files.update(package_file.parent.rglob("*.py"))
    # These count even in an installed package.
    names = [getattr(inspect.getmodule(function), "__file__", None) for function in functions]
    return sorted(files | {Path(name) for name in names if name})


def _print_results(ranked: list["RunResult"], target: float) -> None:
    rows = []
    for result in ranked:
        state = "stalled" if result.stall_reason else "diverged"
        cells = ["failed" if result.has_failed else state, "-", "-", "-"]
        if math.isfinite(accuracy := result.compute_accuracy()):
            worst = result.compute_accuracy(of_worst_group=True)
            cells[:2] = f"{accuracy:.4g}", f"{worst:.4g} ({result.points[-1].worst_group})"
        if point := result.find_target_point(target):
            cells[2:] = str(point.round_count), f"{point.seconds:.0f}"
        rows.append([*map(str, result.settings.values()), *cells])
    headers = "ACCURACY", "WORST_GROUP", "ROUNDS_TO_TARGET", "SECONDS_TO_TARGET"
    print_table([*ranked[0].settings, *headers], rows)
    typer.echo(f"Target: {target:.4g}")
