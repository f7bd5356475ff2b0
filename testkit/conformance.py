"""Takes a device program through the protocol's faults on a local cluster (docs/clients.md)."""

import argparse
import asyncio
import shutil
import sys
import tempfile

import numpy as np

from rookfl.client import HttpTransport
from rookfl.protocol.encodings import decode_quantized, encode_quantized
from rookfl.tensors import encode_tensors
from testkit.clusters import start_cluster
from testkit.device_process import start_device_process
from testkit.fault_proxy import FaultProxy
from testkit.jobs import Job, create_config
from testkit.waiting import WAIT_TIMEOUT_SECONDS

MAX_CONCURRENT_SCENARIOS = 4
MODEL = {
    # The last block of 128 values is partial.
    "weight": np.random.default_rng(0).uniform(-1, 1, (301, 101)).astype(np.float32),
    "scalar": np.array(0.5, np.float32),
    "empty": np.zeros((0, 3), np.float32),
    "block/größe": np.array([3, 1, -5], np.float32),
    "counter": np.array(2**60 + 1, np.int64),
}
MODEL["tied_weight"] = MODEL["weight"]
# The largest rounding error of a delta whose magnitude is at most 1.
TOLERANCES = {"float32": 0, "float16": 2**-11, "int8": 1 / 127, "int4": 1 / 7, "int2": 1}
# A scenario that is named after an encoding uses it in both directions.
SCENARIO_FAULTS = {
    "stalled_download": [("download", "stall_body")],
    **{encoding: [] for encoding in TOLERANCES},
    "dropped_requests": [(kind, "drop") for kind in ("check_in", "download", "upload")],
    "proxy_errors": [(kind, "bad_gateway") for kind in ("check_in", "download", "upload")],
    "retry_after": [("check_in", "retry_after")],
    "cut_transfers": [("download", "cut_body"), ("upload", "cut_request")],
    "ignored_range": [("download", "cut_body"), ("download", "ignore_range")],
    "corrupt_download": [("download", "corrupt_body")],
    "lost_replies": [("check_in", "drop_reply"), ("upload", "drop_reply")],
    # It runs last, because the aggregator stays down.
    "killed_aggregator": [("upload", "kill_aggregator")],
}


def check_values(values, encoding):
    """The program moves each value halfway to 1 from the model that it downloaded."""
    downloaded = decode_quantized(encode_quantized(MODEL, encoding))
    assert values["counter"] == MODEL["counter"].item(), "the integer tensor changed"
    assert values["tied_weight"] == values["weight"], "equal deltas were rounded differently"
    for name in ("weight", "scalar", "block/größe"):
        delta = (1 - downloaded[name]) / 2
        errors = np.array(values[name]) - MODEL[name] - delta
        max_error = np.abs(errors).max()
        assert max_error <= TOLERANCES[encoding] + 1e-6, f"{name} has an error of {max_error:g}"
        if (name, encoding) == ("weight", "int2"):
            # These deltas lie midway between two codes. The standard error of the mean is 0.004.
            bias = errors[delta == 0.5].mean()
            assert abs(bias) < 0.05, (
                f"rounding has a bias of {bias:g}; expected stochastic rounding"
            )


async def run_scenario(job, command, name):
    encoding = name if name in TOLERANCES else "float32"
    settings = {"download_encoding": encoding, "upload_encoding": encoding, "clip_norm": 1000}
    await job.create(create_config(1, 1, max_version=1, **settings), encode_tensors(MODEL))
    token = job.devices[0].token
    with tempfile.TemporaryDirectory() as directory:
        async with (
            FaultProxy(job.cluster, SCENARIO_FAULTS[name]) as proxy,
            start_device_process(command, job.job_id, proxy.urls, token, directory) as process,
        ):
            await asyncio.wait_for(process.communicate(), WAIT_TIMEOUT_SECONDS)
    assert process.returncode == 0, f"the exit code is {process.returncode}; expected 0"
    assert not proxy.faults, f"no request reached the faults {proxy.faults}"
    update_ids = sorted(set(proxy.list_header_values("upload", "Rookfl-Update-Id")))
    assert len(update_ids) == 1, f"the uploads have the update IDs {update_ids}; expected one"
    check_ins = proxy.list_exchanges("check_in")
    is_declared = encoding == "float32" or f'"{encoding}"'.encode() in check_ins[0].body
    check_values(await job.wait_for_values(1), encoding if is_declared else "float32")
    assert await job.get_update_ids(1) == update_ids, "the manifest lists other update IDs"
    if name == "retry_after":
        delay = check_ins[1].start_time - check_ins[0].start_time
        assert delay >= 1.99, f"the retry came after {delay:.2f} s; Retry-After is 2"
    return "passed" if is_declared else "passed in float32"


async def run_scenarios(cluster, command):
    """Return each scenario's result. One aggregator of `cluster` is killed."""
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_SCENARIOS)

    async def get_result(name):
        try:
            async with semaphore, HttpTransport() as transport:
                return await run_scenario(Job(cluster, transport), command, name)
        except AssertionError as error:
            return f"FAILED: {error}"
        except TimeoutError:
            return f"FAILED: the job or the program did not finish in {WAIT_TIMEOUT_SECONDS} s"

    *names, last_name = SCENARIO_FAULTS
    results = [*await asyncio.gather(*map(get_result, names)), await get_result(last_name)]
    return dict(zip(SCENARIO_FAULTS, results, strict=True))


def main():
    parser = argparse.ArgumentParser(prog="python -m testkit.conformance", description=__doc__)
    parser.add_argument("program")
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    if not shutil.which(options.program):
        parser.error(f"program {options.program!r} is not an executable")
    with start_cluster(aggregator_count=3) as cluster:
        results = asyncio.run(run_scenarios(cluster, [options.program, *options.arguments]))
    for name, result in results.items():
        print(f"{name}: {result}")
    sys.exit(any(result.startswith("FAILED") for result in results.values()))


if __name__ == "__main__":
    main()
