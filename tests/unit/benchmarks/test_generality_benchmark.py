import msgspec
import numpy as np
import pytest
import torch
import typer
from msgspec.structs import replace
from threadpoolctl import threadpool_limits
from torch.nn import functional
from typer.testing import CliRunner

from benchmarks.generality import __main__ as benchmark
from benchmarks.generality import architectures, report
from benchmarks.generality.cases import generate_cases, omit_link_classes
from benchmarks.generality.centralized import create_initial_model
from benchmarks.generality.dataset import HeldOutSet, get_dataset
from benchmarks.generality.merge import merge_results
from benchmarks.generality.runs import Run
from benchmarks.generality.task import CaseTask, count_steps, iterate_batches, train_models
from benchmarks.generality.variants import FaultyTask, OracleTask
from rookfl.simulator.model import SgdSettings
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.tensors import flatten_tensors

(CASE,) = generate_cases(1, ["slow-text-2-*"])
CASE = replace(CASE, scenario=replace(CASE.scenario, population_size=2000, available_count=2000))
GROUPED_FAMILIES = ["fleets-*", "home-links-*", "heavy-typists-*", "tiers-*", "mixed-writers-*"]


@pytest.fixture(autouse=True)
def limit_threads():
    with threadpool_limits(1):
        yield


@pytest.mark.parametrize("seed", range(20))
def test_every_seed_gives_40_valid_cases_with_dialect_dependent_dropout(seed):
    cases = generate_cases(seed)
    assert len({case.name for case in cases}) >= 40
    assert {case.architecture for case in cases} == architectures.ARCHITECTURES.keys()
    assert cases == generate_cases(seed)
    assert not set(cases) & set(generate_cases(seed + 1))
    for scenario in (case.scenario for case in cases):
        assert msgspec.convert(msgspec.to_builtins(scenario), Scenario) == scenario
        rates, shares = zip(*((g.dropout.rate, g.share) for g in scenario.groups), strict=True)
        assert np.average(rates, weights=shares) >= 0.4
    for case in set(cases) - set(generate_cases(seed, GROUPED_FAMILIES)):
        assert all(g.dropout.quality_slope * g.quality_spread > 1 for g in case.scenario.groups)


@pytest.mark.parametrize("seed", range(3))
def test_fleet_dropout_is_at_least_40_percent_and_depends_on_dialect(seed):
    for case in generate_cases(seed, ["fleets-*", "home-links-0-*", "heavy-*-0-*", "tiers-0-*"]):
        phones = list(map(Population(case.scenario).derive_phone, range(5000)))
        dialects = [phone.dialect for phone in phones]
        probabilities = [phone.dropout_probability for phone in phones]
        assert np.mean(probabilities) >= 0.4
        assert np.ptp(np.bincount(dialects, probabilities) / np.bincount(dialects)) > 0.2


@pytest.mark.parametrize("architecture", architectures.ARCHITECTURES)
def test_batched_training_equals_pytorch_sgd_on_each_phone(architecture):
    case = replace(CASE, architecture=architecture)
    base = create_initial_model(case)
    # Each step is one epoch, so the order of a phone's examples has no effect.
    settings = SgdSettings(learning_rate=0.1, epoch_count=3, proximal_mu=0.5)
    examples = np.random.default_rng(0).integers(48, size=(21, 3))
    starts, counts = np.array([0, 5]), np.array([5, 16])
    batches = iterate_batches(examples, starts, counts, np.array([3, 40]), settings)
    deltas, metrics = train_models(case, base, batches, settings)

    for index, rows in enumerate(torch.from_numpy(examples).split(counts.tolist())):
        parameters, origins = (architectures.replicate_model(base) for _ in range(2))
        names, losses = architectures.select_trained_names(base), []
        optimizer = torch.optim.SGD([parameters[name].requires_grad_() for name in names], 0.1)
        for _ in range(3):
            logits = architectures.compute_logits(case, parameters, rows[None, :, :2])[0]
            losses.append(functional.cross_entropy(logits, rows[:, 2]))
            distance = sum(((parameters[name] - origins[name]) ** 2).sum() for name in names)
            optimizer.zero_grad()
            (losses[-1] + 0.5 / 2 * distance).backward()
            optimizer.step()
        expected = {name: (parameters[name] - origins[name]).detach().numpy() for name in base}
        np.testing.assert_allclose(deltas[index], flatten_tensors(expected), atol=1e-5)
        assert metrics[index]["loss"] == pytest.approx(losses[0].item(), rel=1e-5)


def test_one_epoch_reads_each_example_of_each_phone_once():
    starts, counts = np.array([0, 33]), np.array([33, 47])
    examples = np.arange(80)[:, None].repeat(3, axis=1)
    batches = list(iterate_batches(examples, starts, counts, np.array([7, 99]), SgdSettings()))
    for index, expected in enumerate([range(33), range(33, 80)]):
        values = torch.cat([rows[index, weights[index] > 0, 0] for rows, weights in batches])
        assert sorted(values.tolist()) == list(expected)


def test_held_out_set_scores_each_dialect_by_its_own_examples():
    held_out_set = HeldOutSet([np.array([[1, 2, 3], [1, 2, 4]]), np.array([[1, 2, 3], [0, 5, 6]])])
    assert held_out_set.contexts.tolist() == [[0, 5], [1, 2]]
    assert held_out_set.score_predictions(np.array([6, 3])) == [50, 100]


def train_cohort(task):
    invitations = get_dataset(CASE.scenario).draw_invitations(1, 1000)
    return invitations, sorted(task.train_phones(create_initial_model(CASE), {}, invitations, 1))


def test_a_twentieth_of_the_phones_are_faulty_and_the_others_unchanged():
    honest, faulty = (
        np.array([update.delta for update in train_cohort(task)[1]])
        for task in (CaseTask(CASE, "test"), FaultyTask(CASE, "test", "flipped"))
    )
    is_faulty = (honest != faulty).any(axis=1)
    assert is_faulty.mean() == pytest.approx(0.05, abs=0.02)
    np.testing.assert_array_equal(faulty[is_faulty], -honest[is_faulty])


def test_dialect_oracle_gives_the_steps_of_every_dialect_an_equal_weight():
    invitations, updates = train_cohort(OracleTask(CASE, "test", "dialect-oracle"))
    dialects, counts = np.array(
        [(phone.dialect, phone.example_count) for phone, *_ in invitations]
    ).T
    weights = count_steps(counts, SgdSettings()) * [update.example_count for update in updates]
    totals = np.bincount(dialects, weights)
    np.testing.assert_allclose(totals, totals.mean(), rtol=0.01)


def test_gap_is_of_the_worst_of_the_last_10_versions_and_the_deficit_of_their_mean():
    curves = {"default": [0, 46] + [50] * 9, "fedadam": [50] * 11, "noise": [49.5] * 11}
    runs = {arm: Run(curve, 1, 40) for arm, curve in curves.items()}
    assert report.summarize_cases({"case": report.CaseResult(50, 49, False, runs)}) == {
        "case_count": 1,
        "max_pooled_gap": -1,
        "max_gap": 4,
        "max_deficit_to_fedadam": 0.4,
        "max_faulty_phone_cost": 0.1,
        "max_drop_below_start": None,
        "failed_cases": ["case"],
        "pooled_gap_failed_cases": [],
        "oracle_failed_cases": [],
    }


def test_case_that_the_oracle_fails_too_is_listed_and_counted():
    def create_result(*accuracies):
        runs = [Run([accuracy] * 5, 1, 40) for accuracy in accuracies]
        arms = "default", report.ORACLE_ARM
        return report.CaseResult(50, 50, False, dict(zip(arms, runs, strict=True)))

    summary = report.summarize_cases({"a": create_result(46, 49), "b": create_result(40, 46)})
    assert summary["max_pooled_gap"] == 10
    assert summary["pooled_gap_failed_cases"] == summary["failed_cases"] == ["a", "b"]
    assert summary["oracle_failed_cases"] == ["b"]


@pytest.mark.parametrize(("accuracy", "exit_code"), [(48, 0), (46, 1)])
def test_exit_code_is_1_if_a_case_misses(tmp_path, monkeypatch, accuracy, exit_code):
    result = report.CaseResult(50.0, 50.0, False, {"default": Run([float(accuracy)] * 5, 1.0, 40)})
    monkeypatch.setattr(benchmark, "iterate_results", lambda *_: [(CASE, result)])
    path = str(tmp_path / "results.json")
    for command, arguments in (
        (benchmark.run_benchmark, ["--output", path]),
        (merge_results, [path]),
    ):
        app = typer.Typer()
        app.command()(command)
        assert CliRunner().invoke(app, arguments, catch_exceptions=False).exit_code == exit_code


def test_every_second_case_omits_the_link_class_whichever_are_selected():
    cases = omit_link_classes(generate_cases(1))
    assert cases[::2] == generate_cases(1)[::2]
    assert omit_link_classes(generate_cases(1, ["hidden-0-*"])) == [cases[5]]
    for case in cases[1::14]:
        phones = map(Population(case.scenario).derive_phone, range(50))
        assert len({phone.link_class for phone in phones}) == 1
