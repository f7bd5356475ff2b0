"""What the features' loads share."""

import random
import threading
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from rookfl.client import OperatorClient
from tests.robustness.history import EVENT_DECODER, Exchange
from tests.robustness.nodes import IsolatedCluster
from tests.robustness.recording import Recorder, RecordingTransport

# Longer than any fault together with several abandoned attempts.
PROGRESS_TIMEOUT_SECONDS = 240.0
_CUT_PROBABILITY = 0.05


@dataclass(frozen=True)
class LoadContext:
    cluster: IsolatedCluster
    operator: OperatorClient
    recorder: Recorder
    history_directory: Path
    end_event: threading.Event
    # Each is a promise and a message.
    violations: list[tuple[str, str]]
    counts: Counter[str]

    @property
    def generator(self) -> random.Random:
        return self.recorder.generator

    def create_transport(self, device_id: str) -> RecordingTransport:
        return RecordingTransport(self.recorder, device_id, _CUT_PROBABILITY)

    def read_exchanges(self) -> list[Exchange]:
        return EVENT_DECODER.decode_lines((self.history_directory / "exchanges.jsonl").read_bytes())
