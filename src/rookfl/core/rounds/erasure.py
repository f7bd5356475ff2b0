"""What a private job still retains after its audit period (docs/privacy.md)."""

from msgspec import structs

from rookfl.core.rounds.jobs import Job


def erase_sums(job: Job, last_version: int) -> Job:
    """Drop the sums up to `last_version`, and every privacy state that no later round needs."""
    budget, account = job.config.privacy, job.privacy_account
    is_spent = bool(budget and account and account.spent_round_count >= budget.round_count)
    return structs.replace(
        job,
        last_erased_version=last_version,
        is_privacy_state_erased=job.is_privacy_state_erased or is_spent or job.state == "stopped",
    )
