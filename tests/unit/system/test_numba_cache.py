import os
import subprocess
import sys
from pathlib import Path

import pytest

from rookfl.core.aggregation import kernels
from rookfl.system.jit.compilation import compile_durably

PROGRAM = """
from rookfl.system.jit import lazy_numba

@lazy_numba.njit(cache=True)
def double_value(value):
    return 2 * value

@lazy_numba.njit(cache=True)
def add_doubles(value):
    return double_value(value) + double_value(0.25)

print(add_doubles(3), sum(add_doubles.stats.cache_hits.values()))
"""


@pytest.mark.parametrize("pattern", ["*.nbi", "*.nbc", "*.nb?"])
@pytest.mark.parametrize(
    "corrupt_content",
    [lambda content: b"", lambda content: bytes(len(content)), lambda content: content[:-40]],
    ids=["empty", "zeroed", "truncated"],
)
def test_corrupt_cache_is_replaced(tmp_path, pattern, corrupt_content):
    program_file = tmp_path / "program.py"
    program_file.write_text(PROGRAM)
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}

    def run_program():
        return subprocess.check_output([sys.executable, program_file], env=environment, text=True)

    assert run_program() == "6.5 0\n"
    for path in tmp_path.rglob(pattern):
        path.write_bytes(corrupt_content(path.read_bytes()))
    assert run_program() == "6.5 0\n"
    assert run_program() == "6.5 1\n"


def test_node_fsyncs_the_cache_of_its_kernels(monkeypatch):
    synced_paths = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced_paths.add(Path(file.name)))
    compile_durably(kernels.compile_kernels)
    expected = set(Path(kernels._add_batch.stats.cache_path).glob("*_add_batch*.nb?"))
    assert {path.suffix for path in expected} == {".nbi", ".nbc"}
    assert expected <= synced_paths
