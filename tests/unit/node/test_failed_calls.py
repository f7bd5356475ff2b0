"""A failed call's data is freed at once. Nodes collect cycles only once a minute."""

import asyncio
import gc
import weakref
from types import SimpleNamespace

import pytest

from rookfl.node.reachability import call_while_live
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_hedged


class Blobs:
    pass


@pytest.mark.parametrize("is_live", [False, True])
async def test_store_that_another_follower_completes_keeps_no_blobs(is_live):
    live_nodes = {"first:1": None} if is_live else {}
    view = SimpleNamespace(
        snapshot=SimpleNamespace(live_nodes=live_nodes), events=SimpleNamespace(listeners=[])
    )

    async def send_blobs(blobs):
        if not is_live:
            await asyncio.Event().wait()
        raise UnavailableError("the disk is full")

    async def store_blobs(blobs):
        async def store_on(name):
            if name == "first":
                await call_while_live(view, ["first:1"], send_blobs(blobs))
            return name

        assert await call_hedged(store_on, ["first", "second"], hedge_seconds=60) == ["second"]
        return weakref.ref(blobs)

    gc.disable()
    try:
        reference = await store_blobs(Blobs())
        for _ in range(10):
            await asyncio.sleep(0)
        assert reference() is None
    finally:
        gc.enable()
    assert view.events.listeners == []
