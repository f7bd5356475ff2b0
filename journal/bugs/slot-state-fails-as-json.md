# A `slot_state` that was stored as JSON cannot be decoded

Status: fixed

Found by an independent tester (a model).

**Trigger.** An app persists the client's `slot_state` with `msgspec.json`. Decoding it raises `ValidationError`. MessagePack works. A small fleet does not show it, because a job announces slots only from a period of 10 s.

**Cause.** The default of `SlotState.due_until` in `client/slots.py` is negative infinity, which JSON encodes as null.

**Fix.** The field is optional, and None by default. The JSON that 0.6.0 wrote therefore decodes too, as does its MessagePack. Kotlin and JavaScript omit the field until they set it.

**Cost.** None.

**Test:** `test_slot_state_can_be_stored_as_json` in `tests/unit/client/test_stored_slots.py`. Storage is no part of the conformance contract.
