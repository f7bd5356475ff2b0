"""Tests that show an open bug, and that only the bug's own assertion may fail."""

from contextlib import contextmanager
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).parents[1]


class KnownBugError(Exception):
    """An assertion within `expect_bug` has failed."""


def mark_known_bug(name, is_deterministic=True):
    """Return the mark of a test that shows the bug of journal/bugs/`name`.md."""
    path = f"journal/bugs/{name}.md"
    assert (ROOT_DIRECTORY / path).exists(), f"{path} does not exist"
    return pytest.mark.xfail(reason=path, raises=KnownBugError, strict=is_deterministic)


@contextmanager
def expect_bug():
    """Enclose the assertion that shows the bug. A failure outside it fails the test."""
    try:
        yield
    except (AssertionError, pytest.fail.Exception) as error:
        raise KnownBugError(str(error)) from error
