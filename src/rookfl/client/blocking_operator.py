"""The operator client for synchronous programs, and for notebooks."""

import functools
import inspect
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from rookfl.client.http.failover import DEFAULT_RETRY_TIMEOUT_SECONDS
from rookfl.client.http.runner import BlockingClient
from rookfl.client.operator import OperatorClient

_METHOD_NAMES = [
    name
    for name, _ in inspect.getmembers(OperatorClient, inspect.iscoroutinefunction)
    if not name.startswith("_")
]


class BlockingOperatorClient(BlockingClient):
    """Has every method of `OperatorClient`, without `await`. Threads may share it."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        *,
        ca_file: Path | None = None,
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
    ) -> None:
        super().__init__(ca_file)
        self._client = OperatorClient(
            urls, token, self._transport, retry_timeout_seconds=retry_timeout_seconds
        )

    def __dir__(self) -> list[str]:
        return [*super().__dir__(), *_METHOD_NAMES]

    def __getattr__(self, name: str) -> Callable[..., Any]:
        if name not in _METHOD_NAMES:
            raise AttributeError(f"OperatorClient has no method {name!r}")
        method = getattr(self._client, name)

        @functools.wraps(method)
        def call_method(*arguments: Any, **keywords: Any) -> Any:
            return self._run_coroutine(method(*arguments, **keywords))

        return call_method
