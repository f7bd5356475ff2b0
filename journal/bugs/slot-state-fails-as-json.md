# A `slot_state` that was stored as JSON cannot be decoded

Status: open

Found by an independent tester (a model).

**Trigger.** An app persists the client's `slot_state` with `msgspec.json`. Decoding it raises `ValidationError`. MessagePack works. A small fleet does not show it, because a job announces slots only from a period of 10 s.

**Cause.** The default of `SlotState.due_until` in `client/slots.py` is negative infinity, which JSON encodes as null.

No fix has been tried yet.

**Test:** `test_slot_state_can_be_stored_as_json` in `tests/unit/client/test_stored_slots.py`, an expected failure.
