"""Server CPU time of ways to move 8 MiB over loopback: `python -m experiments.socket_paths`."""

import asyncio
import multiprocessing
import os
import socket
import time

import uvloop

SIZE = 8 * 2**20
CONNECTION_COUNT = 16
TRANSFERS_PER_CONNECTION = 25


def run_client(port, is_upload):
    buffer = bytearray(SIZE)
    with socket.create_connection(("127.0.0.1", port)) as connection:
        for _ in range(TRANSFERS_PER_CONNECTION):
            connection.sendall(buffer if is_upload else b"?")
            connection.recv_into(buffer, 1 if is_upload else SIZE, socket.MSG_WAITALL)


class Download(asyncio.Protocol):
    model = os.urandom(SIZE)

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(self.model)


class SendfileDownload(Download):
    descriptor = os.memfd_create("model")
    os.write(descriptor, Download.model)

    def data_received(self, data):
        self.offset, self.socket = 0, os.dup(self.transport.get_extra_info("socket").fileno())
        asyncio.get_running_loop().add_writer(self.socket, self.send_part)

    def send_part(self):
        self.offset += os.sendfile(self.socket, self.descriptor, self.offset, SIZE - self.offset)
        if self.offset == SIZE:
            asyncio.get_running_loop().remove_writer(self.socket)
            os.close(self.socket)


class Upload(asyncio.BufferedProtocol):
    low_watermark = 1

    def connection_made(self, transport):
        self.transport, self.buffer, self.size = transport, memoryview(bytearray(SIZE)), 0
        self.watermark = 1

    def get_buffer(self, size_hint):
        return self.buffer[self.size :]

    def buffer_updated(self, count):
        self.size = (self.size + count) % SIZE
        watermark = min(self.low_watermark, SIZE - self.size)
        if watermark != self.watermark:
            connection = self.transport.get_extra_info("socket")
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, watermark)
            self.watermark = watermark
        if self.size == 0:
            self.transport.write(b"!")


class BatchedUpload(Upload):
    low_watermark = 512 * 1024


async def measure_milliseconds(protocol, unsent_limit):
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, unsent_limit)
    arguments = listener.getsockname()[1], issubclass(protocol, Upload)
    async with await asyncio.get_running_loop().create_server(protocol, sock=listener):
        clients = [
            multiprocessing.Process(target=run_client, args=arguments)
            for _ in range(CONNECTION_COUNT)
        ]
        for client in clients:
            client.start()
        started_at = time.process_time()
        for client in clients:
            await asyncio.to_thread(client.join)
        cpu_seconds = time.process_time() - started_at
    return 1000 * cpu_seconds / (CONNECTION_COUNT * TRANSFERS_PER_CONNECTION)


if __name__ == "__main__":
    cases = [(p, limit) for p in (Download, SendfileDownload) for limit in (2**18, 2**20, 2**30)]
    for protocol, limit in [*cases, (Upload, 2**18), (BatchedUpload, 2**18)]:
        samples = [uvloop.run(measure_milliseconds(protocol, limit)) for _ in range(3)]
        print(protocol.__name__, f"TCP_NOTSENT_LOWAT={limit}", [round(s, 2) for s in samples])
