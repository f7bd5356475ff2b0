"""Uploads the model as its delta, then a correct delta, with what release 0.3.0 documents.

Usage: released_faulty_device.py JOB_ID TOKEN URL... Prints the outcome of each round.
"""

import sys

from rookfl.client import DeviceClient, TrainingResult


def run_round(client, is_delta):
    result = client.run_round(lambda model, _: TrainingResult(model, 1, is_delta))
    print(result.outcome, result.error)


if __name__ == "__main__":
    job_id, token, *urls = sys.argv[1:]
    with DeviceClient(urls, job_id, token) as device_client:
        run_round(device_client, is_delta=True)
        run_round(device_client, is_delta=False)
