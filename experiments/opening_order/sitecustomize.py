"""Gives a small cohort the main job's rules, and selects the aggregators' rules of one arm."""

import logging
import os
import sys
from concurrent.futures import ThreadPoolExecutor

_MIN_THREAD_WRITE_SIZE = 64 * 1024


def patch_coordinator():
    from rookfl.core.rounds import budget

    budget._LARGE_QUORUM = 1


def move_tls_to_threads():
    """Unsafe if a client disconnects during a write, and only good enough to measure."""
    from rookfl.http_server import handshakes
    from rookfl.http_server.tls import TlsStream, write_records

    handshakes.MAX_INLINE_SECONDS = 0
    executor, write_all = ThreadPoolExecutor(2), TlsStream._write_all

    def write_part(stream, content):
        if not stream._descriptor_lock.acquire(blocking=False):
            return 0
        try:
            return write_records(stream._handle, content)
        except ConnectionError:
            return 0
        finally:
            stream._descriptor_lock.release()

    async def write_on_thread(stream, content, is_transfer=False):
        if len(content) >= _MIN_THREAD_WRITE_SIZE:
            stream._sent_prefix_size, part = 1, content[: stream._turn_size]
            size = await stream._loop.run_in_executor(executor, write_part, stream, part)
            stream._sent_prefix_size, content = 0, content[size:]
        await write_all(stream, content, is_transfer)

    TlsStream._write_all = write_on_thread


def patch_aggregator(rules):
    from rookfl.aggregator.checkin.opening_order import OpeningOrder
    from rookfl.aggregator.uploads.arrival_log import ArrivalLog
    from rookfl.http_server.stream import Stream

    async def skip_wait(*_):
        pass

    def log_update(log, ticket, shard, record_update=ArrivalLog.record_update):
        record_update(log, ticket, shard)
        message = "job %s: round %d arrival seconds"
        logging.getLogger("rookfl.arrivals").info(message, ticket.job_id, ticket.round_id)

    ArrivalLog.record_update = log_update
    if "queue" not in rules:
        Stream.set_urgency = lambda *_: None
    if "release" not in rules:
        OpeningOrder._wait_for_release = skip_wait
    if "prefetch" not in rules:
        OpeningOrder.wait_for_prefetch = skip_wait
    if "threads" in rules:
        move_tls_to_threads()


if "coordinator" in sys.orig_argv:
    patch_coordinator()
if "aggregator" in sys.orig_argv:
    patch_aggregator(os.environ["OPENING_RULES"].split(","))
