"""Downloads of models and differences, and the measurement of a link."""

from msgspec import Struct

MODEL_PATH = "/v1/jobs/{job_id}/models/{digest}"
DERIVED_FILE_PATH = "/v1/jobs/{job_id}/models/{source}/{digest}"
SPEED_TEST_PATH = "/v1/speed-test"

SERVER_TIMING_HEADER = "Server-Timing"
# In `CheckIn.encodings`, beside "int8": the device can apply a `Difference`.
DIFFERENCE_ENCODING = "difference"
MAX_SPEED_TEST_SIZE = 256 * 2**10


class Difference(Struct, frozen=True):
    """Rebuilds a file from the one with `base_digest`, or from none. The rest describes itself."""

    base_digest: str | None
    digest: str
    size: int
    url: str


class ModelVersion(Struct, frozen=True, omit_defaults=True):
    version: int
    digest: str
    size: int
    url: str
    # A smaller download than `url`, for the same bytes.
    difference: Difference | None = None
