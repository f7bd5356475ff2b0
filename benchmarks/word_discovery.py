"""Finds the built-in corpus's most widely held unknown words with a query on a local cluster.

    python -m benchmarks.word_discovery [--cohort-size 65000] [--vocabulary-source speeches]

`recall` is the reported share of the 100 words that most phones hold, dropouts included.
`precision` is the share of the reported words that at least 0.05% of the phones hold, and
`top_overlap` that of the 100 first reported words which are among those 100. The last line is JSON.
"""

import asyncio
import json
import random
import string
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rookfl.client import HttpTransport, issue_enrolled_token
from rookfl.core.config import JobConfig, QueryConfig
from rookfl.core.masking.endorsements import ListedUpdate
from rookfl.core.secure.answers import read_query_state
from rookfl.protocol.secure.reports import create_report
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.simulation import Simulation
from rookfl.simulator.text.corpus import create_corpus, load_corpus
from rookfl.simulator.text.phones import WRITER_GROUP, list_query_values
from rookfl.simulator.text.sources import read_packaged_records
from testkit.clusters import create_operator, start_cluster, verify_history

JOB_ID = "new-words"
VOCABULARY_SIZE = 2000
TOP_COUNT = 100
MIN_HOLDER_SHARE = 0.0005

_PLANTED_COUNT = 500
_SAMPLED_PHONE_COUNT = 400_000
_TIMEOUT_SECONDS = 900
_TOKEN_DEVICE_ID = "phone-10000000"


def write_corpus(path, vocabulary_source, seed):
    """Plant each of some random strings once. Return them, and the vocabulary."""
    records, generator = list(read_packaged_records()), random.Random(seed)
    known = [record for record in records if vocabulary_source in (None, record.source)]
    vocabulary = tuple(create_corpus(known, VOCABULARY_SIZE).vocabulary)
    planted = {
        index: "".join(generator.choices(string.ascii_lowercase, k=8))
        for index in generator.sample(range(len(records)), _PLANTED_COUNT)
    }
    with path.open("w") as output:
        for index, record in enumerate(records):
            text = f"{planted.get(index, '')} {record.text}"
            print(json.dumps(record._asdict() | {"text": text}), file=output)
    return set(planted.values()), vocabulary


def measure_shares(population, query):
    """Return the share of the phones that hold each unknown word."""
    counts = Counter()
    for phone in map(population.derive_phone, range(_SAMPLED_PHONE_COUNT)):
        counts.update(set(list_query_values(query, population, phone)))
    return {word: count / _SAMPLED_PHONE_COUNT for word, count in counts.most_common()}


def score_words(words, shares):
    """Both are in descending order."""
    top_words = set(list(shares)[:TOP_COUNT])
    held_count = sum(shares.get(word, 0) >= MIN_HOLDER_SHARE for word in words)
    return {
        "word_count": len(words),
        "recall": len(top_words.intersection(words)) / TOP_COUNT,
        "precision": round(held_count / max(1, len(words)), 4),
        "top_overlap": len(top_words.intersection(words[:TOP_COUNT])) / TOP_COUNT,
    }


def measure_report_size(cluster, descriptor):
    key = Ed25519PrivateKey.generate()
    public_key = key.public_key().public_bytes_raw()
    token = issue_enrolled_token(cluster.enrollment_key, _TOKEN_DEVICE_ID, public_key)
    values = np.zeros(descriptor.value_count, np.int32)
    return len(
        create_report(descriptor, ListedUpdate("0" * 32, 0, 1), values, values[:0], token, key)
    )


async def run_query(cluster, config, simulation):
    """Return the reported words, every string that a server has decoded, and the costs."""
    async with HttpTransport() as transport, asyncio.TaskGroup() as tasks:
        operator, started_at = create_operator(cluster, transport), time.monotonic()
        await operator.create_job(JOB_ID, config)
        simulation_task = tasks.create_task(simulation.run())
        for version in range(1, len(config.query.stages) + 1):
            await operator.wait_for_version(JOB_ID, version, _TIMEOUT_SECONDS)
            rounds = (await operator.get_job(JOB_ID)).ended_rounds
            last = rounds[-1]
            print(
                f"{time.monotonic() - started_at:.0f} s: round {last.round_id} has "
                f"{last.update_count} of {last.invited_count}; selection "
                f"{last.selection_seconds:.0f} s, open {last.closed_at - last.opened_at:.0f} s, "
                f"publication {last.phase_started_at - last.closed_at:.0f} s",
                flush=True,
            )
        result = await operator.get_query_result(JOB_ID)
        seconds = time.monotonic() - started_at
        simulation_task.cancel()
        states = [read_query_state(await operator.get_model(JOB_ID, n + 1)) for n in range(version)]
        descriptor = (await operator.get_manifest(JOB_ID, 1)).secure.descriptor
        answer_count = sum(round_.update_count for round_ in rounds)
        invitation_count = sum(round_.invited_count for round_ in rounds)
        costs = {
            "seconds": round(seconds, 1),
            "participant_count": answer_count,
            "invitation_count": invitation_count,
            "dropout_percent": round(100 * (1 - answer_count / invitation_count), 1),
            "max_upload_bytes": measure_report_size(cluster, descriptor),
            # With the repeated uploads, and the incomplete ones of dropouts.
            "uploaded_bytes_per_invitation": simulation.get_counters().uploaded_bytes
            // invitation_count,
            "is_verified": await verify_history(operator, JOB_ID, version),
        }
    return [row.label for row in result.rows], {w for s in states for w in s.words}, costs


def run_benchmark(
    cohort_size: Annotated[int, typer.Option(min=100, max=65_536)] = 65_000,
    epsilon: float = 1.0,
    vocabulary_source: Annotated[
        str | None, typer.Option(help="chat, plays or speeches. Default: the whole corpus.")
    ] = None,
    aggregator_count: Annotated[int, typer.Option(min=2)] = 12,
    process_count: Annotated[int, typer.Option(min=1)] = 16,
    seed: int = 1,
) -> None:
    query = QueryConfig("heavy-hitters", epsilon)
    config = JobConfig(
        query=query,
        cohort_size=cohort_size,
        max_cohort_size=cohort_size,
        quorum=int(0.4 * cohort_size),
        # Every available phone is a candidate, and another replaces it after its round.
        check_in_period_seconds=0,
    )
    available_count = int(1.02 * cohort_size)
    scenario = Scenario(
        seed, available_count=available_count, ramp_up_seconds=10, groups=(WRITER_GROUP,)
    )
    with tempfile.TemporaryDirectory(prefix="rookfl-corpus-") as directory:
        corpus_name = str(path := Path(directory, "corpus.jsonl"))
        planted, vocabulary = write_corpus(path, vocabulary_source, seed)
        population = Population(scenario, load_corpus(corpus_name, vocabulary))
        with start_cluster(
            aggregator_count, use_key_holders=True, node_timeout_seconds=10.0
        ) as cluster:
            target = Target(
                cluster.device_urls, JOB_ID, cluster.enrollment_key, query_names=(JOB_ID,)
            )
            simulation = Simulation(scenario, target, process_count, None, corpus_name, vocabulary)
            words, decoded, costs = asyncio.run(run_query(cluster, config, simulation))
    shares = measure_shares(population, query)
    rare_words = {
        "planted_held_count": len(planted & shares.keys()),
        "planted_decoded_count": len(planted & decoded),
        "min_reported_share": min((shares.get(word, 0) for word in words), default=None),
    }
    print(" ".join(words[:30]))
    print(json.dumps(score_words(words, shares) | rare_words | costs))


if __name__ == "__main__":
    typer.run(run_benchmark)
