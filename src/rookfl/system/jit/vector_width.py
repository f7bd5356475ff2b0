"""Lets a compiled loop use 512-bit registers, which LLVM avoids on Intel processors.

The loops over an upload take a quarter less time with them (journal/member-cost.md).
"""

import functools
from typing import Any


class _WideVectorHint:
    """Call it in a compiled function. It has no effect on a processor without such registers."""

    def __call__(self) -> None:
        """Only the compiled call has an effect."""

    @functools.cached_property
    def _numba_type_(self) -> object:
        """Numba reads this when it compiles a call, so it is not imported earlier."""
        from numba import extending, types
        from numba.core.registry import cpu_target

        def add_attribute(context: Any, builder: Any, *_: object) -> object:
            # llvmlite's own `add` refuses attributes with a value.
            set.add(builder.function.attributes, '"prefer-vector-width"="512"')
            return context.get_dummy_value()

        # The typing context holds only a weak reference.
        self._intrinsic = extending.intrinsic(lambda _: (types.void(), add_attribute))
        cpu_target.typing_context.refresh()
        return cpu_target.typing_context.resolve_value_type(self._intrinsic)


prefer_wide_vectors = _WideVectorHint()
