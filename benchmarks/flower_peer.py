"""Flower's side of `benchmarks.peers`. It runs in Flower's own virtual environment.

Usage: flower_peer.py server PORT PARAMETER_COUNT CLIENT_COUNT ROUND_COUNT
       flower_peer.py clients PORT PARAMETER_COUNT INDEX...
"""

import json
import resource
import statistics
import sys
import threading
import time

import numpy as np
from flwr.client import Client, start_client
from flwr.common import Code, FitRes, Parameters, Status, ndarrays_to_parameters
from flwr.server import ServerConfig, start_server
from flwr.server.strategy import FedAvg


def create_update(index: int, parameter_count: int) -> np.ndarray:
    return np.random.default_rng(index).standard_normal(parameter_count, np.float32)


class InstantClient(Client):
    """Serializes its update once, so that the clients are never the bottleneck."""

    def __init__(self, index: int, parameter_count: int) -> None:
        self._parameters = ndarrays_to_parameters([create_update(index, parameter_count)])
        self._example_count = 1 + index

    def fit(self, ins: object) -> FitRes:
        # Flower empties the list of tensors that it sends.
        parameters = Parameters(list(self._parameters.tensors), self._parameters.tensor_type)
        return FitRes(Status(Code.OK, ""), parameters, self._example_count, {})


def run_server(address: str, parameter_count: int, client_count: int, round_count: int) -> None:
    samples = []

    def record_round(round_number: int, arrays: list[np.ndarray], config: object) -> None:
        samples.append((time.monotonic(), time.process_time(), arrays[0][::1000].copy()))

    strategy = FedAvg(
        fraction_evaluate=0,
        min_fit_clients=client_count,
        min_available_clients=client_count,
        accept_failures=False,
        evaluate_fn=record_round,
        initial_parameters=ndarrays_to_parameters([np.zeros(parameter_count, np.float32)]),
    )
    # The first round includes the clients' start-up, and is not measured.
    start_server(server_address=address, config=ServerConfig(round_count + 1), strategy=strategy)
    times, cpu_times, models = zip(*samples[1:], strict=True)
    updates = [create_update(i, parameter_count)[::1000].copy() for i in range(client_count)]
    expected = np.average(updates, axis=0, weights=1 + np.arange(client_count))
    summary = {
        "round_seconds": statistics.median_high(np.diff(times)),
        "server_cpu_seconds": statistics.median_high(np.diff(cpu_times)),
        "peak_memory_bytes": 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
        "update_count": client_count,
        "verified": all(np.allclose(model, expected, atol=1e-5) for model in models),
    }
    print(json.dumps(summary))


def run_clients(address: str, parameter_count: int, *indices: int) -> None:
    for index in indices:
        options = {"server_address": address, "client": InstantClient(index, parameter_count)}
        threading.Thread(target=start_client, kwargs=options).start()


if __name__ == "__main__":
    role, port, *numbers = sys.argv[1:]
    {"server": run_server, "clients": run_clients}[role](f"127.0.0.1:{port}", *map(int, numbers))
