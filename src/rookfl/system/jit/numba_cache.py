"""A cache of compiled code that survives a power loss. Numba does not fsync its files."""

import pickle
from typing import Any

from numba.core import caching

_DECODING_ERRORS = EOFError, pickle.UnpicklingError
_FunctionCache: Any = caching.FunctionCache


class RepairingCache(_FunctionCache):  # type: ignore[misc]
    """Treats an empty, zeroed or truncated file as a miss, and replaces it."""

    def load_overload(self, signature: object, context: object) -> object:
        try:
            return super().load_overload(signature, context)
        except _DECODING_ERRORS:
            return None

    def save_overload(self, signature: object, result: object) -> None:
        try:
            super().save_overload(signature, result)
        except _DECODING_ERRORS:
            # Only an unreadable index is reset: a new one renumbers files that others may load.
            self.flush()
            super().save_overload(signature, result)
