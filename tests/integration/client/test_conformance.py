"""The Python, JavaScript and Kotlin clients against the test vectors and the fault scenarios."""

import asyncio
import json
import shutil
import sys
from pathlib import Path

import numpy as np
import pytest

from rookfl.tensors.quantization import CODE_BITS, dequantize_values, quantize_values
from testkit.conformance import SCENARIO_FAULTS, run_program, run_scenario
from testkit.fault_proxy import FaultProxy
from testkit.jobs import Job
from tests.integration.client.device_programs import (
    PYTHON_DEVICE,
    ROOT_DIRECTORY,
    get_device_command,
    read_output_lines,
)
from tests.programs import build_kotlin_client, require_program

VECTOR_FILE = ROOT_DIRECTORY / "clients/vectors.json"
VECTORS = json.loads(VECTOR_FILE.read_text())
SAMPLING_FILE = ROOT_DIRECTORY / "clients/sampling_vectors.json"
SLOT_FILE = ROOT_DIRECTORY / "clients/slot_vectors.json"
WORK_PLAN_FILE = ROOT_DIRECTORY / "clients/work_plan_vectors.json"


def test_python_matches_the_vectors_of_every_encoding():
    assert {vector["encoding"] for vector in VECTORS} == set(CODE_BITS)
    for vector in VECTORS:
        values, encoding = np.array(vector["values"], np.float32), vector["encoding"]
        blocks = quantize_values(values, encoding, np.random.default_rng(0))
        assert blocks.tobytes().hex() == vector["row"]
        assert dequantize_values(blocks, encoding, len(values)).tolist() == vector["decoded"]


def test_javascript_matches_the_integer_vectors():
    program = Path(__file__).with_name("check_vectors.mjs")
    names = read_output_lines(require_program("node"), program, VECTOR_FILE)
    assert names == [vector["name"] for vector in VECTORS if vector["encoding"] != "float16"]


@pytest.mark.parametrize("language", ["javascript", "kotlin"])
def test_client_matches_the_slot_vectors(language):
    if language == "kotlin":
        command = [*build_kotlin_client(), "rookfl.CheckSlotsKt"]
    else:
        command = [require_program("node"), Path(__file__).with_name("check_slots.mjs")]
    expected = [vector["key"] for vector in json.loads(SLOT_FILE.read_text())]
    assert read_output_lines(*command, SLOT_FILE) == expected


def test_kotlin_refuses_an_invalid_query_state_whatever_the_values(tmp_path):
    """A failure for only some values would reveal them to the servers, without noise."""

    def create_case(kind, value, words=(), **settings):
        query = {"kind": kind, "bounds": [], "categories": [], "max_word_size": 24} | settings
        state = {"query": query, "seed": 0, "round_index": 4, "words": words}
        return {"state": state, "value": value}

    cases = [
        create_case("heavy-hitters", "secret", ["a"] * 4095 + ["secret"]),
        create_case("heavy-hitters", 1),
        create_case("histogram", None, categories=["a"]),
        create_case("histogram", "secret", bounds=[0]),
        create_case("mean", "secret", bounds=[0, 1]),
        create_case("heavy-hitters", "secret", ["a"] * 4096 + ["secret"]),
        create_case("heavy-hitters", "secret", max_word_size=None),
        create_case("histogram", "secret", categories=["a"] * 1024 + ["secret"]),
        create_case("histogram", 2000, bounds=list(range(1024))),
        create_case("mean", 1, bounds=[2, 0]),
        create_case("mean", 1, bounds=[0]),
        create_case("mean", 1e308, bounds=[0, 1e308]),
    ]
    (path := tmp_path / "cases.json").write_text(json.dumps(cases))
    lines = read_output_lines(*build_kotlin_client(), "rookfl.CheckQueryStatesKt", path)
    assert lines == ["true true"] * 5 + ["false false"] * 7


def test_kotlin_matches_the_vectors():
    names = read_output_lines(*build_kotlin_client(), "rookfl.CheckVectorsKt", VECTOR_FILE)
    assert names == [vector["name"] for vector in VECTORS]


@pytest.mark.parametrize("language", ["javascript", "kotlin"])
def test_client_matches_the_work_plan_vectors(language):
    if language == "kotlin":
        command = [*build_kotlin_client(), "rookfl.CheckWorkPlansKt"]
    else:
        command = [require_program("node"), Path(__file__).with_name("check_work_plans.mjs")]
    expected = [vector["name"] for vector in json.loads(WORK_PLAN_FILE.read_text())]
    assert read_output_lines(*command, WORK_PLAN_FILE) == expected


@pytest.mark.parametrize("language", ["javascript", "kotlin"])
def test_client_matches_the_sampling_vectors(language):
    if language == "kotlin":
        command = [*build_kotlin_client(), "rookfl.CheckSamplesKt"]
    else:
        command = [require_program("node"), Path(__file__).with_name("check_samples.mjs")]
    expected = [vector["name"] for vector in json.loads(SAMPLING_FILE.read_text())]
    assert read_output_lines(*command, SAMPLING_FILE) == expected


@pytest.mark.parametrize("language", ["python", "javascript", "kotlin"])
def test_client_passes_every_scenario(language):
    expected = dict.fromkeys(SCENARIO_FAULTS, "passed")
    if language == "javascript":
        expected["float16"] = "passed in float32"
    command = get_device_command(language)
    lines = read_output_lines(sys.executable, "-m", "testkit.conformance", *command)
    assert lines == [f"{name}: {result}" for name, result in expected.items()]


@pytest.mark.parametrize("language", ["python", "javascript", "kotlin"])
async def test_redirected_client_stays_at_its_aggregator(cluster, transport, language):
    command = await asyncio.to_thread(get_device_command, language)
    async with FaultProxy(cluster, [("check_in", "redirect")]) as proxy:
        await run_program(Job(cluster, transport), command, "redirects", proxy)
    first, *later = proxy.list_exchanges("check_in")
    exchanges = [*later[:2], *proxy.list_exchanges("speed_test")]
    hosts = {exchange.request.host for exchange in exchanges}
    assert len(exchanges) > 2 and len(hosts) == 1 and first.request.host not in hosts


async def test_training_the_prefetched_file_fails_a_scenario(cluster, transport, tmp_path):
    directory = shutil.copytree(ROOT_DIRECTORY / "examples/javascript", tmp_path / "client")
    source = (directory / "prefetch.mjs").read_text()
    source = source.replace("download?.file.digest !== file.digest", "!download")
    (directory / "prefetch.mjs").write_text(source.replace("(download, { file })", "(download)"))
    command = [require_program("node"), directory / "device.mjs"]
    with pytest.raises(AssertionError, match="scalar has an error of"):
        await run_scenario(Job(cluster, transport), command, "stale_prefetch")


async def test_wrong_delta_fails_a_scenario(cluster, transport):
    source = PYTHON_DEVICE.read_text().replace("(1 - tensor) / 2", "(1 - tensor) / 2.1")
    with pytest.raises(AssertionError, match="weight has an error of"):
        await run_scenario(Job(cluster, transport), [sys.executable, "-c", source], "int8")
