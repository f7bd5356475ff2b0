"""The `rookfl job` commands that delete, or protect, what a job has published."""

from typing import TYPE_CHECKING, Annotated

import typer

from rookfl.cli.common.operator_session import NamedJobArgument, operator_command
from rookfl.cli.common.options import JsonOption
from rookfl.cli.common.output import create_progress, print_json
from rookfl.cli.common.paths import check_directory
from rookfl.cli.job.status import print_job

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

VersionOption = Annotated[int, typer.Option(min=0)]


@operator_command
async def prune_job(
    client: "OperatorClient",
    job_id: NamedJobArgument,
    before_version: Annotated[
        int, typer.Option("--before", min=0, help="The oldest version that keeps its model.")
    ],
    as_json: JsonOption = False,
) -> None:
    """Delete old, unpinned models from every coordinator. Their manifests stay."""
    print_job(await client.prune_job(job_id, before_version), as_json)


@operator_command
async def pin_version(
    client: "OperatorClient",
    job_id: NamedJobArgument,
    version: VersionOption,
    as_json: JsonOption = False,
) -> None:
    """Exempt a version's model from `job prune` and from the retention policy."""
    print_job(await client.pin_version(job_id, version), as_json)


@operator_command
async def unpin_version(
    client: "OperatorClient",
    job_id: NamedJobArgument,
    version: VersionOption,
    as_json: JsonOption = False,
) -> None:
    """Undo `job pin`. A retention policy may delete the model at once."""
    print_job(await client.unpin_version(job_id, version), as_json)


@operator_command
async def archive_manifests(
    client: "OperatorClient",
    job_id: NamedJobArgument,
    directory: Annotated[
        str,
        typer.Argument(
            callback=check_directory, help="A directory or s3:// URL, such as the backup's."
        ),
    ],
    before_version: Annotated[
        int, typer.Option("--before", min=1, help="The oldest version that keeps its manifest.")
    ],
    as_json: JsonOption = False,
) -> None:
    """Move old manifests from the cluster to a directory, where `verify --archive` reads them."""
    from rookfl.cluster.archive import DirectoryArchive

    archive = DirectoryArchive(directory)
    first_version = (await client.get_job(job_id)).first_manifest_version
    with create_progress() as progress:
        progress.add_task("Archiving", total=None)
        job = await client.archive_manifests(job_id, before_version, archive)
    last_version = job.numbering.offset_version(min(first_version, before_version), -1)
    for version in (last_version, 0) if first_version else ():
        if not await client.has_archived_manifest(job_id, version, archive):
            message = f"{directory} lacks the manifest of version {version}"
            typer.echo(f"warning: {message}; keep the earlier archive too", err=True)
            break
    print_job(job, as_json)


@operator_command
async def delete_job(
    client: "OperatorClient", job_id: NamedJobArgument, as_json: JsonOption = False
) -> None:
    """Delete a stopped or finished job with all its versions, pinned ones included."""
    await client.delete_job(job_id)
    if as_json:
        print_json({"job_id": job_id})
    else:
        print(f"Deleted job {job_id}")
