"""Plans and statements, and their accounting against autodp, which shares no code with OpenDP."""

import itertools
import tomllib

import numpy as np
import pytest
from autodp.mechanism_zoo import ExactGaussianMechanism, GaussianMechanism
from autodp.transformer_zoo import Composition
from msgspec import structs
from typer.testing import CliRunner

from rookfl.cli.common.options import CommandError
from rookfl.cli.main import app
from rookfl.core.config import JobConfig
from rookfl.core.masking.noise_plans import NoiseBudget, NoisePlan, NoiseSeries
from rookfl.core.privacy import accounting, holder_noise, mechanism
from rookfl.core.privacy.statements import NoGuaranteeError, create_statement
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.provenance import Provenance, extend_provenance
from rookfl.core.records.releases import Release, ReleasedModel
from rookfl.core.rounds.privacy_plans import BudgetRequest, SmallFleetError, plan_budget
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.job_config import convert_job_config

# autodp's search for the best order divides by 0 where its objective is flat.
pytestmark = pytest.mark.filterwarnings("ignore:invalid value:RuntimeWarning")


def measure_noise_matrix(monkeypatch, round_count):
    """Return the map from independent noise to the noise that key holders really add."""
    budget = NoiseBudget({"a": NoiseSeries(round_count, 1, 1.0, is_correlated=True)})
    indices = {}

    def draw_unit_vector(key, deviation, count):
        return deviation * np.eye(count, dtype=np.int64)[indices.setdefault(key, len(indices))]

    monkeypatch.setattr(holder_noise, "sample_discrete_gaussian", draw_unit_vector)
    plans = (NoisePlan(budget, "a", index) for index in range(1, round_count + 1))
    return (
        np.array([holder_noise.draw_noise(b"", "", p, 2**24, round_count) for p in plans]) / 2**24
    )


@pytest.mark.parametrize("separation", [1, 3, 5, 12])
@pytest.mark.parametrize(("epsilon", "delta"), [(1, 1e-8), (5, 1e-10)])
def test_autodp_confirms_the_worst_participation(monkeypatch, separation, epsilon, delta):
    config = PrivacyConfig(epsilon, delta, 12, separation)
    account = accounting.open_account(config, has_holder_noise=True)
    strategy = np.linalg.inv(measure_noise_matrix(monkeypatch, 12))
    # Then no choice of directions exceeds equal contributions.
    assert strategy.min() > -1e-6
    sensitivity = max(
        np.linalg.norm(strategy @ pattern)
        for pattern in itertools.product([0, 1], repeat=12)
        if (np.diff(np.flatnonzero(pattern)) >= separation).all()
    )
    deviations = account.noise_multiplier / sensitivity, account.evaluation_multiplier
    # A device of an exclusive budget is in only one of the two series.
    for group in [[x] for x in deviations] if separation == 12 else [deviations]:
        mechanisms = [GaussianMechanism(x, approxDP_off=True) for x in group]
        converted = Composition()(mechanisms, [1] * len(group)).get_approxDP(delta)
        exact = ExactGaussianMechanism(sum(x**-2 for x in group) ** -0.5).get_approxDP(delta)
        assert exact <= converted <= epsilon
        assert converted == pytest.approx(epsilon, rel=0.02)
    spent = accounting.close_account(config, account).spent_epsilon
    budget = accounting.create_noise_budget(config, account)
    assert accounting.compute_budget_epsilon(budget, delta) == pytest.approx(spent, rel=1e-12)


def run_plan(*options):
    return CliRunner().invoke(app, ["privacy", "plan", *map(str, options)], catch_exceptions=False)


def test_plan_is_a_job_file_that_the_fleet_can_finish():
    output = run_plan("--population", 300_000, "--rounds", 100).output
    config = convert_job_config(tomllib.loads(output))
    update_count = 0.6 * config.cohort_size
    assert config.secure_aggregation
    assert 1000 <= config.quorum < update_count
    assert config.privacy.separation * update_count + 4 * config.cohort_size < 300_000
    assert f"{accounting.open_account(config.privacy, True).noise_multiplier:g}" in output


def test_refusal_names_the_smallest_population_that_has_a_plan():
    request = BudgetRequest(1000, 5, 1e-10, round_count=10)
    with pytest.raises(SmallFleetError, match="too small") as refusal:
        plan_budget(request)
    count = int(str(refusal.value).split()[-2].replace(",", ""))
    assert plan_budget(structs.replace(request, population=count)).min_population == count
    with pytest.raises(SmallFleetError):
        plan_budget(structs.replace(request, population=count - 1))


@pytest.mark.parametrize(
    ("option", "value", "message"),
    [
        ("--epsilon", "nan", "epsilon"),
        ("--delta", 1e-5, "one over the population"),
        ("--rounds", 10**9, "round_count"),
        ("--completion-rate", 0, "expected 0.01 to 1"),
        ("--cohort-size", 10**9, "the limit is"),
    ],
)
def test_invalid_plan_is_refused(option, value, message):
    with pytest.raises(CommandError, match=message):
        run_plan("--population", 10**6, option, value)


def create_release(*tables):
    """Each table is that of a finished job, which starts from the previous one."""
    provenance = Provenance()
    for table in tables:
        config, account = convert_job_config(table), None
        if config.privacy:
            account = accounting.open_account(config.privacy, "secure_aggregation" in table)
            account = accounting.close_account(config.privacy, account)
        record = VersionRecord(1, 1, "", "digest", 1, None, None, privacy=account)
        provenance = extend_provenance(provenance, "job", config, record)
    return Release(3, ReleasedModel("job", 1, "digest", 1), provenance=provenance)


def state_rounds(*listed_flags):
    """Return the statement of a secure job after one round per flag, of 12 that it may have."""
    privacy = {"epsilon": 2, "delta": 1e-9, "round_count": 12, "min_separation": 3}
    config = convert_job_config({"privacy": privacy, "secure_aggregation": {}})
    account = accounting.open_account(config.privacy, has_holder_noise=True)
    budget = accounting.create_noise_budget(config.privacy, account)
    for index, is_listed in enumerate(listed_flags, 1):
        noise = NoisePlan(budget, "training", index, is_listed)
        account = mechanism.charge_sum(config, account, noise)
    record = VersionRecord(1, 1, "", "digest", 1, None, None, privacy=account)
    provenance = extend_provenance(Provenance(), "job", config, record)
    return create_statement(Release(1, ReleasedModel("job", 1, "digest", 1), provenance=provenance))


def test_guarantee_against_servers_includes_the_rounds_after_the_release():
    statement = state_rounds(True, True)
    assert statement.epsilon < 1.5 < statement.server_epsilon == 2
    assert "against the training servers, at epsilon 2," in statement.guarantee[-1]


def test_one_round_without_job_budgets_ends_the_guarantee_against_servers():
    statement = state_rounds(True, False, True)
    assert statement.server_epsilon is None
    assert "servers" not in " ".join(statement.guarantee)
    assert "job_budgets" in statement.assumptions[-1]


def test_statement_covers_the_whole_lineage_and_its_weakest_job():
    private = {"privacy": {"epsilon": 2, "delta": 1e-9, "round_count": 3}}
    secure = private | {"secure_aggregation": {}}

    both, mixed = (create_statement(create_release(first, secure)) for first in (secure, private))

    assert (both.epsilon, both.delta) == (mixed.epsilon, mixed.delta) == (4, 2e-9)
    assert "chose its vocabulary, add their epsilon and delta" in both.guarantee[0]
    assert "against the training servers" in both.guarantee[-1]
    assert "servers" not in " ".join(mixed.guarantee)
    assert "saw the devices' updates" in mixed.assumptions[-1]
    for tables, message in [(({}, secure), r"trained with \[privacy\]"), ((), "uploaded model")]:
        with pytest.raises(NoGuaranteeError, match=message):
            create_statement(create_release(*tables))


@pytest.mark.parametrize(("epsilon", "round_count"), [(1, 500), (0.5, 300), (2, 1000)])
def test_plan_of_many_rounds_is_a_valid_job_or_is_refused(epsilon, round_count):
    request = BudgetRequest(40_000_000, epsilon, 1e-10, round_count=round_count)
    try:
        plan = plan_budget(request)
    except SmallFleetError as error:
        assert "lower the number of rounds" in str(error)
    else:
        config = JobConfig(cohort_size=plan.cohort_size, quorum=plan.quorum, privacy=plan.privacy)
        assert config.privacy.round_count == round_count
