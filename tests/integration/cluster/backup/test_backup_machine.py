"""No command that succeeds leaves less than it, or an earlier one, has promised."""

import os

import pytest

from tests.integration.cluster.backup.backup_machine import DIVERGENCES, BackupMachine

# A longer search sets another first seed.
FIRST_SEED = int(os.environ.get("ROOKFL_BACKUP_SEED", 0))


@pytest.mark.parametrize(("storage", "seed"), [("directory", 1), ("bucket", 2)])
async def test_random_commands_keep_every_promise(
    create_cluster, transport, request, tmp_path, storage, seed
):
    address = request.getfixturevalue("s3_url") if storage == "bucket" else str(tmp_path)
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    machine = BackupMachine(cluster, transport, address, FIRST_SEED + seed)
    # The divergences take as long as about 25 other steps.
    await (machine.run_steps(50, ()) if storage == "bucket" else machine.run_steps(25, DIVERGENCES))
    for name in ("publish_version", "salvage_backup", "restore_backup", "create_backup"):
        await machine.run_step(name)
    print(machine.outcomes)
