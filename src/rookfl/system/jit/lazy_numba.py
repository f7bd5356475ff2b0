"""`numba.njit`, but Numba is imported only at the first call (journal/start-up.md)."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

Function = TypeVar("Function", bound=Callable[..., object])

_dispatchers: dict[Callable[..., object], Any] = {}


class _LazyDispatcher:
    def __init__(self, function: Callable[..., object], options: dict[str, Any]) -> None:
        self._function = function
        self._options = options

    def __call__(self, *arguments: object, **keywords: object) -> object:
        return self._get_dispatcher()(*arguments, **keywords)

    def __getattr__(self, name: str) -> object:
        """Numba reads a dispatcher's attributes to compile or inline a call to it."""
        return getattr(self._get_dispatcher(), name)

    def _get_dispatcher(self) -> Any:
        if self._function not in _dispatchers:
            import numba

            from rookfl.system.jit.numba_cache import RepairingCache

            dispatcher: Any = numba.njit(self._function, **self._options)
            if self._options.get("cache"):
                dispatcher._cache = RepairingCache(self._function)
            # Concurrent callers must get one dispatcher: the compiler holds only a weak reference.
            _dispatchers.setdefault(self._function, dispatcher)
        return _dispatchers[self._function]


def get_cache_directories() -> set[str]:
    """Return the directories of the cached functions that have been called."""
    return {path for item in list(_dispatchers.values()) if (path := item.stats.cache_path)}


def njit(**options: object) -> Callable[[Function], Function]:
    def wrap_function(function: Function) -> Function:
        return cast(Function, _LazyDispatcher(function, options))

    return wrap_function
