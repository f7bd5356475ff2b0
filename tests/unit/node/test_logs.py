import asyncio
import gc
import json
import logging
import socket
import ssl
import sys

import pytest
import uvloop
from hypothesis import given
from hypothesis import strategies as st

from rookfl.auth.certificates import CertificateAuthority
from rookfl.node.monitoring import logs


def create_record(message="text", line=1, name="rookfl.test", exc_info=None):
    return logging.LogRecord(name, logging.WARNING, "module.py", line, message, (), exc_info)


def format_record(record):
    return logs.JsonFormatter("aggregator-0").format(record)


@given(st.text(st.characters() | st.sampled_from('\n\r"\x1b\udc80')))
def test_any_message_is_one_json_line(message):
    line = format_record(create_record(message))
    assert not {"\n", "\r", "\x1b"} & set(line)
    fields = json.loads(line)
    assert (fields["node"], fields["level"]) == ("aggregator-0", "warning")
    assert fields["message"] == message.encode(errors="backslashreplace").decode()


def test_long_message_is_truncated():
    fields = json.loads(format_record(create_record("x" * 10**6)))
    assert len(fields["message"]) == logs.MAX_MESSAGE_LENGTH


def test_exception_keeps_type_and_frames_and_only_a_safe_message():
    try:
        raise KeyError("device-1234") from OSError("No space left on device")
    except KeyError:
        line = format_record(create_record(exc_info=sys.exc_info()))
    exception = json.loads(line)["exception"]
    assert "device-1234" not in line
    assert exception["type"] == "KeyError"
    assert __file__ in exception["frames"][0]
    assert exception["cause"]["message"] == "No space left on device"


def test_event_loop_report_omits_arguments():
    message = "Exception in callback add_device('device-1234')\nhandle: <Handle 'device-1234'>"
    fields = json.loads(format_record(create_record(message, name="asyncio")))
    assert fields["message"] == "Exception in callback add_device"


def test_flood_is_limited_per_statement_and_counted(monkeypatch):
    monkeypatch.setattr(logs.time, "monotonic", lambda: 0.0)
    rate_limit = logs.RateLimitFilter()
    assert sum(rate_limit.filter(create_record()) for _ in range(1000)) == logs.BURST_RECORD_COUNT
    assert rate_limit.filter(create_record(line=2))

    monkeypatch.setattr(logs.time, "monotonic", lambda: 10.0)
    records = [record for _ in range(100) if rate_limit.filter(record := create_record())]
    assert len(records) == 10 * logs.RECORDS_PER_SECOND
    suppressed_count = json.loads(format_record(records[0]))["suppressed_count"]
    assert suppressed_count == 1000 - logs.BURST_RECORD_COUNT


async def cancel_handshake(directory, is_answered):
    """Cancel a connection attempt in the loop iteration in which the server answers or closes."""
    authority = CertificateAuthority.create()
    (directory / "node.pem").write_text("".join(authority.issue_certificate("node", ["node"])))
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(directory / "node.pem")
    client_context = ssl.create_default_context(cadata=authority.issue_own_certificate())
    client, server = socket.socketpair()
    server.setblocking(False)
    with server_context.wrap_socket(server, True, do_handshake_on_connect=False) as server:
        attempt = asyncio.create_task(
            asyncio.get_running_loop().create_connection(
                asyncio.Protocol, sock=client, ssl=client_context, server_hostname="node"
            )
        )
        # The first iteration creates the transport, and the second sends the ClientHello.
        await asyncio.sleep(0)
        await asyncio.sleep(0)
        if is_answered:
            with pytest.raises(ssl.SSLWantReadError):
                server.do_handshake()
        else:
            server.shutdown(socket.SHUT_WR)
        attempt.cancel()
        await asyncio.wait([attempt])


@pytest.mark.parametrize("is_answered", [True, False])
@pytest.mark.parametrize(("handler", "record_count"), [(None, 1), (logs.log_loop_error, 0)])
def test_cancelled_handshake_is_logged_only_by_the_default_handler(
    tmp_path, caplog, is_answered, handler, record_count
):
    gc.collect()  # Futures of earlier tests log their exceptions when they are collected.
    caplog.clear()
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        runner.get_loop().set_exception_handler(handler)
        runner.run(cancel_handshake(tmp_path, is_answered))
    gc.collect()
    assert len(caplog.records) == record_count


def test_other_loop_errors_are_logged(caplog):
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        runner.get_loop().set_exception_handler(logs.log_loop_error)
        runner.get_loop().call_soon(lambda: 1 / 0)
        runner.run(asyncio.sleep(0))
    assert [record.exc_info[0] for record in caplog.records] == [ZeroDivisionError]
