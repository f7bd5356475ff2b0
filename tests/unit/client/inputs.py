"""An assignment and a request for the tests of the client."""

from rookfl.protocol.device import Assignment, ModelVersion, RetryWindow

MODEL_VERSION = ModelVersion(0, "digest", 0, "http://a/model")
ASSIGNMENT = Assignment("job", 1, "", MODEL_VERSION, "http://a/update", 9, {}, RetryWindow(0, 0))


async def fetch_response(transport, request):
    async with transport.send_request(request) as response:
        return response.status, await response.read_body()
