"""Downloads of models and differences, and the measurement of a link."""

from typing import Annotated

from msgspec import Meta, Struct

MODEL_PATH = "/v1/jobs/{job_id}/models/{digest}"
DERIVED_FILE_PATH = "/v1/jobs/{job_id}/models/{source}/{digest}"
CDN_FILE_PATH = "/v1/cdn/files/{name}"
SPEED_TEST_PATH = "/v1/speed-test"

SERVER_TIMING_HEADER = "Server-Timing"
# In `CheckIn.encodings`, beside "int8": the device can apply a `Difference`.
DIFFERENCE_ENCODING = "difference"
MAX_SPEED_TEST_SIZE = 256 * 2**10


class CdnFile(Struct, frozen=True):
    """The same bytes, encrypted with the hexadecimal AES-128-CTR `key`. `url` takes no token."""

    url: str
    key: Annotated[str, Meta(pattern="^[0-9a-f]{32}$")]


class Difference(Struct, frozen=True, omit_defaults=True):
    """Rebuilds a file from the one with `base_digest`, or from none. The rest describes itself."""

    base_digest: str | None
    digest: str
    size: int
    url: str
    cdn: CdnFile | None = None


class ModelVersion(Struct, frozen=True, omit_defaults=True):
    version: int
    digest: str
    size: int
    url: str
    # A smaller download than `url`, for the same bytes.
    difference: Difference | None = None
    cdn: CdnFile | None = None
