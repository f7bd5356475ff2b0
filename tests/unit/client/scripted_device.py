"""A device client with scripted responses."""

import numpy as np

from rookfl.client import AsyncDeviceClient
from rookfl.protocol.device import Assignment, ModelVersion, RetryWindow
from rookfl.protocol.errors import ErrorReply
from rookfl.tensors import compute_digest, encode_tensors
from testkit.scripted_transport import ScriptedTransport

MODEL_CONTENT = encode_tensors({"w": np.array([1, 2], np.float32)})
MODEL = ModelVersion(5, compute_digest(MODEL_CONTENT), len(MODEL_CONTENT), "http://a/model")
ASSIGNMENT = Assignment("job", 7, "ticket", MODEL, "http://a/update", 100, {}, RetryWindow(0, 0))


def create_client(*replies, urls=("http://a", "http://b"), **options):
    transport = ScriptedTransport(*replies)
    return AsyncDeviceClient(urls, "job", "token", transport, **options), transport


def create_refusal(code):
    return ErrorReply(code, "message", retryable=False)
