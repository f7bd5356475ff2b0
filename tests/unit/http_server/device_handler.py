"""The handler and the requests of the tests of the HTTP server."""

import gzip
import hashlib
import random
from http import HTTPStatus

from rookfl.http_server.bodies import read_body
from rookfl.http_server.messages import Response, create_json_response

MAX_SIZE = 2**20
LARGE_CONTENT = random.Random(0).randbytes(MAX_SIZE)


async def handle_request(request):
    if request.path == "/download":
        return Response(HTTPStatus.OK, {}, LARGE_CONTENT * 8)
    if request.path == "/unread":
        return create_json_response("unread")
    return create_json_response(get_digest(await read_body(request.body, MAX_SIZE)))


def get_digest(content):
    return hashlib.sha256(content).hexdigest()


def build_request(content, chunk_size=None, is_compressed=False, path="/"):
    head = f"PUT {path} HTTP/1.1\r\nHost: test\r\n"
    if is_compressed:
        head, content = head + "Content-Encoding: gzip\r\n", gzip.compress(content)
    if chunk_size is None:
        return f"{head}Content-Length: {len(content)}\r\n\r\n".encode() + content
    chunks = [content[start : start + chunk_size] for start in range(0, len(content), chunk_size)]
    framed = b"".join(b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in [*chunks, b""])
    return f"{head}Transfer-Encoding: chunked\r\n\r\n".encode() + framed
