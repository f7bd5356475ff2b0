"""Takes a device program through the protocol's faults on a local cluster (docs/clients.md)."""

import argparse
import asyncio
import json
import shutil
import sys
import tempfile

import numpy as np

from rookfl.client import HttpTransport
from rookfl.protocol.device import DIFFERENCE_ENCODING
from rookfl.protocol.encodings import decode_quantized, encode_quantized
from rookfl.tensors import encode_tensors
from testkit.check_in_conformance import CHECK_IN_SCENARIO_FAULTS, check_second_check_in
from testkit.clusters import start_cluster
from testkit.device_process import start_device_process
from testkit.fault_proxy import FaultProxy
from testkit.jobs import Device, Job, create_config
from testkit.reference.samples import read_probabilities
from testkit.secure_conformance import SECURE_SCENARIO_FAULTS, run_secure_scenario
from testkit.waiting import WAIT_TIMEOUT_SECONDS, wait_until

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
# A program that prefetches asks the CDN for a range, and then for the rest.
CDN_SCENARIO_FAULTS = {
    "cdn": [],
    "cdn_ignored_range": [("cdn", ""), ("cdn", "ignore_range")],
    "cdn_retry_after": [("cdn", "long_retry_after")],
    "cdn_unauthenticated": [("cdn", "unauthenticated")],
    "cdn_redirect": [("cdn", "http_redirect")],
    "cdn_stall": [("cdn", "stall")],
    "cdn_slow": [("cdn", "slow_body")],
    "cdn_cut": [("cdn", "cut_body")],
    "cdn_wrong_bytes": [("cdn", "corrupt_body")],
}
# A scenario that is named after an encoding uses it in both directions.
SCENARIO_FAULTS = {
    "stalled_download": [("download", "stall_body")],
    **{encoding: [] for encoding in TOLERANCES},
    "sampled_rows": [("upload", "cut_request")],
    "dropped_requests": [(kind, "drop") for kind in ("check_in", "download", "upload")],
    "proxy_errors": [(kind, "bad_gateway") for kind in ("check_in", "download", "upload")],
    "proxy_refusals": [(kind, "forbidden_page") for kind in ("check_in", "download", "upload")],
    "proxy_redirects": [(kind, "proxy_redirect") for kind in ("check_in", "download", "upload")],
    "proxy_conflict": [("upload", "conflict_page")],
    "foreign_replies": [("check_in", "foreign_json"), ("upload", "foreign_json")],
    "broken_chunks": [("upload", "broken_chunks")],
    "retry_after": [("check_in", "retry_after")],
    "redirects": [("check_in", "redirect"), ("download", "redirect")],
    "cut_transfers": [("download", "cut_body"), ("upload", "cut_request")],
    "ignored_range": [("download", "cut_body"), ("download", "ignore_range")],
    "corrupt_download": [("download", "corrupt_body")],
    "lost_replies": [("check_in", "drop_reply"), ("upload", "drop_reply")],
    "failed_speed_test": [("speed_test", "bad_gateway")],
    **CDN_SCENARIO_FAULTS,
    **CHECK_IN_SCENARIO_FAULTS,
    "several_jobs": [],
    "stale_prefetch": [],
    "difference": [],
    "refused_difference": [],
    "cancelled_invitation": [],
    **SECURE_SCENARIO_FAULTS,
    "failover_while_invited": [],
    "killed_aggregator": [("upload", "kill_aggregator")],
}
# In these, the program is invited while another device keeps round 1 open.
DIFFERENCE_SCENARIOS = ("difference", "refused_difference")
INVITATION_SCENARIOS = (
    "stale_prefetch",
    *DIFFERENCE_SCENARIOS,
    "cancelled_invitation",
    "failover_while_invited",
)
# A round of one device that follows no plan has no budget, so the proxy gives it one.
SAMPLING_FIELDS = {"budget_seconds": 600, "upload_size": 32_368, "row_fractions": [0.25, 0.25]}
# These run last and one at a time, because an aggregator stays down.
DESTRUCTIVE_SCENARIOS = ("failover_while_invited", "killed_aggregator")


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


def check_sample(values, body):
    """Each kept row is the delta over its declared probability, within the rounding of int4."""
    max_size = SAMPLING_FIELDS["row_fractions"][1] * SAMPLING_FIELDS["upload_size"] + 1024
    assert len(body) <= max_size, f"the upload has {len(body)} bytes; expected at most {max_size:g}"
    assert values["tied_weight"] == values["weight"], "equal deltas were sampled differently"
    weight = MODEL["weight"]
    probabilities = read_probabilities(body)[-weight.size :].reshape(weight.shape)
    errors = probabilities * (values["weight"] - weight) - (probabilities > 0) * (1 - weight) / 2
    assert np.abs(errors).max() < 0.25, "a kept row is not the delta over its probability"
    ratio = np.sum(values["weight"] - weight) / np.sum((1 - weight) / 2)
    assert abs(ratio - 1) < 0.05, f"the sample adds {ratio:.0%} of the delta; expected about 100%"


def check_cdn_requests(proxy, name):
    if not (requests := proxy.list_exchanges("cdn")):
        return "passed without a CDN"
    assert not any(proxy.list_header_values("cdn", "Authorization")), "the CDN got the token"
    fallbacks = proxy.list_exchanges("download")
    if name in ("cdn", "cdn_ignored_range"):
        assert not fallbacks, "an aggregator served a download although the CDN works"
        return "passed"
    assert requests[-1].start_time < fallbacks[0].start_time, "the failed CDN was asked again"
    delay = fallbacks[0].start_time - requests[-1].start_time
    assert delay < 10, f"the aggregator was asked {delay:.0f} s after the CDN; expected at most 3"
    return "passed"


def list_check_ins(proxy):
    return [json.loads(exchange.body) for exchange in proxy.list_exchanges("check_in")]


def list_reports(proxy):
    return [message["ready"] for message in list_check_ins(proxy) if message.get("ready")]


def is_scenario_declared(check_in, name):
    encodings = {"float32", *check_in.get("encodings", [])}
    if name in DIFFERENCE_SCENARIOS:
        return {"int8", DIFFERENCE_ENCODING} <= encodings
    return name not in TOLERANCES or name in encodings


async def interrupt_invitation(job, proxy, name):
    """Once the program has prefetched version 0, apply the scenario's fault."""
    await wait_until(lambda: list_check_ins(proxy))
    declaration = list_check_ins(proxy)[0]
    if not declaration.get("can_prefetch") or not is_scenario_declared(declaration, name):
        return
    await wait_until(lambda: list_check_ins(proxy)[-1].get("prefetched_digest"))
    last_check_in = proxy.list_exchanges("check_in")[-1]
    if name == "refused_difference":
        proxy.faults.append(("download", "not_found"))
    elif name == "cancelled_invitation":
        await job.operator.pause_job(job.job_id)
        await wait_until(
            lambda: any(
                item.reply.get("status") == "rejected"
                for item in proxy.list_exchanges("check_in")
                if item.start_time >= last_check_in.start_time
            )
        )
        await job.operator.resume_job(job.job_id)
    elif name == "failover_while_invited":
        host = last_check_in.request.host
        await proxy.kill_aggregator(last_check_in.request)
        await wait_until(lambda: proxy.list_exchanges("check_in")[-1].request.host != host)
        assert list_check_ins(proxy)[-1].get("ready"), "the next aggregator got no ready report"


async def run_program(job, command, name, proxy, other_job_ids=()):
    """Return the version that the program's update should produce."""
    encoding = name if name in TOLERANCES else "float32"
    settings = {"download_encoding": encoding, "upload_encoding": encoding, "clip_norm": 1000}
    if name in DIFFERENCE_SCENARIOS:
        settings["download_encoding"] = "int8"
    if name == "sampled_rows":
        settings |= {"upload_encoding": "int4", "min_row_fraction": 0.25}
    is_second = name in INVITATION_SCENARIOS
    config = create_config(1, 1, max_version=1 + is_second, **settings)
    # Round 1 adds this, so a program that trains the prefetched version 0 has the wrong delta.
    delta = {key: np.zeros(tensor.shape, np.float32) for key, tensor in MODEL.items()}
    delta["scalar"] += is_second
    await job.create(config, encode_tensors(MODEL | {"scalar": MODEL["scalar"] - delta["scalar"]}))
    if is_second:
        await (first_device := Device(job, "first-device")).join_round()
    with tempfile.TemporaryDirectory() as directory:
        arguments = job.job_id, proxy.urls, job.devices[0].token, directory, other_job_ids
        async with start_device_process(command, *arguments) as process:
            output = asyncio.ensure_future(process.communicate())
            try:
                if is_second:
                    await interrupt_invitation(job, proxy, name)
                    await first_device.upload_values(delta)
                await asyncio.wait_for(asyncio.shield(output), WAIT_TIMEOUT_SECONDS)
            finally:
                output.cancel()
                await asyncio.wait([output])
    assert process.returncode == 0, f"the exit code is {process.returncode}; expected 0"
    return config.max_version


async def run_several_jobs(job, command):
    """The program also names two jobs of one round each, and one that does not exist."""
    others = [Job(job.cluster, job.transport) for _ in range(2)]
    encodings = {"download_encoding": "float32", "upload_encoding": "float32"}
    for other in others:
        config = create_config(1, 1, max_version=1, clip_norm=1000, **encodings)
        await other.create(config, encode_tensors(MODEL))
    other_job_ids = [other.job_id for other in others]
    async with FaultProxy(job.cluster) as proxy:
        await run_program(job, command, "several_jobs", proxy, [*other_job_ids, "unknown"])
    check_values(await job.wait_for_values(1), "float32")
    if not (last_check_in := list_check_ins(proxy)[-1]).get("other_job_ids"):
        return "passed without other jobs"
    for other in others:
        check_values(await other.wait_for_values(1), "float32")
    round_ids, expected = last_check_in.get("routed_round_ids"), dict.fromkeys(other_job_ids, 1)
    assert round_ids == expected, f"routed_round_ids is {round_ids}; expected {expected}"
    return "passed"


async def run_scenario(job, command, name):
    if name == "several_jobs":
        return await run_several_jobs(job, command)
    if name in SECURE_SCENARIO_FAULTS:
        return await run_secure_scenario(job, command, name)
    fields = SAMPLING_FIELDS if name == "sampled_rows" else {}
    has_cdn = name in CDN_SCENARIO_FAULTS
    async with FaultProxy(job.cluster, SCENARIO_FAULTS[name], lambda _: fields, has_cdn) as proxy:
        version = await run_program(job, command, name, proxy)
    faults = [fault for fault in proxy.faults if fault[0] not in ("speed_test", "cdn")]
    assert not faults, f"no request reached the faults {faults}"
    assert not proxy.list_exchanges("redirect_target"), "the program followed an HTTP redirect"
    update_ids = sorted(set(proxy.list_header_values("upload", "Rookfl-Update-Id")))
    assert len(update_ids) == 1, f"the uploads have the update IDs {update_ids}; expected one"
    declaration = list_check_ins(proxy)[0]
    is_declared = is_scenario_declared(declaration, name)
    encoding = name if name in TOLERANCES and is_declared else "float32"
    if name in DIFFERENCE_SCENARIOS and "int8" in declaration.get("encodings", []):
        encoding = "int8"
    values = await job.wait_for_values(version)
    if name == "sampled_rows":
        if read_probabilities(body := proxy.list_exchanges("upload")[0].body) is None:
            return "passed without sampling"
        check_sample(values, body)
    else:
        check_values(values, encoding)
    assert await job.get_update_ids(version) == update_ids, "the manifest lists other update IDs"
    if name == "retry_after":
        first, second, *_ = proxy.list_exchanges("check_in")
        delay = second.start_time - first.start_time
        assert delay >= 1.99, f"the retry came after {delay:.2f} s; Retry-After is 2"
    if name == "proxy_conflict":
        # A status request has no kind.
        requests = [*proxy.list_exchanges("upload")[1:], *proxy.list_exchanges(None)]
        assert requests, "the program took a proxy's error page for the upload's outcome"
    if name == "float32" or (name == "difference" and is_declared):
        upload_time = proxy.list_exchanges("upload")[0].start_time
        downloads = proxy.list_exchanges("download")
        size = sum(item.reply_size for item in downloads if item.start_time < upload_time)
        file_size = len(encode_quantized(MODEL, encoding))
        assert size < 1.5 * file_size, "the prefetched file was not used"
    if name in CHECK_IN_SCENARIO_FAULTS:
        return check_second_check_in(proxy, name)
    if has_cdn:
        return check_cdn_requests(proxy, name)
    if name in DIFFERENCE_SCENARIOS and not is_declared:
        return "passed without differences"
    if name in INVITATION_SCENARIOS and not declaration.get("can_prefetch"):
        return "passed without invitations"
    return "passed" if is_declared else "passed in float32"


async def run_scenarios(cluster, command):
    """Return each scenario's result. Two aggregators of `cluster` are killed."""
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_SCENARIOS)

    async def get_result(name):
        try:
            async with semaphore, HttpTransport() as transport:
                return await run_scenario(Job(cluster, transport), command, name)
        except AssertionError as error:
            return f"FAILED: {error}"
        except TimeoutError:
            return f"FAILED: the job or the program did not finish in {WAIT_TIMEOUT_SECONDS} s"

    names = [name for name in SCENARIO_FAULTS if name not in DESTRUCTIVE_SCENARIOS]
    results = dict(zip(names, await asyncio.gather(*map(get_result, names)), strict=True))
    return results | {name: await get_result(name) for name in DESTRUCTIVE_SCENARIOS}


def main():
    parser = argparse.ArgumentParser(prog="python -m testkit.conformance", description=__doc__)
    parser.add_argument("program")
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    if not shutil.which(options.program):
        parser.error(f"program {options.program!r} is not an executable")
    with start_cluster(aggregator_count=4, use_key_holders=True) as cluster:
        results = asyncio.run(run_scenarios(cluster, [options.program, *options.arguments]))
    for name, result in results.items():
        print(f"{name}: {result}")
    sys.exit(any(result.startswith("FAILED") for result in results.values()))


if __name__ == "__main__":
    main()
