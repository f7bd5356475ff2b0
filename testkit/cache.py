"""Optional reuse of generated phones and finished runs between invocations."""

import contextlib
import functools
import hashlib
import os
import pickle
import tempfile
from pathlib import Path
from unittest import mock

from msgspec import Struct, structs

from rookfl.simulator.scenario import Group, Scenario

# An entry's key is the function's name and arguments. Empty the directory after a code change.
CACHE_VARIABLE = "ROOKFL_BENCHMARK_CACHE"


@contextlib.contextmanager
def ensure_cache_directory():
    """Use a temporary directory, also in new processes, unless `CACHE_VARIABLE` is set."""
    with (
        tempfile.TemporaryDirectory(prefix="rookfl-cache-") as directory,
        mock.patch.dict(os.environ, {CACHE_VARIABLE: os.environ.get(CACHE_VARIABLE, directory)}),
    ):
        yield


def format_key(value):
    """Like `repr`, without a scenario's default values, so that a new setting changes no key."""
    if isinstance(value, tuple):
        return f"({', '.join(map(format_key, value))}{',' * (len(value) == 1)})"
    if not isinstance(value, Struct):
        return repr(value)
    defaults = structs.asdict(type(value)()) if isinstance(value, Scenario | Group) else {}
    fields = [item for item in structs.asdict(value).items() if item not in defaults.items()]
    return f"{type(value).__name__}({', '.join(f'{n}={format_key(v)}' for n, v in fields)})"


def cache_on_disk(function):
    """Store the results of `function` in the directory that `CACHE_VARIABLE` names, if any."""

    @functools.wraps(function)
    def call(*arguments):
        if CACHE_VARIABLE not in os.environ:
            return function(*arguments)
        directory = Path(os.environ[CACHE_VARIABLE]) / function.__name__
        path = directory / hashlib.sha256(format_key(arguments).encode()).hexdigest()
        if path.exists():
            return pickle.loads(path.read_bytes())
        result = function(*arguments)
        directory.mkdir(parents=True, exist_ok=True)
        # Another process may read the entry while this one writes it.
        with tempfile.NamedTemporaryFile(dir=directory, delete=False) as file:
            pickle.dump(result, file)
        Path(file.name).replace(path)
        return result

    return call
