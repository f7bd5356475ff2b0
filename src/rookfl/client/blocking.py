"""The device client for programs that have no event loop."""

import asyncio
import inspect
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

from rookfl.client.device import AsyncDeviceClient, RoundResult
from rookfl.client.failover import DEFAULT_RETRY_TIMEOUT_SECONDS
from rookfl.client.training import TrainingFunction, TrainingResult
from rookfl.client.transport import HttpTransport
from rookfl.core.config import TrainingSettings
from rookfl.core.tensors import Tensors
from rookfl.protocol.device import ModelVersion
from rookfl.protocol.encodings import decode_quantized


class DeviceClient:
    """A blocking `AsyncDeviceClient` with its own connections. Use it as a context manager."""

    def __init__(
        self,
        urls: Sequence[str],
        job_id: str,
        token: str,
        *,
        ca_file: Path | None = None,
        locale: str = "und",
        link_class: int = 0,
        attributes: Mapping[str, str | None] | None = None,
        app_version: str | None = None,
        highest_version: int = 0,
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
    ) -> None:
        self._runner = asyncio.Runner()
        self._transport = HttpTransport(ca_file)
        self._client = AsyncDeviceClient(
            urls,
            job_id,
            token,
            self._transport,
            locale=locale,
            link_class=link_class,
            attributes=attributes,
            app_version=app_version,
            highest_version=highest_version,
            retry_timeout_seconds=retry_timeout_seconds,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def highest_version(self) -> int:
        return self._client.highest_version

    def run_round(self, train: TrainingFunction) -> RoundResult:
        """Wait for an assignment and complete it. `train` runs on the calling thread."""

        async def call_train(model: Tensors, settings: TrainingSettings) -> TrainingResult | None:
            result = train(model, settings)
            return await result if inspect.isawaitable(result) else result

        return self._runner.run(self._client.run_round(call_train))

    def get_latest_version(self) -> ModelVersion:
        return self._runner.run(self._client.get_latest_version())

    def download_tensors(self, model: ModelVersion) -> Tensors:
        return decode_quantized(self._runner.run(self._client.download_model(model)))

    def close(self) -> None:
        self._runner.run(self._transport.close())
        self._runner.close()
