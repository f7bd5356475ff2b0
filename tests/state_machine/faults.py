"""Random faults for the in-memory environment."""

import asyncio
import contextlib

from rookfl.system.notifications import wait_for_event
from tests.state_machine.environment import DEVICE, ETCD

NODE_FAULTS = ["kill", "pause", "isolate", "block_outbound", "block_inbound", "block_peers", "pair"]
COORDINATOR_FAULTS = ["wipe", "old_disk", "full_disk"]


async def inject_faults(environment, role, end_time, is_tolerable):
    """Fault one host of `role` at a time. A tolerable sequence waits for recovery in between."""
    rng, loop = environment.rng, asyncio.get_running_loop()
    while loop.time() < end_time:
        old_blobs = {host.name: dict(host.disk.blobs) for host in environment.get_hosts(role)}
        await asyncio.sleep(rng.uniform(0, 3))
        host = rng.choice(environment.get_hosts(role))
        leaders = [h for h in environment.get_hosts(role) if _is_leader(h)]
        if leaders and rng.random() < 0.6:
            host = leaders[0]
        await _wait_for_protocol_step(environment, host)
        kind = rng.choice(NODE_FAULTS + (COORDINATOR_FAULTS if role == "coordinator" else []))
        with _apply_fault(environment, host, kind, old_blobs[host.name]):
            await asyncio.sleep(rng.choice([0.05, 1, 3, 8]) * rng.uniform(0.5, 1.5))
        if is_tolerable or kind in COORDINATOR_FAULTS:
            await asyncio.sleep(1)
            while not host.view.is_ready:
                await wait_for_event(host.view.events.changed, 0.5)
            await asyncio.sleep(2)


async def inject_outages(environment, end_time):
    """Take etcd away from every node, or cut the power of every node."""
    rng, loop = environment.rng, asyncio.get_running_loop()
    await asyncio.sleep(rng.uniform(0, end_time - loop.time()))
    hosts = list(environment.hosts.values())
    if rng.random() < 0.5:
        with _block_links(environment, [(host.name, ETCD) for host in hosts]):
            await asyncio.sleep(rng.uniform(0.5, 15))
    else:
        for host in hosts:
            host.process.kill()
        await asyncio.sleep(rng.uniform(0.5, 15))
        for host in hosts:
            if host.process.is_killed:
                environment.start_host(host)


async def _wait_for_protocol_step(environment, host):
    """Return just after a fenced write, or after a peer has handled a request of `host`."""
    reached = asyncio.Event()

    def on_write(before, after):
        reached.set()

    def on_message(source, target):
        if source == host.name and target != ETCD:
            reached.set()

    listeners, listener = environment.rng.choice(
        [(environment.write_listeners, on_write), (environment.message_listeners, on_message)]
    )
    listeners.append(listener)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(3):
            for _ in range(environment.rng.randint(1, 4)):
                reached.clear()
                await reached.wait()
    listeners.remove(listener)


@contextlib.contextmanager
def _apply_fault(environment, host, kind, old_blobs):
    peers = [name for name in environment.hosts if name != host.name]
    process = host.process
    if kind in ("kill", "wipe", "old_disk"):
        process.kill()
        host.disk.blobs = {"kill": host.disk.blobs, "wipe": {}, "old_disk": old_blobs}[kind]
        yield
        if host.process.is_killed:
            environment.start_host(host)
    elif kind == "pause":
        process.pause()
        yield
        if not process.is_killed:
            process.resume()
    elif kind == "full_disk":
        host.disk.is_full = True
        yield
        host.disk.is_full = False
    else:
        others = {"block_peers": peers, "pair": [environment.rng.choice(peers)]}.get(
            kind, [*peers, ETCD, DEVICE]
        )
        outbound = [] if kind == "block_inbound" else [(host.name, other) for other in others]
        inbound = [] if kind == "block_outbound" else [(other, host.name) for other in others]
        with _block_links(environment, outbound + inbound):
            yield


@contextlib.contextmanager
def _block_links(environment, links):
    environment.blocked_links.update(links)
    yield
    environment.blocked_links.difference_update(links)


def _is_leader(host):
    return host.view and host.view.snapshot.leader.instance == host.view.node.instance
