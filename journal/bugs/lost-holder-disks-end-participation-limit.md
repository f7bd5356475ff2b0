# Successive disk losses of key holders ended a private job's participation limit

Status: fixed

An independent tester (a model) let three key holders lose their disks one at a time, with a published round after each loss. The job was deleted and created again under its ID, so that only the holders knew its participants.
While the fourth holder was down, the first round's devices entered a second sum of the same budget. By the code, two losses sufficed for dishonest servers that control one holder.

**Cause.** A holder with an empty disk never recovered its `noised_lists`. Losses therefore accumulated over the job's lifetime, while the guarantee tolerates one.

**Fix.** A holder with a new or copied database adds no noise until it has [copied the budget ledgers](../holder-noise.md#after-a-lost-disk) of two other holders. Coordinators relay them within seconds, also for idle and deleted jobs.

**Cost.** Two new requests, and one table in the holder's database. A new database serves private jobs only once the coordinators and two other holders have release 0.7.0. The copy moves 8 bytes per device and sum, three times.
Two holders that are empty at once are still beyond the guarantee, and a loss under 0.6.0 is not repaired. The lists of the rule of one sum per model are not copied, as docs/security.md states.

**Test.** `test_participation_limit_outlasts_successive_disk_losses` and the tests after it in `tests/unit/key_holder/test_holder_noise.py`. On real processes, `tests/integration/key_holder/test_ledger_relay.py`,
and `test_idle_job_keeps_its_budget_through_the_loss_of_every_holders_disk` in `test_private_rounds.py`.
