"""`rookfl token`: print a device token."""

import json
from typing import Annotated

import typer

from rookfl.cli.common.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    ClusterOption,
    DeviceKeyFileOption,
    JsonOption,
    resolve_device_key,
)

_SECONDS_PER_DAY = 86_400


def print_token(
    device_id: Annotated[str, typer.Argument(help="The ID that the token identifies.")],
    lifetime_days: Annotated[
        int, typer.Option(min=1, max=3650, help="Days until the token expires.")
    ] = 30,
    cluster_directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
    key_file: DeviceKeyFileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Print a token with which one device authenticates."""
    from rookfl.auth.tokens import issue_device_token

    if not device_id or device_id.encode(errors="replace").decode() != device_id:
        raise typer.BadParameter("the device ID is empty or not UTF-8", param_hint="DEVICE_ID")
    device_key = resolve_device_key(cluster_directory, key_file)
    token = issue_device_token(device_key, device_id, lifetime_days * _SECONDS_PER_DAY)
    print(json.dumps({"device_id": device_id, "token": token}) if as_json else token)
