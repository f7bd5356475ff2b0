"""The three clients against clients/cdn_vectors.json, which `openssl enc` produced."""

import json
import subprocess
from pathlib import Path

import pytest

from rookfl.protocol.cdn import create_file_cipher
from tests.programs import build_kotlin_client, require_program

VECTOR_FILE = Path(__file__).parents[3] / "clients/cdn_vectors.json"
VECTORS = json.loads(VECTOR_FILE.read_text())


@pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: vector["name"])
def test_python_matches_the_vector(vector):
    cipher = create_file_cipher(bytes.fromhex(vector["key"]), vector["offset"])
    assert cipher.update(bytes.fromhex(vector["ciphertext"])).hex() == vector["plaintext"]


@pytest.mark.parametrize("language", ["javascript", "kotlin"])
def test_client_matches_the_vectors(language):
    if language == "kotlin":
        command = [*build_kotlin_client(), "rookfl.CheckCdnVectorsKt"]
    else:
        command = [require_program("node"), Path(__file__).with_name("check_cdn_vectors.mjs")]
    output = subprocess.check_output([*command, VECTOR_FILE], text=True)
    assert output.splitlines() == [vector["name"] for vector in VECTORS]
