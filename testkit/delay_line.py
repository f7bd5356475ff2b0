"""Delays IP packets in a TUN device, since not every kernel has netem."""

import contextlib
import fcntl
import heapq
import itertools
import multiprocessing
import os
import select
import socket
import struct
import time
from collections.abc import Mapping

# From linux/if_tun.h. With these offloads and the virtio header, one read has up to 64 KiB.
_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_IFF_TUN, _IFF_MULTI_QUEUE, _IFF_NO_PI, _IFF_VNET_HDR = 0x0001, 0x0100, 0x1000, 0x4000
_TUN_F_CSUM, _TUN_F_TSO4 = 1, 2
_VIRTIO_HEADER_SIZE = 10
# The source and the destination in the IPv4 header.
_ADDRESSES = slice(_VIRTIO_HEADER_SIZE + 12, _VIRTIO_HEADER_SIZE + 20)
_MAX_PACKET_SIZE = _VIRTIO_HEADER_SIZE + 2**16
_READS_PER_TURN = 64


def start_delay_line(device_name: str, delays: Mapping[tuple[str, str], float]) -> int:
    """Add a queue to the device, and return the ID of a daemon that returns each packet to it.

    `delays` has the seconds for each source and destination address. Other packets are dropped.
    The kernel divides the connections among the queues.
    """
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    flags = _IFF_TUN | _IFF_MULTI_QUEUE | _IFF_NO_PI | _IFF_VNET_HDR
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", device_name.encode(), flags))
    fcntl.ioctl(descriptor, _TUNSETOFFLOAD, _TUN_F_CSUM | _TUN_F_TSO4)
    packed = {b"".join(map(socket.inet_aton, link)): value for link, value in delays.items()}
    process = multiprocessing.get_context("fork").Process(
        target=_delay_packets, args=(descriptor, packed), daemon=True
    )
    process.start()
    os.close(descriptor)
    return process.pid


def _delay_packets(descriptor: int, delays: Mapping[bytes, float]) -> None:
    # With `sched_autogroup`, it would share one session's CPU time with every simulated phone.
    os.setsid()
    packets: list[tuple[float, int, bytes]] = []
    sequence_numbers = itertools.count()
    while True:
        timeout_seconds = max(0, packets[0][0] - time.monotonic()) if packets else None
        select.select([descriptor], [], [], timeout_seconds)
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            for _ in range(_READS_PER_TURN):
                packet = os.read(descriptor, _MAX_PACKET_SIZE)
                if (seconds := delays.get(packet[_ADDRESSES])) is not None:
                    heapq.heappush(packets, (now + seconds, next(sequence_numbers), packet))
        while packets and packets[0][0] <= now:
            os.write(descriptor, heapq.heappop(packets)[2])
