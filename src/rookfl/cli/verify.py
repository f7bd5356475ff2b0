"""`rookfl verify`: re-derive published versions on this machine."""

import contextlib
import re
import sys
from collections.abc import Iterable
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec import Struct

from rookfl.cli.common.operator_session import (
    JobIdArgument,
    operator_command,
    resolve_job_id,
)
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.output import create_progress, print_json
from rookfl.cli.common.paths import check_existing_directory

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient
    from rookfl.cluster.archive import DirectoryArchive
    from rookfl.core.versions.verification import VerificationResult


class VerificationReport(Struct):
    job_id: str
    rederived_versions: list[int] = []
    # Version 0 has no parent, and old versions have no stored sum.
    chain_checked_versions: list[int] = []
    failed_versions: dict[int, str] = {}


@operator_command
async def verify_job(
    client: "OperatorClient",
    job_id: JobIdArgument = None,
    version_range: Annotated[
        str | None,
        typer.Option(
            "--version", metavar="N|FIRST-LAST", help="One version or a range. Default: all."
        ),
    ] = None,
    archive_directory: Annotated[
        str | None,
        typer.Option(
            "--archive",
            callback=check_existing_directory,
            help="An archive or a backup (a directory or s3:// URL), for what the cluster lacks.",
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Re-derive each version from its parent, its stored sum and its manifest."""
    from rookfl.cluster.archive import DirectoryArchive

    archive = DirectoryArchive(archive_directory) if archive_directory else None
    selected_versions = None if version_range is None else parse_version_range(version_range)
    job = await client.get_job(await resolve_job_id(client, job_id))
    first_version, skips_archived = 0, not (archive or selected_versions)
    if job.first_manifest_version and skips_archived:
        first_version = job.numbering.offset_version(job.first_manifest_version, 1)
        typer.echo(f"warning: the versions below {first_version} need --archive", err=True)
    versions = selected_versions or range(first_version, job.latest.version + 1)
    if versions and versions[-1] > job.latest.version:
        raise CommandError(
            f"version {versions[-1]} is not published; "
            f"the latest version of job {job.job_id!r} is {job.latest.version}"
        )
    # A selection of only skipped numbers fails with the cluster's explanation.
    numbers = job.numbering.list_versions(versions.start, versions.stop) or versions[:1]
    # What an optimizer plugin prints must not become part of the JSON output.
    output = contextlib.redirect_stdout(sys.stderr) if as_json else contextlib.nullcontext()
    with create_progress() as progress, output:
        tracked = progress.track(numbers, description="Verifying")
        report = await _verify_versions(
            client, job.job_id, tracked, archive, is_quiet=as_json, skips_archived=skips_archived
        )
    if as_json:
        print_json(report)
    else:
        print(
            f"{len(report.rederived_versions)} re-derived, "
            f"{len(report.chain_checked_versions)} only chain-checked, "
            f"{len(report.failed_versions)} failed"
        )
    if report.failed_versions:
        raise typer.Exit(1)


def parse_version_range(text: str) -> range:
    match = re.fullmatch(r"([0-9]{1,15})(?:-([0-9]{1,15}))?", text)
    if not match or not (versions := range(int(match[1]), int(match[2] or match[1]) + 1)):
        raise typer.BadParameter(
            f"{text!r} is not N or FIRST-LAST with FIRST <= LAST", param_hint="--version"
        )
    return versions


async def _verify_versions(
    client: "OperatorClient",
    job_id: str,
    versions: Iterable[int],
    archive: "DirectoryArchive | None",
    is_quiet: bool,
    skips_archived: bool = False,
) -> VerificationReport:
    from rookfl.core.versions.verification import VerificationError
    from rookfl.protocol.errors import ErrorCode, ProtocolError, RefusalError, RetryableError

    report = VerificationReport(job_id)
    blob_cache: dict[str, bytes] = {}
    unreported_version = 0
    for version in versions:
        # The first version also answers for the blobs of its parent.
        read_versions, unreported_version = range(unreported_version, version + 1), version + 1
        try:
            result = await client.verify_version(job_id, version, blob_cache, archive)
            if archive and archive.has_damaged_blob(job_id, read_versions):
                raise VerificationError("the archive's copy of one of its inputs is damaged")
        except RetryableError:
            # An unreachable or unavailable cluster says nothing about the version.
            raise
        except (VerificationError, ProtocolError) as error:
            # Nor does the operator's token.
            codes = ErrorCode.FORBIDDEN, ErrorCode.UNAUTHENTICATED
            if isinstance(error, RefusalError) and error.code in codes:
                raise
            # `job archive` can delete its manifest, or its parent's, after this command's start.
            is_absent = isinstance(error, RefusalError) and error.code == ErrorCode.NOT_FOUND
            if skips_archived and is_absent:
                first_manifest_version = (await client.get_job(job_id)).first_manifest_version
                if first_manifest_version and version <= first_manifest_version:
                    typer.echo(f"warning: version {version} now needs --archive", err=True)
                    continue
            report.failed_versions[version] = str(error)
            summary = f"FAILED: {error}"
        else:
            if result.is_rederived and version > 0:
                report.rederived_versions.append(version)
            else:
                report.chain_checked_versions.append(version)
            summary = _format_result(result)
        if not is_quiet:
            print(f"Version {version}: {summary}", flush=True)
    return report


def _format_result(result: "VerificationResult") -> str:
    if result.version == 0:
        return "only chain-checked (initial model)"
    if result.is_lost:
        return "only chain-checked (lost in a restore)"
    if result.rollback_version is not None:
        return f"identical to version {result.rollback_version}, which it restores"
    if result.is_rederived:
        return f"re-derived from {result.update_count} updates"
    return "only chain-checked (its sum or optimizer state is pruned or forbidden)"
