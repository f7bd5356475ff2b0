"""Many phones check in at once over new TLS connections, as after an outage, during a round.

The last line of the output is JSON. The phones of the storm have the released SDK's retry rule,
unless `--max-backoff-seconds` raises its limit. The invited phones use the SDK itself.
"""

import asyncio
import math
import random
import time
from collections import Counter
from typing import Annotated, Any

import numpy as np
import typer

from benchmarks.command_line import FULL_PARAMETER_COUNT, report_summary
from rookfl.cluster.local import LocalCluster
from rookfl.protocol.errors import RetryableError
from testkit.clusters import add_upload_listeners, restrict_cores, split_cores, start_cluster
from testkit.job_configs import create_job_config
from testkit.load import storm_load
from testkit.load.driver import start_job
from testkit.load.phones import JOB_ID, Behavior, create_phones, split_phones
from testkit.load.storm_load import Storm

_START_DELAY_SECONDS = 3.0
# A short period fills the cohort quickly. A phone of the storm stops after its first answer.
_PERIOD_SECONDS = 1.0


async def measure_storm(
    cluster: LocalCluster,
    storm: Storm,
    phone_count: int,
    cohort_size: int,
    parameter_count: int,
    process_count: int,
    load_cores: list[int],
) -> dict[str, Any]:
    deadline_seconds = storm.duration_seconds + 2 * _START_DELAY_SECONDS
    # Dropouts keep the round open, and the next selection closed, until the deadline.
    dropout_count = cohort_size // 2
    config = create_job_config(
        cohort_size + dropout_count,
        quorum=cohort_size // 2,
        deadline_seconds=deadline_seconds,
        check_in_period_seconds=_PERIOD_SECONDS,
        selection_window_seconds=_PERIOD_SECONDS,
        max_version=1,
    )
    counts = {Behavior.UPLOAD: cohort_size, Behavior.DOWNLOAD_ONLY: dropout_count}
    phones = create_phones(0, 1, counts)
    batches = split_phones(phones, math.ceil(process_count / 4))
    indices = random.Random(0).sample(range(phone_count), phone_count)
    async with start_job(
        cluster, config, parameter_count, process_count + len(batches), load_cores=load_cores
    ) as job:
        cohort = asyncio.gather(*(job.run_load(storm_load.run_cohort, storm, b) for b in batches))
        while (await job.operator.get_job(JOB_ID)).active_round is None and not cohort.done():
            await asyncio.wait([cohort], timeout=0.05)
        start_at = time.monotonic() + _START_DELAY_SECONDS
        start_cpu_seconds = job.meter.get_cpu_seconds()
        results = await asyncio.gather(
            *(
                job.run_load(storm_load.run_storm, storm, indices[start::process_count], start_at)
                for start in range(process_count)
            )
        )
        cpu_seconds = job.meter.get_cpu_seconds() - start_cpu_seconds
        elapsed_seconds = time.monotonic() - start_at
        uploads = {key: value for batch in await cohort for key, value in batch.items()}
        # The storm can clear long before the round's deadline.
        remaining_seconds = start_at - _START_DELAY_SECONDS + deadline_seconds - time.monotonic()
        try:
            await job.operator.wait_for_version(JOB_ID, 1, max(15, remaining_seconds + 5))
        except (RetryableError, TimeoutError):
            is_published = False
        else:
            is_published = True
        accepted = [phone for phone in phones if phone.update_id in uploads]
        is_verified = is_published and await job.verify_versions({1: accepted})

    outcomes = sum((result.outcomes for result in results), Counter())
    answer_times = sorted(seconds for result in results for seconds in result.answer_times)
    cleared_count = math.ceil(0.99 * phone_count)
    return {
        "answered_share": round(len(answer_times) / phone_count, 3),
        "answers_per_second": round(len(answer_times) / elapsed_seconds),
        "cleared_seconds": next((round(t, 1) for t in answer_times[cleared_count - 1 :]), None),
        "outcomes": outcomes,
        "busy_core_count": round(cpu_seconds / elapsed_seconds, 2),
        "update_count": len(uploads),
        "upload_seconds": np.percentile([*uploads.values()] or [0], [50, 99]).round(1).tolist(),
        "published": is_published,
        "verified": is_verified and outcomes["wrong"] == 0,
    }


def run_benchmark(
    phone_count: Annotated[int, typer.Option(min=10)] = 60_000,
    ramp_seconds: Annotated[float, typer.Option(min=0, help="All arrive in this time.")] = 15,
    duration_seconds: Annotated[float, typer.Option(min=5, help="The round's deadline.")] = 80,
    max_backoff_seconds: Annotated[float, typer.Option(min=1)] = 8,
    key_exchange_group: Annotated[
        str | None, typer.Option(help="Such as X25519. The default is the system's.")
    ] = None,
    has_upload_listeners: Annotated[bool, typer.Option("--upload-listeners")] = False,
    has_late_downloads: Annotated[
        bool,
        typer.Option(
            "--late-downloads", help="Download on a new connection, as part of the upload's time."
        ),
    ] = False,
    has_shared_address: Annotated[
        bool, typer.Option("--shared-address", help="The storm has the invited phones' address.")
    ] = False,
    aggregator_count: Annotated[int, typer.Option(min=2)] = 2,
    server_core_count: Annotated[int, typer.Option(min=1)] = 4,
    cohort_size: Annotated[int, typer.Option(min=10, help="Without the dropouts.")] = 500,
    parameter_count: Annotated[int, typer.Option(min=1024)] = FULL_PARAMETER_COUNT,
) -> None:
    """Measure how soon the storm is answered, and whether the round survives it."""
    storm = Storm(
        ramp_seconds,
        duration_seconds,
        max_backoff_seconds,
        key_exchange_group,
        has_late_downloads,
        has_shared_address,
    )
    server_cores, load_cores = split_cores(server_core_count)
    with start_cluster(aggregator_count, True, server_cores) as cluster:
        if has_upload_listeners:
            with restrict_cores(server_cores):
                add_upload_listeners(cluster)
        sizes = phone_count, cohort_size, parameter_count, len(load_cores)
        summary = asyncio.run(measure_storm(cluster, storm, *sizes, load_cores))
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
