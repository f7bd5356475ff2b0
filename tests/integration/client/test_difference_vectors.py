"""The Python, JavaScript and Kotlin clients against clients/difference_vectors.json."""

import json
import subprocess
from pathlib import Path

import pytest

from rookfl.protocol.differences import InvalidDifferenceError, apply_difference
from tests.programs import build_kotlin_client, require_program

VECTOR_FILE = Path(__file__).parents[3] / "clients/difference_vectors.json"
VECTORS = json.loads(VECTOR_FILE.read_text())


@pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: vector["name"])
def test_python_matches_the_vector(vector):
    base = vector["base"] and bytes.fromhex(vector["base"])
    try:
        actual = apply_difference(bytes.fromhex(vector["difference"]), base, vector["size"]).hex()
    except InvalidDifferenceError:
        actual = None
    assert actual == vector["file"]


@pytest.mark.parametrize("language", ["javascript", "kotlin"])
def test_client_matches_the_vectors(language):
    if language == "kotlin":
        command = [*build_kotlin_client(), "rookfl.CheckDifferenceVectorsKt"]
    else:
        program = Path(__file__).with_name("check_difference_vectors.mjs")
        command = [require_program("node"), program]
    output = subprocess.check_output([*command, VECTOR_FILE], text=True)
    assert output.splitlines() == [vector["name"] for vector in VECTORS]
