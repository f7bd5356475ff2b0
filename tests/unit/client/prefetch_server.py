"""A fake server that invites a device."""

import contextlib

import msgspec
import numpy as np

from rookfl.client import (
    AsyncDeviceClient,
    Outcome,
    Response,
    TrainingResult,
    TransportError,
)
from rookfl.protocol import device as wire
from rookfl.protocol.errors import ErrorReply
from rookfl.tensors import compute_digest, decode_tensors, encode_tensors

CONTENTS = [encode_tensors({"w": np.full(40_000, value, np.float32)}) for value in (1, 2)]
OLD_MODEL, NEW_MODEL = (
    wire.ModelVersion(version, compute_digest(content), len(content), f"http://a/{version}")
    for version, content in enumerate(CONTENTS)
)
SIZE = OLD_MODEL.size
NO_DELAY = wire.RetryWindow(0, 0)
TRAINING = {"max_step_count": 4, "batch_size": 16}
INVITATION = wire.Invitation("job", 7, OLD_MODEL, TRAINING, NO_DELAY, asks_example_count=True)
ASSIGNMENT = wire.Assignment("job", 7, "t", OLD_MODEL, "http://a/update", 100, TRAINING, NO_DELAY)
replace = msgspec.structs.replace


class FakeServer:
    """A transport with scripted check-in replies. Each exchange advances `now` by its duration."""

    def __init__(self):
        self.now = 1.0
        self.replies, self.check_ins, self.ranges, self.uploads = [], [], [], []
        self.download_speed, self.upload_speed, self.latency_seconds = 40_000, 20_000, 0.1
        self.speed_test_count = self.delayed_test_count = self.wait_milliseconds = 0
        self.honors_range = self.has_speed_test = self.has_models = True

    def monotonic(self):
        return self.now

    @contextlib.asynccontextmanager
    async def send_request(self, request):
        self.now += self.latency_seconds
        status, content = self.handle_request(request)
        headers = {}
        if status == 204 and request.body:
            self.now += self.wait_milliseconds / 1000
            headers["server-timing"] = f"cdn;dur=7, wait;dur={self.wait_milliseconds}"
        yield Response(status, headers, self.iterate_chunks(content, request.method == "GET"))

    def handle_request(self, request):
        if request.url.endswith("/check-in"):
            self.check_ins.append(msgspec.json.decode(request.body, type=wire.CheckIn))
            return 200, msgspec.json.encode(self.replies.pop(0))
        if request.url.endswith(wire.SPEED_TEST_PATH):
            if not self.has_speed_test:
                raise TransportError("the connection was reset")
            if request.body:
                self.speed_test_count += 1
                self.now += len(request.body) / self.upload_speed
                self.now += 10 * (self.speed_test_count <= self.delayed_test_count)
            return 204, b""
        if request.method == "PUT":
            self.uploads.append(decode_tensors(request.body))
            return 200, msgspec.json.encode(wire.Receipt("job", 7, "", "", 1))
        if not self.has_models:
            self.has_models = True
            return 404, msgspec.json.encode(ErrorReply("not_found", "", retryable=False))
        content = CONTENTS[int(request.url[-1])]
        self.ranges.append(header := request.headers.get("Range"))
        if not (header and self.honors_range):
            return 200, content
        first, last = header.removeprefix("bytes=").split("-")
        return 206, content[int(first) : int(last or SIZE) + 1]

    async def iterate_chunks(self, content, is_paced):
        self.now += is_paced * len(content) / self.download_speed
        yield content

    def create_training_function(self, calls):
        """The function holds 100 examples, trains 10 per second, and doubles the model."""

        async def train(model, settings):
            calls.append((float(model["w"][0]), dict(settings)))
            self.now += settings["max_step_count"] * min(settings["batch_size"], 100 / 7) / 10
            return TrainingResult({"w": 2 * model["w"]}, 100)

        return train

    async def run_round(self, *replies, client=None, **options):
        """Return the client, and the first value and the settings of each training call."""
        self.replies, calls = list(replies), []
        client = client or AsyncDeviceClient(["http://a"], "job", "token", self, **options)
        result = await client.run_round(self.create_training_function(calls))
        assert (result.outcome, self.replies) == (Outcome.ACCEPTED, [])
        return client, calls
