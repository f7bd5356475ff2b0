"""`rookfl token` prints a device token, and `rookfl signing-key` creates an Ed25519 key."""

import json
import re
from pathlib import Path
from typing import Annotated

import typer

from rookfl.cli.common.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    ClusterOption,
    CommandError,
    DeviceKeyFileOption,
    JsonOption,
    open_cluster,
    resolve_device_key,
)
from rookfl.system.serialization.config_files import read_secret

_SECONDS_PER_DAY = 86_400


def print_token(
    device_id: Annotated[str, typer.Argument(help="The ID that the token identifies.")],
    lifetime_days: Annotated[
        int, typer.Option(min=1, max=3650, help="Days until the token expires.")
    ] = 30,
    cluster_directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
    key_file: DeviceKeyFileOption = None,
    public_key: Annotated[
        str | None,
        typer.Option(
            "--device-public-key",
            metavar="HEX",
            help="The device's Ed25519 key. The token is then signed with the enrollment key, "
            "which --device-key-file may name, and is valid for secure aggregation.",
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Print a token with which one device authenticates."""
    from rookfl.auth.tokens import issue_device_token

    if not device_id or device_id.encode(errors="replace").decode() != device_id:
        raise typer.BadParameter("the device ID is empty or not UTF-8", param_hint="DEVICE_ID")
    lifetime_seconds = lifetime_days * _SECONDS_PER_DAY
    if public_key is None:
        device_key = resolve_device_key(cluster_directory, key_file)
        if "PRIVATE KEY-----" in device_key:
            raise CommandError(f"{key_file} is an enrollment key, which needs --device-public-key")
        token = issue_device_token(device_key, device_id, lifetime_seconds)
    else:
        from rookfl.auth.enrollment import issue_enrolled_token

        if not re.fullmatch(r"[0-9a-fA-F]{64}", public_key):
            raise typer.BadParameter("expected 64 hex digits", param_hint="--device-public-key")
        key = read_secret(key_file) if key_file else open_cluster(cluster_directory).enrollment_key
        try:
            token = issue_enrolled_token(
                key, device_id, bytes.fromhex(public_key), lifetime_seconds
            )
        except ValueError as error:
            raise CommandError(f"the enrollment key is invalid: {error}") from error
    print(json.dumps({"device_id": device_id, "token": token}) if as_json else token)


def print_public_key(
    key_file: Annotated[Path, typer.Argument(metavar="FILE", dir_okay=False, help="A PEM file.")],
) -> None:
    """Print the public key of releases, enrollment or a key holder. An absent FILE is created."""
    from rookfl.auth.signing_keys import ensure_signing_key

    print(ensure_signing_key(key_file))
