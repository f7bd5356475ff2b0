"""Decodes the requests of every part."""

from importlib import import_module
from typing import Union

import aiohttp
import msgspec

from rookfl.node.peers import PeerRequest
from rookfl.protocol.errors import ErrorCode, RefusalError

for _part in ("control", "downloads", "learning", "lifecycle", "selection", "tasks"):
    import_module(f"{__package__}.{_part}")


def _list_subclasses(base: type[PeerRequest]) -> tuple[type[PeerRequest], ...]:
    return tuple(
        item for child in base.__subclasses__() for item in (child, *_list_subclasses(child))
    )


decode_request = msgspec.msgpack.Decoder(Union[_list_subclasses(PeerRequest)]).decode  # noqa: UP007


async def receive_request(stream: aiohttp.StreamReader, body: memoryview) -> PeerRequest:
    """Read the request into `body` with one copy. aiohttp's own `read` makes three."""
    offset = 0
    # `iter_chunks` would never end on the reader that aiohttp shares among all empty bodies.
    while not stream.at_eof():
        chunk, _ = await stream.readchunk()
        body[offset : offset + len(chunk)] = chunk
        offset += len(chunk)
    try:
        request: PeerRequest = decode_request(body[:offset])
    except msgspec.ValidationError as error:
        # During an upgrade, the sender may run another release.
        message = f"this release does not serve the request: {error}"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message) from error
    return request
