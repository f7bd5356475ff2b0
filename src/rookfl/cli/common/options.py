"""Options and errors that the commands share.

A command reaches a cluster through its directory (`--cluster`), or else through `--url`, a secret
file and `--ca-file`.
"""

from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rookfl.system.serialization.config_files import read_secret

if TYPE_CHECKING:
    from rookfl.cluster.local import LocalCluster

DEFAULT_CLUSTER_DIRECTORY = Path("rookfl-cluster")

ClusterOption = Annotated[
    Path,
    typer.Option(
        "--cluster",
        envvar="ROOKFL_CLUSTER",
        metavar="DIRECTORY",
        help="Directory of a local cluster or of a deployment.",
    ),
]
OperatorUrlsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--url",
        envvar="ROOKFL_OPERATOR_URLS",
        metavar="URL",
        help="URL of a coordinator, instead of --cluster. Repeatable.",
    ),
]
DeviceUrlsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--url",
        envvar="ROOKFL_DEVICE_URLS",
        metavar="URL",
        help="URL of an aggregator, instead of --cluster. Repeatable.",
    ),
]
OperatorTokenFileOption = Annotated[
    Path | None,
    typer.Option(
        "--operator-token-file",
        envvar="ROOKFL_OPERATOR_TOKEN_FILE",
        help="File with the operator token. Required with --url.",
    ),
]
DeviceKeyFileOption = Annotated[
    Path | None,
    typer.Option(
        "--device-key-file",
        envvar="ROOKFL_DEVICE_KEY_FILE",
        help="File with the key that signs device tokens. Required with --url.",
    ),
]
CaFileOption = Annotated[
    Path | None,
    typer.Option(
        "--ca-file",
        envvar="ROOKFL_CA_FILE",
        exists=True,
        dir_okay=False,
        help="CA certificate to trust instead of the system's.",
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]


class CommandError(Exception):
    """Ends a command with exit code 1 and this message on stderr."""


@dataclass(frozen=True)
class Connection:
    urls: list[str]
    # The operator token or the device key.
    secret: str = field(repr=False)
    ca_file: Path | None


def resolve_operator_connection(
    cluster_directory: Path, urls: list[str] | None, token_file: Path | None, ca_file: Path | None
) -> Connection:
    if urls:
        return _create_connection(urls, token_file, "--operator-token-file", ca_file)
    cluster = open_cluster(cluster_directory)
    token = read_secret(token_file) if token_file else cluster.operator_token
    return Connection(cluster.operator_urls, token, ca_file or cluster.ca_file)


def resolve_device_connection(
    cluster_directory: Path, urls: list[str] | None, key_file: Path | None, ca_file: Path | None
) -> Connection:
    if urls:
        return _create_connection(urls, key_file, "--device-key-file", ca_file)
    cluster = open_cluster(cluster_directory)
    # Enrolled devices can take part in every job.
    if key_file is None and cluster.has_enrollment_key:
        device_key = cluster.enrollment_key
    else:
        device_key = resolve_device_key(cluster_directory, key_file)
    return Connection(cluster.device_urls, device_key, ca_file or cluster.ca_file)


def resolve_device_key(cluster_directory: Path, key_file: Path | None) -> str:
    return read_secret(key_file) if key_file else open_cluster(cluster_directory).device_key


def _create_connection(
    urls: list[str], secret_file: Path | None, secret_option: str, ca_file: Path | None
) -> Connection:
    for url in urls:
        if not url.startswith(("http://", "https://")):
            raise CommandError(f"--url ({url!r}) must start with http:// or https://")
    # Falling back to the local cluster's secret would send it to another cluster.
    if secret_file is None:
        raise CommandError(f"--url requires {secret_option}")
    return Connection([url.rstrip("/") for url in urls], read_secret(secret_file), ca_file)


def open_cluster(directory: Path) -> "LocalCluster":
    from rookfl.cluster.local import LocalCluster
    from rookfl.system.proxies import bypass_proxy_for_loopback

    cluster = LocalCluster(directory)
    bypass_proxy_for_loopback(cluster.list_urls(cluster.node_names))
    return cluster
