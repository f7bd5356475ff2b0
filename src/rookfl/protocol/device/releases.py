"""Reads of the latest and the released version."""

from msgspec import Struct

from rookfl.protocol.device.downloads import ModelVersion

LATEST_VERSION_PATH = "/v1/jobs/{job_id}/latest"
RELEASED_PATH = "/v1/jobs/{job_id}/released"

HIGHEST_VERSION_PARAMETER = "highest_version"
HIGHEST_RELEASE_PARAMETER = "highest_release"
# A release read declares `locale`, `app_version`, and each attribute's name after this prefix.
ATTRIBUTE_PARAMETER_PREFIX = "attribute."


class ServedRelease(Struct, frozen=True):
    """`release` never decreases for a device, although `model.version` may."""

    release: int
    # None before the first release, and once every released model is withdrawn.
    model: ModelVersion | None
    # The job that has created the release, and the number under which that job lists it.
    job_id: str | None = None
    job_release: int | None = None
    # By name. Each has the `version` of `model`.
    artifacts: dict[str, ModelVersion] = {}
    # Of `format_manifest`, in hexadecimal.
    signature: str | None = None
