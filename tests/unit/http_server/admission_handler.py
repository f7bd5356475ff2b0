"""The handler and the requests of the tests of admission."""

import asyncio

from rookfl.http_server.messages import create_json_response
from testkit.http_server import read_response


async def handle_request(request):
    if device_id := request.query:
        request.connection.admit_request(device_id)
    if request.path == "/invite":
        request.connection.prioritize_client()
    if request.path == "/hold":
        await asyncio.Event().wait()
    return create_json_response("served")


async def send_request(connection, target):
    connection[1].write(f"GET {target} HTTP/1.1\r\n\r\n".encode())
    return await read_response(connection[0])
