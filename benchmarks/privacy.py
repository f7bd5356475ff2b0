"""Measures accuracy against epsilon, on the cluster's `core` functions (docs/privacy.md)."""

import itertools
import json
import statistics
from typing import Annotated

import typer
from msgspec import structs

from benchmarks.accuracy import cases, centralized
from benchmarks.accuracy.in_process import InProcessJob
from benchmarks.accuracy.metrics import summarize_run, summarize_seeds
from rookfl.core.devices.selection import compute_pseudonym
from rookfl.core.privacy.mechanism import decode_state
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.scenario import Distribution, Group, Scenario
from testkit.workers import create_worker_pool

DELTA = 1e-8

_HEAVY_TAILED_GROUP = Group(
    example_count=Distribution(32, sigma=1.4, min=1, max=2048),
    upload_mbit_per_second=Distribution(5, 0.6, 1.12, min=0.5, max=200),
    download_mbit_per_second=Distribution(10, 0.6, 1.12, min=0.5, max=200),
)
CASES = cases.CASES | {
    "heavy-tailed": cases.Case(Scenario(language_seed=7, groups=(_HEAVY_TAILED_GROUP,)))
}


class PrivateJob(InProcessJob):
    """Invites only the phones that the participation limit admits, as the leader does."""

    def draw_invitations(self, round_id, count):
        content = self.latest.blobs.get(self.latest.record.privacy_digest)
        participants = decode_state(content).participants
        drawn_count, eligible = 0, []
        while len(eligible) < count:
            drawn_count += max(count - len(eligible), 250)
            drawn = super().draw_invitations(round_id, drawn_count)
            candidates = {_get_pseudonym(invitation[0]): invitation for invitation in drawn}
            is_eligible = ~participants.find_excluded(candidates)
            eligible = list(itertools.compress(candidates.values(), is_eligible))
        return eligible[:count]

    def get_pseudonym(self, index, phone):
        return _get_pseudonym(phone).hex()

    def sum_updates(self, round_id, plan, invitations, *arguments):
        accumulator = super().sum_updates(round_id, plan, invitations, *arguments)
        for index, entry in accumulator.entries.items():
            pseudonym = self.get_pseudonym(index, invitations[int(index)][0])
            accumulator.entries[index] = structs.replace(entry, pseudonym=pseudonym)
        return accumulator


def _get_pseudonym(phone):
    return compute_pseudonym(b"", 0, phone.device_id, has_tag=True)


def create_job_table(cohort_size, fine_tune=False, is_secure=False, **privacy):
    privacy = {"delta": DELTA} | privacy
    table = {"cohort_size": cohort_size, "quorum": cohort_size // 2, "privacy": privacy}
    if is_secure:
        table["secure_aggregation"] = {}
    return table | {"optimizer": {"fine_tune": fine_tune}}


def run_private_job(case, table, split="test", preset="small", initial_model=None):
    """Return the attempts until the budget is spent. `table` is the contents of `job.toml`."""
    config = convert_job_config(table)
    job, attempts = PrivateJob(case, config, split, preset, initial_model), []
    while sum(a.accuracies is not None for a in attempts) < config.privacy.round_count:
        attempts.append(job.run_attempt(len(attempts) + 1))
    return attempts


def run_benchmark(
    epsilons: Annotated[list[float], typer.Argument()],
    scenario: Annotated[str, typer.Option(help=f"One of {', '.join(CASES)}.")] = "default",
    seed_count: Annotated[int, typer.Option("--seeds", min=1)] = 5,
    round_count: Annotated[int, typer.Option("--rounds", min=5)] = 200,
    min_separation: int | None = None,
    cohort_size: int = 6000,
    fine_tune: Annotated[bool, typer.Option(help="Do not declare the random start.")] = False,
    delta: float = DELTA,
    is_secure: Annotated[bool, typer.Option("--secure", help="The key holders add noise.")] = False,
) -> None:
    """Train with a budget and a declared random start, and print one line of JSON per epsilon."""
    case = CASES[scenario]
    with create_worker_pool() as executor:
        futures = {}
        for epsilon in epsilons:
            table = create_job_table(
                cohort_size,
                fine_tune,
                is_secure,
                epsilon=epsilon,
                delta=delta,
                round_count=round_count,
                min_separation=min_separation,
            )
            futures[epsilon] = [
                executor.submit(run_private_job, case.replace_seed(seed), table)
                for seed in range(1, seed_count + 1)
            ]
        candidates = centralized.submit_baselines(executor, case.scenario)
        baseline = centralized.select_baseline(candidates)["test"]
        for epsilon in epsilons:
            runs = [future.result() for future in futures[epsilon]]
            summary = structs.asdict(summarize_seeds(runs, baseline))
            summary["centralized_accuracy"] = statistics.fmean(baseline)
            report = {name: round(value, 2) for name, value in summary.items()}
            by_seed = [round(summarize_run(run, baseline).accuracy, 2) for run in runs]
            print(json.dumps({"epsilon": epsilon, **report, "accuracies": by_seed}), flush=True)


if __name__ == "__main__":
    typer.run(run_benchmark)
