"""The check of A1 on an audit entry that no operator command caused."""

from types import SimpleNamespace

import pytest

from tests.robustness.command_checks import IDEMPOTENCY_KEY_HEADER, check_audit_log
from tests.robustness.history import EVENT_DECODER, History


@pytest.mark.parametrize(("keys", "expected"), [('["a"]', []), ('["a", null]', ["A1"])])
def test_audit_entry_without_idempotency_key_is_reported(keys, expected):
    log = EVENT_DECODER.decode(f'{{"type": "AuditLog", "keys": {keys}}}')
    command = SimpleNamespace(headers={IDEMPOTENCY_KEY_HEADER: "a"}, start=1, end=2, status=200)
    index = SimpleNamespace(exchanges=[command], history=History([log], [], []))

    assert [promise for promise, _ in check_audit_log(index)] == expected
