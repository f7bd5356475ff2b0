"""`rookfl secret` and `rookfl certificate`: rotation, one command per step (docs/runbook.md)."""

import asyncio
import time
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rookfl.auth.secret_files import Secret
from rookfl.auth.tokens import DEFAULT_LIFETIME_SECONDS
from rookfl.cli.common.operator_session import operator_command, run_operation
from rookfl.cli.common.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    ClusterOption,
    CommandError,
    JsonOption,
    open_cluster,
    resolve_operator_connection,
)
from rookfl.cli.common.output import print_json, print_table
from rookfl.protocol.administration import NodeCredentials

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

secret_app = typer.Typer(help="Show and rotate secrets.", no_args_is_help=True)
certificate_app = typer.Typer(help="Renew certificates and rotate the CA.", no_args_is_help=True)

SecretArgument = Annotated[Secret, typer.Argument(help="The secret's file name.")]
ForceOption = Annotated[
    bool, typer.Option("--force", help="Skip the checks, and do not contact the cluster.")
]

# A node reloads its secrets within a second.
_LOAD_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.25
# Devices hold tokens until they expire, and tickets until they have a receipt.
_MIN_OVERLAP_SECONDS = {Secret.DEVICE_KEY: DEFAULT_LIFETIME_SECONDS, Secret.TICKET_KEY: 3600}
_COPY_NOTE = "Copy each node's directory to its host."
_RESTART_NOTE = f"{_COPY_NOTE} Restart the nodes one at a time."


@secret_app.command("show")
def print_secret(
    secret: SecretArgument, directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY
) -> None:
    """Print the active value of a secret."""
    typer.echo(open_cluster(directory).read_active_key(secret))


@secret_app.command("status")
@operator_command
async def print_key_ids(client: "OperatorClient", as_json: JsonOption = False) -> None:
    """Show the IDs of the keys that each node has loaded, the active one first."""
    nodes = await client.get_credentials()
    if as_json:
        return print_json(nodes)
    rows = [
        [name, *(",".join(node.key_ids.get(secret, [])) if node else "?" for secret in Secret)]
        for name, node in nodes.items()
    ]
    return print_table(["NAME", *Secret], rows)


@secret_app.command("add")
def add_key(secret: SecretArgument, directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Step 1: create a new key, which the nodes accept but do not use yet."""
    from rookfl.cluster.rotation import SecretRotation

    rotation = SecretRotation(open_cluster(directory), secret)
    rotation.add_key()
    typer.echo(f"Key {rotation.new_key_id} of {secret} is accepted. {_COPY_NOTE}")


@secret_app.command("activate")
def activate_key(
    secret: SecretArgument,
    directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
    is_forced: ForceOption = False,
) -> None:
    """Step 2: use the new key, once every node accepts it. The old key stays accepted."""
    from rookfl.cluster.rotation import SecretRotation

    rotation = SecretRotation(open_cluster(directory), secret)
    rotation.check_addition()
    if not is_forced:
        _wait_for_nodes(directory, rotation.is_activation_safe, "accept the new key")
    rotation.activate_key()
    typer.echo(f"Key {rotation.new_key_id} of {secret} is active. {_COPY_NOTE}")


@secret_app.command("retire")
def retire_key(
    secret: SecretArgument,
    directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
    is_forced: ForceOption = False,
) -> None:
    """Step 3: refuse the old key, once every node uses the new one."""
    from rookfl.cluster.rotation import SecretRotation

    cluster = open_cluster(directory)
    rotation = SecretRotation(cluster, secret)
    rotation.check_activation()
    if not is_forced:
        _check_overlap(cluster.secrets_directory, secret)
        _wait_for_nodes(directory, rotation.is_retirement_safe, "use the new key")
        if secret is Secret.TICKET_KEY:
            connection = resolve_operator_connection(directory, None, None, None)
            run_operation(connection, _wait_for_active_rounds)
    rotation.retire_key()
    typer.echo(f"Only key {rotation.new_key_id} of {secret} is accepted. {_COPY_NOTE}")


@certificate_app.command("status")
@operator_command
async def print_certificates(client: "OperatorClient") -> None:
    """Show the certificate and the CAs that each node and key holder has loaded."""
    rows = [
        [name, status.expires_at.date(), status.issuer, "; ".join(status.trusted_issuers)]
        if node and (status := node.certificate)
        else [name, *3 * ["" if node else "?"]]
        for name, node in (await client.get_credentials(include_key_holders=True)).items()
    ]
    print_table(["NAME", "EXPIRES", "ISSUER", "TRUSTED"], rows)


@certificate_app.command("add-ca")
def add_authority(directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Create a new CA, which the nodes trust beside the old one."""
    from rookfl.cluster.rotation import AuthorityRotation

    AuthorityRotation(open_cluster(directory)).add_authority()
    typer.echo(f"The new CA is trusted. {_RESTART_NOTE}")


@certificate_app.command("renew")
def renew_certificates(
    directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY, is_forced: ForceOption = False
) -> None:
    """Give every node a new key and a certificate from the newest CA, once all trust that CA."""
    from rookfl.cluster.rotation import AuthorityRotation

    rotation = AuthorityRotation(open_cluster(directory))
    if not is_forced:
        _wait_for_nodes(directory, rotation.is_renewal_safe, "trust the newest CA")
    rotation.renew_certificates()
    typer.echo(f"The certificates are renewed. {_COPY_NOTE} Only a new CA needs a restart.")


@certificate_app.command("retire-ca")
def retire_authorities(
    directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY, is_forced: ForceOption = False
) -> None:
    """Trust only the newest CA, once no node or key holder has a certificate from an older one."""
    from rookfl.cluster.rotation import AuthorityRotation

    rotation = AuthorityRotation(open_cluster(directory))
    if not is_forced:
        _wait_for_nodes(
            directory,
            rotation.is_retirement_safe,
            "use the newest CA",
            rotation.is_holder_retirement_safe,
        )
    rotation.retire_authorities()
    typer.echo(f"Only the newest CA is trusted. {_RESTART_NOTE}")


def _wait_for_nodes(
    directory: Path,
    is_safe: Callable[[NodeCredentials], bool],
    expectation: str,
    is_holder_safe: Callable[[NodeCredentials], bool] | None = None,
) -> None:
    """With `is_holder_safe`, also wait for the key holders."""
    holder_names = open_cluster(directory).key_holder_names if is_holder_safe else []
    checks = dict.fromkeys(holder_names, is_holder_safe or is_safe)

    async def fetch_credentials(client: "OperatorClient") -> dict[str, NodeCredentials | None]:
        nodes = await client.get_credentials(include_key_holders=bool(holder_names))
        # A key holder that does not answer is not listed.
        return nodes | {name: nodes.get(name) for name in holder_names}

    async def poll_nodes(client: "OperatorClient") -> None:
        deadline = time.monotonic() + _LOAD_TIMEOUT_SECONDS
        while names := [
            name if node else f"{name} (no answer)"
            for name, node in (await fetch_credentials(client)).items()
            if not (node and checks.get(name, is_safe)(node))
        ]:
            if time.monotonic() > deadline:
                raise CommandError(
                    f"these nodes do not {expectation} yet: {', '.join(names)}; "
                    "finish the previous step on their hosts, or remove retired nodes"
                )
            await asyncio.sleep(_POLL_SECONDS)

    run_operation(resolve_operator_connection(directory, None, None, None), poll_nodes)


async def _wait_for_active_rounds(client: "OperatorClient") -> None:
    """The tickets of a round that is active now may have been signed with the old key."""
    for job in await client.list_jobs():
        if job.active_round is None:
            continue
        round_id = job.active_round.round_id
        typer.echo(f"Waiting for the end of round {round_id} of job {job.job_id}", err=True)
        while (round_ := (await client.get_job(job.job_id)).active_round) and (  # noqa: ASYNC110
            round_.round_id == round_id
        ):
            await asyncio.sleep(_POLL_SECONDS)


def _check_overlap(secrets_directory: Path, secret: Secret) -> None:
    if secret not in _MIN_OVERLAP_SECONDS:
        return
    activation_time = (secrets_directory / secret).stat().st_mtime
    remaining_seconds = round(activation_time + _MIN_OVERLAP_SECONDS[secret] - time.time())
    if remaining_seconds > 0:
        raise CommandError(
            f"devices may need the old key of {secret} for another "
            f"{timedelta(seconds=remaining_seconds)}; --force retires it now"
        )
