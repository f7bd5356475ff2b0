"""The SDK rebuilds a file from a difference, and falls back to the whole file."""

import msgspec
import pytest

from rookfl.aggregator.downloads.difference_encoder import encode_difference
from rookfl.client.persistent import PersistentDevice
from rookfl.client.results import Outcome
from rookfl.protocol import device as wire
from rookfl.protocol.errors import ErrorReply
from rookfl.tensors import compute_digest
from tests.unit.client.prefetch_server import (
    ASSIGNMENT,
    CONTENTS,
    INVITATION,
    NEW_MODEL,
    OLD_MODEL,
    FakeServer,
    replace,
)


class DifferenceServer(FakeServer):
    def __init__(self):
        super().__init__()
        self.differences, self.downloaded_urls = {}, []

    def add_difference(self, model, content, base_digest=None):
        """With `content` None, the difference's URL is refused."""
        url = f"http://a/difference-{model.version}"
        self.differences[url] = content
        difference = wire.Difference(base_digest, compute_digest(content or b""), 1, url)
        return replace(model, difference=replace(difference, size=len(content or b"?")))

    def handle_request(self, request):
        if request.method == "GET" and request.url not in self.downloaded_urls:
            self.downloaded_urls.append(request.url)
        if request.url not in self.differences:
            return super().handle_request(request)
        if (content := self.differences[request.url]) is None:
            return 404, msgspec.json.encode(ErrorReply("not_found", "", retryable=False))
        return 200, content

    def create_replies(self, content, base_digest=OLD_MODEL.digest):
        prefetch = self.add_difference(OLD_MODEL, encode_difference(CONTENTS[0]))
        copy = self.add_difference(NEW_MODEL, content, base_digest)
        assignment = replace(ASSIGNMENT, model=NEW_MODEL, quantized_model=copy)
        return [replace(INVITATION, prefetch=prefetch)] * 2, assignment


VALID_DIFFERENCE = encode_difference(CONTENTS[1], CONTENTS[0])


async def test_device_downloads_only_differences():
    server = DifferenceServer()
    invitations, assignment = server.create_replies(VALID_DIFFERENCE)
    _, calls = await server.run_round(*invitations, assignment)
    assert server.check_ins[-1].prefetched_digest == OLD_MODEL.digest
    assert wire.DIFFERENCE_ENCODING in server.check_ins[0].encodings
    assert (server.downloaded_urls, calls[0][0]) == (list(server.differences), 2)


@pytest.mark.parametrize(
    "arguments",
    [
        [None],
        [b"not a zlib stream"],
        [encode_difference(CONTENTS[1])],
        [VALID_DIFFERENCE, "0" * 64],
    ],
    ids=["refused", "invalid", "wrong digest", "other base"],
)
async def test_failed_difference_is_replaced_by_the_whole_file(arguments):
    server = DifferenceServer()
    invitations, assignment = server.create_replies(*arguments)
    _, calls = await server.run_round(*invitations, assignment)
    assert (server.downloaded_urls[-1], calls[0][0]) == (NEW_MODEL.url, 2)


async def test_persistent_device_keeps_the_base_between_calls(tmp_path):
    async def get_token(is_refresh):
        return "token"

    server, calls = DifferenceServer(), []
    invitations, assignment = server.create_replies(VALID_DIFFERENCE)
    device = PersistentDevice(["http://a"], "job", get_token, tmp_path, server)
    train = server.create_training_function(calls)
    server.replies = invitations
    # The script ends, as if the process were killed while it waits.
    with pytest.raises(IndexError):
        await device.run_round(train)
    server.replies = [assignment]
    assert (await device.run_round(train)).round_result.outcome == Outcome.ACCEPTED
    assert (server.downloaded_urls, calls[0][0]) == (list(server.differences), 2)
    assert [path.name for path in tmp_path.glob("job/[md]*")] == [f"model-0-{NEW_MODEL.digest}"]
