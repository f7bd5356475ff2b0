"""The device SDK and the operator client (docs/sdk.md)."""

from importlib import import_module
from typing import TYPE_CHECKING

from rookfl.auth.tokens import issue_device_token
from rookfl.client.blocking_operator import BlockingOperatorClient
from rookfl.client.http.transport import HttpTransport, Request, Response, Transport, TransportError
from rookfl.client.operator import OperatorClient
from rookfl.core.records.releases import Gate
from rookfl.protocol.errors import (
    ErrorCode,
    JobFinishedError,
    ProtocolError,
    RefusalError,
    RetryableError,
)
from rookfl.protocol.evaluations import VersionReference
from rookfl.protocol.metrics import format_metrics_csv

if TYPE_CHECKING:
    from rookfl.auth.enrollment import issue_enrolled_token
    from rookfl.client.blocking import DeviceClient
    from rookfl.client.device import AsyncDeviceClient
    from rookfl.client.drift import DriftCorrection
    from rookfl.client.results import Outcome, RoundResult
    from rookfl.client.secure.device import SecureDevice, open_secure_device
    from rookfl.client.slots import SlotState
    from rookfl.client.training import TrainingFunction, TrainingResult, encode_delta
    from rookfl.client.training_profile import TrainingProfile
    from rookfl.protocol.encodings import decode_quantized
else:
    _DEVICE_MODULES = (
        ".device",
        ".blocking",
        ".drift",
        ".results",
        ".slots",
        ".training",
        ".training_profile",
        ".secure.device",
        "..protocol.encodings",
        "..auth.enrollment",
    )

    def __getattr__(name: str) -> object:
        """Import the device SDK on first use. It loads NumPy, which an operator does not need."""
        for module_name in _DEVICE_MODULES:
            if name in __all__ and hasattr(module := import_module(module_name, __name__), name):
                return getattr(module, name)
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")


__all__ = [
    "AsyncDeviceClient",
    "BlockingOperatorClient",
    "DeviceClient",
    "DriftCorrection",
    "ErrorCode",
    "Gate",
    "HttpTransport",
    "JobFinishedError",
    "OperatorClient",
    "Outcome",
    "ProtocolError",
    "RefusalError",
    "Request",
    "Response",
    "RetryableError",
    "RoundResult",
    "SecureDevice",
    "SlotState",
    "TrainingFunction",
    "TrainingProfile",
    "TrainingResult",
    "Transport",
    "TransportError",
    "VersionReference",
    "decode_quantized",
    "encode_delta",
    "format_metrics_csv",
    "issue_device_token",
    "issue_enrolled_token",
    "open_secure_device",
]
