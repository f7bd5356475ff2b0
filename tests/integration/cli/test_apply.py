"""`rookfl apply` on a real cluster."""

import json
import re
import secrets
import shutil
import string
from pathlib import Path

import pytest
import tomli_w

from rookfl.client import OperatorClient, RetryableError
from rookfl.core.config import MANAGED_KEYS, JobConfig
from rookfl.core.settings.targeting import TargetingConfig
from rookfl.protocol.job_config import export_table
from testkit.clusters import create_operator
from testkit.deployment import run_rookfl
from testkit.jobs import INITIAL_MODEL, Job, create_config, encode_values
from testkit.regressions import run_rounds

GUIDE = Path(__file__).parents[3] / "docs/portfolios.md"


class Portfolio:
    """Replaces `@` in a file by a prefix, because other tests share the cluster."""

    def __init__(self, cluster, operator, directory):
        self.cluster, self.operator = cluster, operator
        self.path, self.prefix = directory / "portfolio.toml", f"p{secrets.token_hex(3)}-"
        (directory / "model.safetensors").write_bytes(encode_values(INITIAL_MODEL))
        example = re.search(r"```toml\n(.*?)```", GUIDE.read_text(), re.DOTALL)[1]
        self.example = example.replace("[jobs.", "[jobs.@").replace('"keyboard"', '"@keyboard"')

    async def apply_text(self, text, *arguments, expected_code=0):
        self.path.write_text(text.replace("@", self.prefix))
        command = "apply", str(self.path), f"--cluster={self.cluster.directory}", *arguments
        return (await run_rookfl(*command, expected_code=expected_code)).replace(self.prefix, "")

    async def read_configs(self):
        return {
            job.job_id.removeprefix(self.prefix): job.next_config or job.config
            for job in await self.operator.list_jobs()
            if job.job_id.startswith(self.prefix)
        }


def remove_unset(table):
    """TOML has no null."""
    return {
        key: remove_unset(value) if isinstance(value, dict) else value
        for key, value in table.items()
        if value is not None and key not in MANAGED_KEYS
    }


@pytest.fixture
async def portfolio(cluster, transport, tmp_path):
    portfolio = Portfolio(cluster, create_operator(cluster, transport), tmp_path)
    yield portfolio
    for name in await portfolio.read_configs():
        await portfolio.operator.stop_job(portfolio.prefix + name)


async def test_file_creates_and_updates_jobs_and_deletes_none(portfolio):
    output = await portfolio.apply_text(portfolio.example, "--dry-run")
    assert re.findall(r"^create +(\S+)", output, re.MULTILINE) == ["keyboard", "en", "en-gb"]
    assert await portfolio.read_configs() == {}

    await portfolio.apply_text(portfolio.example)
    configs = await portfolio.read_configs()
    sizes = {name: config.cohort_size for name, config in configs.items()}
    assert sizes == {"keyboard": 600, "en": 6000, "en-gb": 600}
    (portfolio.path.parent / "model.safetensors").unlink()
    assert (await portfolio.apply_text(portfolio.example)).split()[::2] == ["unchanged"] * 3

    (portfolio.path.parent / "old").write_text("a\nb\n")
    (portfolio.path.parent / "new").write_text("b\nc\na\n")
    # The new job takes a locale that a job later in the file gives up.
    text = """
        [defaults]
        cohort_size = 600
        targeting.entry_job = "@keyboard"
        [jobs.@british]
        source = {job_id = "@en", version = 0, old_vocabulary_file = "old", vocabulary_file = "new"}
        targeting.locales = ["en-GB"]
        [jobs.@en-gb]
        targeting.locales = ["en-IE"]
        [jobs.@en]
        targeting.locales = ["en"]
    """
    output = await portfolio.apply_text(text, "--dry-run")
    assert 'targeting.locales: ["en-gb"] -> ["en-ie"]' in output
    assert "priority: 30 -> 10" in output
    assert await portfolio.read_configs() == configs

    await portfolio.operator.pause_job(portfolio.prefix + "en")
    await portfolio.apply_text(text)
    (portfolio.path.parent / "new").unlink()
    changed = await portfolio.read_configs()
    assert changed["keyboard"] == configs["keyboard"]
    assert (changed["en"].cohort_size, changed["en"].quorum) == (600, 300)
    assert changed["british"].targeting.locales == ("en-gb",)
    assert (await portfolio.operator.get_job(portfolio.prefix + "en")).state == "paused"
    steps = json.loads(await portfolio.apply_text(text, "--json"))
    assert [(step["is_new"], step["changes"]) for step in steps] == [(False, {})] * 3


async def test_invalid_last_job_changes_nothing(portfolio):
    await portfolio.apply_text(portfolio.example)
    configs = await portfolio.read_configs()
    (portfolio.path.parent / "damaged.safetensors").write_bytes(b"damaged")
    valid_change = portfolio.example.replace("priority = 30", "priority = 31")
    new_job = '[jobs.@de]\ntargeting.locales = ["de"]\n'
    # The model has two rows.
    for name, content in {"old": "a\nb\n", "repeated": "a\na\n", "disjoint": "c\n"}.items():
        (portfolio.path.parent / name).write_text(content)
    source = 'source = {job_id = "@en", version = 0, old_vocabulary_file = "old", vocabulary_file ='
    exchange = valid_change.replace('["en"]', "X").replace('["en-GB"]', '["en"]')
    for text, expected in [
        (valid_change + "control_variates = true", "jobs.en-gb: control_variates is fixed"),
        (valid_change + 'frozen_tensors = ["absent"]', "jobs.en-gb: no tensor matches"),
        (valid_change + '[jobs.@de]\ntargeting.locales = ["en"]', "targeting overlaps"),
        (valid_change + new_job + 'targeting.entry_job = "absent"', "jobs.de: targeting.entry_job"),
        (valid_change + new_job + 'initial_model = "absent"', "jobs.de: initial_model"),
        (valid_change + new_job + 'initial_model = "damaged.safetensors"', "jobs.de: initial_m"),
        (valid_change + new_job + 'source = {job_id = "@en", version = 9}', "jobs.de: "),
        (valid_change + new_job + source + '"absent"}', "jobs.de: source.vocabulary_file"),
        (valid_change + new_job + source + '"repeated"}', "the word 'a' more than once"),
        (valid_change + new_job + source + '"disjoint"}', "jobs.de: source: the old and the new"),
        (valid_change + new_job + "secure_aggregation = {}", "needs key holders"),
        (exchange.replace("X", '["en-GB"]'), "the jobs en, en-gb needs what another"),
    ]:
        assert expected in await portfolio.apply_text(text, expected_code=1)
        assert await portfolio.read_configs() == configs


async def test_job_starts_from_a_version_that_the_same_file_prunes(portfolio, transport):
    job = Job(portfolio.cluster, transport)
    job.job_id = portfolio.prefix + "old"
    config = create_config(
        1,
        1,
        verifiable_version_count=1,
        targeting=TargetingConfig(experiment=job.job_id, arm=(0, 100)),
    )
    await job.create(config)
    await run_rounds(job, 8)
    await job.operator.pause_job(job.job_id)
    table = remove_unset(export_table(config)) | {
        "retention": {"recent_version_count": 4, "versions_per_doubling": 0}
    }
    trial = {"source": {"job_id": job.job_id, "version": 1}}

    # The new job needs the arm that the pruning update gives up.
    arms = {"arm": [0, 50]}, {"arm": [50, 100]}
    jobs = {
        "@old": table | {"targeting": table["targeting"] | arms[0]},
        "@trial": trial | {"targeting": table["targeting"] | arms[1]},
    }
    # A warning of a full disk may follow.
    output = await portfolio.apply_text(tomli_w.dumps({"jobs": jobs}), "--json")
    lines = [line for line in output.splitlines() if not line.startswith("warning: ")]
    steps = json.loads("\n".join(lines))
    assert [(step["job_id"], *step["changes"]) for step in steps] == [
        ("old", "targeting"),
        ("trial",),
        ("old", "retention"),
    ]
    created = await portfolio.operator.get_job(portfolio.prefix + "trial")
    source = await portfolio.operator.get_version(job.job_id, 1)
    assert created.latest.model_digest == source.model_digest
    assert (await portfolio.operator.get_job(job.job_id)).first_model_version > 1


async def test_routes_that_overflow_the_entry_job_are_refused_before_any_write(portfolio):
    versions = [f"{index}.{'0' * 55}" for index in range(60)]
    defaults = {"initial_model": "model.safetensors"}
    defaults["targeting"] = {"entry_job": "@keyboard", "excluded_app_versions": versions}
    locales = [f"q{first}{second}" for first in "ab" for second in string.ascii_lowercase]
    jobs = {f"@{name}": {"targeting": {"locales": [name]}} for name in locales}
    text = tomli_w.dumps({"defaults": defaults, "jobs": {"@keyboard": {}, **jobs}})
    output = await portfolio.apply_text(text, expected_code=1)
    assert "routed jobs' targeting of job 'keyboard'" in output and "limit is 131072" in output
    assert await portfolio.read_configs() == {}


async def test_plan_needs_disk_space_for_all_new_models(portfolio, transport):
    arguments = portfolio.cluster.operator_urls, portfolio.cluster.operator_token, transport
    operator = OperatorClient(*arguments, retry_timeout_seconds=1)
    configs = {f"{portfolio.prefix}{index}": JobConfig() for index in range(100)}
    model_size = shutil.disk_usage(portfolio.cluster.directory).free // 50
    assert await operator.plan_portfolio(configs, model_sizes={next(iter(configs)): model_size})
    with pytest.raises(RetryableError, match="above min_free_disk_bytes"):
        await operator.plan_portfolio(configs, model_sizes=dict.fromkeys(configs, model_size))
