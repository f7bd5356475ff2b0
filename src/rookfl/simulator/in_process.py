"""Trains a job without a cluster, on a virtual clock (docs/tuning.md)."""

from collections.abc import Generator, Iterator, Mapping, Sized
from concurrent.futures import BrokenExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from msgspec import structs
from rich.console import Console
from rich.progress import track

from rookfl.client.model_files import read_model_file
from rookfl.core.config import JobConfig
from rookfl.core.records.evaluation import Evaluation
from rookfl.core.tensor_roles import select_tensors
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.model import check_model, parse_sgd_settings
from rookfl.simulator.population import create_population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.scoring import Scorer, ScoringFunction, compute_mean_score
from rookfl.simulator.text.corpus import find_recorded_vocabulary
from rookfl.simulator.text.models import find_architecture, find_vocabulary
from rookfl.simulator.trainers import Trainer, TrainingFunctionError, UserFunction, import_function
from rookfl.simulator.virtual.fleet import Fleet, FleetTask, call_with_seed
from rookfl.simulator.virtual.job import Attempt
from rookfl.simulator.virtual.parallel import ParallelJob, Workers
from rookfl.system.serialization.config_files import ConfigError
from rookfl.tensors import Tensors, count_parameters, encode_tensors, get_metadata, get_schema
from rookfl.tensors.control_variates import split_controls
from rookfl.tensors.layer_names import LAYER_NAMES_KEY, get_layer_names, record_layer_names
from rookfl.tensors.model_import import import_model

# From a close to the next assignment, on one machine.
_GAP_SECONDS = 1.0
_MAX_ABANDONED_COUNT = 10


class StalledJobError(Exception):
    """The job's settings and phones give no further version."""


@dataclass(frozen=True)
class SimulatedVersion:
    """The rounds, seconds and bytes are totals since the start, with abandoned attempts."""

    version: int
    round_count: int
    seconds: float
    phone_bytes: float
    update_count: int
    # What the round's phones reported for the previous version.
    metrics: Evaluation
    # Empty without a scoring function.
    scores: dict[str, float]
    model: Tensors = field(repr=False)

    @property
    def mean_score(self) -> float:
        return compute_mean_score(self.scores)


def simulate_job(
    model: str | Path | bytes | Tensors,
    train: UserFunction | None,
    data_by_user: Mapping[str, Sized] | None,
    config: JobConfig | dict[str, Any],
    scenario: Scenario | None = None,
    seed: int | None = None,
    *,
    score: ScoringFunction | None = None,
    corpus: str | None = None,
    process_count: int | None = None,
    show_progress: bool = True,
) -> list[SimulatedVersion]:
    """Return each version from 1 until the job finishes. Equal arguments give equal bytes.

    `train(model, settings, data)` is an SDK training function that also gets one user's data.
    Without `data_by_user`, `data` is a simulated phone, which has a passage of `corpus`, if any.
    Without `train`, the phones train a built-in model. `seed` replaces the scenario's.
    Raises `ConfigError`, `InvalidModelError`, `TrainingFunctionError` or `StalledJobError`.
    """
    run = JobRun(model, train, data_by_user, config, scenario, seed, score=score, corpus=corpus)
    return list(run.iterate_versions(process_count, "Training" if show_progress else None))


class JobRun:
    """Checks the arguments of `simulate_job`, and trains nothing until `iterate_versions`."""

    def __init__(
        self,
        model: str | Path | bytes | Tensors,
        train: UserFunction | None,
        data_by_user: Mapping[str, Sized] | None,
        config: JobConfig | dict[str, Any],
        scenario: Scenario | None = None,
        seed: int | None = None,
        *,
        score: ScoringFunction | None = None,
        corpus: str | None = None,
    ) -> None:
        config = config if isinstance(config, JobConfig) else convert_job_config(config)
        if config.query:
            raise ConfigError("a query needs a cluster; use `rookfl simulate --query`")
        self.version_count = _count_versions(config)
        scenario = scenario or Scenario()
        scenario = scenario if seed is None else structs.replace(scenario, seed=seed)
        if not train and scenario.training_function:
            train = import_function(scenario.training_function)
        if data_by_user is not None and (corpus or not train):
            raise ConfigError("data_by_user needs a training function, and excludes corpus")
        content = _encode_model(model)
        tensors = import_model(content)
        vocabulary = find_recorded_vocabulary(get_metadata(content)) if corpus else None
        if not train:
            parse_sgd_settings(config.assigned_training)
            if corpus:
                architecture = find_architecture(tensors)
                vocabulary = find_vocabulary(architecture, get_metadata(content))
            else:
                check_model(tensors)
        population = create_population(scenario, corpus, vocabulary)
        self._fleet = Fleet(population, config, data_by_user)
        if self._fleet.size < config.cohort_size:
            raise ConfigError(
                f"cohort_size ({config.cohort_size}) exceeds the {self._fleet.size} users with data"
            )
        scorer = Scorer(population, score) if score or not train else None
        self._task = FleetTask(Trainer(population, train), scorer, config)
        self._task.metadata = metadata = get_metadata(content)
        if not isinstance(model, str | Path | bytes):
            self._task.metadata = {LAYER_NAMES_KEY: get_layer_names(model) or ""}
        job = ParallelJob(config, tensors, self._fleet, self._task, scenario.seed, metadata)
        self._task.frozen_tensors = select_tensors(job.roles, "frozen")
        size = scenario.emulated_model_size or 4 * count_parameters(get_schema(job.model))
        job.timeline.parameter_count, job.timeline.gap_seconds = max(1, size // 4), _GAP_SECONDS
        self._job = job

    def iterate_versions(
        self,
        process_count: int | None = None,
        progress_label: str | None = None,
        *,
        keeps_processes: bool = False,
    ) -> Generator[SimulatedVersion, None, None]:
        """Call this once. Set `keeps_processes` only if the next run has the same code."""
        self._job.workers = workers = Workers(self._task, process_count)
        is_complete = False
        try:
            yield from track(
                self._iterate_scored_versions(workers),
                progress_label or "",
                self.version_count,
                console=Console(stderr=True),
                transient=True,
                disable=progress_label is None,
            )
            is_complete = True
        except BrokenExecutor as error:
            message = f"a process that trains or scores has failed: {error}"
            raise TrainingFunctionError(message) from error
        finally:
            workers.close(keeps_processes=keeps_processes and is_complete)

    def _iterate_scored_versions(self, workers: Workers) -> Iterator[SimulatedVersion]:
        job, attempts, previous, future = self._job, list[Attempt](), None, None
        for _ in range(self.version_count):
            self._publish_version(attempts)
            if previous:
                yield _add_scores(previous, future)
            model = split_controls(job.model)[0]
            record_layer_names(model, self._task.metadata)
            future = (
                workers.submit_call(_score_model, model, job.seed) if self._task.scorer else None
            )
            previous = SimulatedVersion(
                version=job.manifest.version,
                round_count=len(attempts),
                seconds=job.timeline.now,
                phone_bytes=sum(attempt.phone_bytes for attempt in attempts),
                update_count=attempts[-1].update_count,
                metrics=job.manifest.evaluation,
                scores={},
                model=model,
            )
        if previous:
            yield _add_scores(previous, future)

    def _publish_version(self, attempts: list[Attempt]) -> None:
        job = self._job
        for _ in range(_MAX_ABANDONED_COUNT):
            self._fleet.seconds = job.timeline.now
            attempts.append(job.run_attempt(len(attempts) + 1))
            if attempts[-1].accuracies is not None:
                self._fleet.record_publication()
                return
        raise StalledJobError(
            f"{_MAX_ABANDONED_COUNT} attempts at version {job.manifest.version + 1} were "
            f"abandoned. The last invited {attempts[-1].invited_count} phones: "
            f"{job.last_round and job.last_round.abandon_reason}"
        )


def _count_versions(config: JobConfig) -> int:
    if config.source:
        raise ConfigError("source names a job of a cluster; omit it, and pass the model instead")
    limits = [config.max_version, config.privacy.round_count if config.privacy else None]
    if not any(limits):
        raise ConfigError("the job has no max_version, so it would never finish")
    return min(filter(None, limits))


def _encode_model(model: str | Path | bytes | Tensors) -> bytes:
    if isinstance(model, str | Path):
        return read_model_file(model)
    return model if isinstance(model, bytes) else encode_tensors(model)


def _score_model(task: FleetTask, model: Tensors, seed: int) -> dict[str, float]:
    assert task.scorer
    record_layer_names(model, task.metadata)
    return call_with_seed(seed, task.scorer.score_model, model)


def _add_scores(version: SimulatedVersion, future: Any) -> SimulatedVersion:
    version.scores.update(future.result() if future else {})
    return version
