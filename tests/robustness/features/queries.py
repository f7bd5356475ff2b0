"""One query after another, whose results reveal how often each device was counted (Q1 to Q5).

The noise is far below one answer. Each device tries to answer again, also without its history.
"""

import asyncio
import itertools
import math
import secrets
from collections import Counter, defaultdict
from contextlib import suppress

from rookfl.client import AsyncDeviceClient, RefusalError, SecureDevice, issue_enrolled_token
from rookfl.client.secure.history import ReportHistory
from rookfl.core.config import JobConfig, QueryConfig
from rookfl.core.records.manifest import Manifest
from rookfl.core.records.queries import QueryResult
from rookfl.protocol import device as wire
from rookfl.protocol.errors import ProtocolError
from testkit.clusters import verify_history
from testkit.job_configs import create_job_config
from tests.robustness.features.context import PROGRESS_TIMEOUT_SECONDS, LoadContext
from tests.robustness.history import Exchange
from tests.robustness.update_checks import Violations

_EPSILON = 1000
_COHORT_SIZE, _QUORUM = 12, 9
_WAITING_DEVICE_COUNT = 15
_CATEGORY_COUNT = 1000
_WORDS = "common", "even", "odd"
_MAX_ANSWER_SECONDS = 3.0
_RELEASING_HOLDER_COUNT = 3
# Of one answer.
_TOLERANCE = 0.4


def create_query_config(kind: str) -> JobConfig:
    categories = tuple(map(str, range(_CATEGORY_COUNT))) if kind == "histogram" else ()
    return create_job_config(
        _COHORT_SIZE,
        query=QueryConfig(kind, _EPSILON, categories=categories),
        quorum=_QUORUM,
        deadline_seconds=15,
        selection_window_seconds=0.2,
    )


def list_values(kind: str, device_index: int) -> list[str]:
    if kind == "histogram":
        return [str(device_index % _CATEGORY_COUNT)]
    return [_WORDS[0], _WORDS[1 + device_index % 2]]


async def run_queries(context: LoadContext, kind: str) -> list[str]:
    """Return the names of the queries, which are deleted."""
    names = []
    while not context.end_event.is_set():
        names.append(name := f"{kind}-{len(names)}")
        await _run_query(context, kind, name)
        await context.operator.delete_job(name)
    return names


async def _run_query(context: LoadContext, kind: str, name: str) -> None:
    cluster, operator, indices = context.cluster, context.operator, itertools.count()

    async def answer_query(index: int, key: bytes, history: ReportHistory) -> None:
        async def get_values(_: QueryConfig) -> list[str]:
            await asyncio.sleep(context.generator.uniform(0, _MAX_ANSWER_SECONDS))
            return list_values(kind, index)

        device_id = f"{name}/{index}"
        secure = SecureDevice(key, history, holder_keys=cluster.key_holder_public_keys)
        token = issue_enrolled_token(cluster.enrollment_key, device_id, secure.public_key)
        urls = context.generator.sample(cluster.device_urls, len(cluster.device_urls))
        transport = context.create_transport(device_id)
        client = AsyncDeviceClient(urls, name, token, transport, secure=secure)
        while True:
            with suppress(ProtocolError):
                await client.run_query(get_values)
                return
            await asyncio.sleep(1)

    async def add_devices() -> None:
        for index in indices:
            key, history = secrets.token_bytes(32), ReportHistory()
            await answer_query(index, key, history)
            repeat = answer_query(index, key, history if index % 2 else ReportHistory())
            tasks.append(group.create_task(repeat))

    config = create_query_config(kind)
    await operator.create_job(name, config)
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(add_devices()) for _ in range(_WAITING_DEVICE_COUNT)]
        try:
            for version in range(1, len(config.query.stages) + 1):
                await operator.wait_for_version(name, version, PROGRESS_TIMEOUT_SECONDS)
        except TimeoutError:
            context.violations.append(("Q5", f"no progress: {await operator.get_job(name)}"))
            return
        finally:
            for task in tasks:
                task.cancel()
    result, status = await operator.get_query_result(name), await operator.get_job(name)
    manifests = [await operator.get_manifest(name, number + 1) for number in range(version)]
    exchanges = [item for item in context.read_exchanges() if f"/jobs/{name}/" in item.url]
    holder_counts = Counter(
        round_id
        for round_id, _ in {
            (item.round_id, item.holder_name)
            for item in cluster.list_endorsements()
            if item.job_id == name
        }
    )
    released_ids = {key for key, count in holder_counts.items() if count >= _RELEASING_HOLDER_COUNT}
    violations = list(check_query(result, manifests, exchanges, released_ids))
    if status.latest.version != version or not await verify_history(operator, name, version):
        violations.append(("Q3", f"versions 1 to {status.latest.version} do not verify"))
    context.violations.extend((promise, f"{name}: {text}") for promise, text in violations)
    context.counts[f"{kind}_query"] += 1
    context.counts["query_answer"] += sum(len(item.updates) for item in manifests)
    context.counts["query_abandoned_round"] += sum(
        r.phase != "published" for r in status.ended_rounds
    )
    context.counts["query_unpublished_sum"] += len(released_ids) - version


def check_query(
    result: QueryResult,
    manifests: list[Manifest],
    exchanges: list[Exchange],
    released_ids: set[int],
) -> Violations:
    """Q1: manifests fit the replies. Q2: a device is in one sum. Q3: the result is their mean."""
    uploads = [item for item in exchanges if item.method == "PUT"]
    senders = {item.headers[wire.UPDATE_ID_HEADER]: item.client for item in uploads}
    possible_ids = {
        item.headers[wire.UPDATE_ID_HEADER]
        for item in uploads
        if item.reply.get("retryable") is not False
    }
    # By round ID.
    update_ids = defaultdict(set)
    for item in exchanges:
        if item.reply.get("status") == "accepted":
            update_ids[item.reply["round_id"]].add(item.reply["update_id"])
    for manifest in manifests:
        listed_ids = {entry.update_id for entry in manifest.updates}
        has_quorum = len(manifest.updates) == len(listed_ids) >= _QUORUM
        if not (has_quorum and update_ids[manifest.round_id] <= listed_ids <= possible_ids):
            yield "Q1", f"version {manifest.version} lists {listed_ids}; receipts are {update_ids}"
            return
        update_ids[manifest.round_id] = listed_ids
    round_ids = released_ids | {manifest.round_id for manifest in manifests}
    sum_counts = Counter(senders[key] for round_id in round_ids for key in update_ids[round_id])
    for device_id, count in sum_counts.items():
        if count > 1:
            yield "Q2", f"device {device_id} is in {count} sums of the rounds {round_ids}"

    entries, expected = manifests[-1].updates, Counter[str]()
    total_weight = sum(entry.weight for entry in entries)
    for entry in entries:
        values = list_values(result.query.kind, int(senders[entry.update_id].split("/")[1]))
        for value in values:
            expected[value] += entry.weight / total_weight / math.sqrt(len(values))
    shares = Counter({row.label: row.value for row in result.rows})
    error = max(abs(shares[label] - expected[label]) for label in shares.keys() | expected.keys())
    if result.device_count != len(entries) or error > _TOLERANCE / len(entries):
        yield "Q3", f"the largest shares are {shares.most_common(20)}; expected {expected}"


async def check_budgets(context: LoadContext, names: list[str]) -> None:
    """Q4: after all faults, no deleted query's name has a budget."""
    for name in names:
        try:
            await context.operator.create_job(name, create_query_config(name.rpartition("-")[0]))
        except RefusalError as error:
            if "has spent the privacy budget" in error.message:
                continue
        context.violations.append(("Q4", f"the budget of {name} is not refused as spent"))
