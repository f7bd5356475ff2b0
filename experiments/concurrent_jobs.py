"""Seconds per version beside other jobs, and after the loss of a region, on the virtual clock.

Usage: python -m experiments.concurrent_jobs 36 (journal/control-plane.md)
Devices train for 5 s, and a round trip takes 60 ms.
"""

import asyncio
import json
import logging

import numpy as np
import typer

from tests.state_machine.portfolio import run_portfolio

PHASE_SECONDS = 45


async def measure_versions(portfolio):
    loop = asyncio.get_running_loop()

    def list_gaps(start_time):
        times = map(np.array, portfolio.publication_times.values())
        return np.concatenate([np.diff(item)[item[1:] > start_time] for item in times])

    await asyncio.sleep(PHASE_SECONDS / 2)
    start_time, count = loop.time(), portfolio.transaction_count
    await asyncio.sleep(PHASE_SECONDS)
    gaps, leader_counts = list_gaps(start_time), portfolio.count_leaders()
    rate = (portfolio.transaction_count - count) / PHASE_SECONDS
    start_time = loop.time()
    portfolio.lose_busiest_region()
    await asyncio.sleep(PHASE_SECONDS)
    jobs = portfolio.get_snapshot().jobs.values()
    return {
        "version_seconds": round(gaps.mean(), 2),
        "max_version_seconds": round(gaps.max(), 2),
        "transactions_per_second": round(rate),
        "leader_counts": sorted(leader_counts.values()),
        "region_loss_delay_seconds": round(list_gaps(start_time).max() - gaps.mean(), 2),
        "abandoned_count": sum(r.phase == "abandoned" for job in jobs for r in job.ended_rounds),
    }


def run_experiment(job_count: int, seed: int = 0) -> None:
    logging.disable(logging.WARNING)
    print(json.dumps(run_portfolio(job_count, measure_versions, seed)))


if __name__ == "__main__":
    typer.run(run_experiment)
