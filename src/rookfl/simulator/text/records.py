"""Reads a corpus file: JSON Lines or CSV with `user`, `text` and optionally `source`."""

import csv
import itertools
import json
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, TextIO

from rookfl.system.serialization.json_input import convert_whole_floats

MAX_FILE_BYTES = 256 * 2**20
DEFAULT_SOURCE = "text"

_DELIMITERS = ",;\t|"
_MAX_HEADER_LINE_NUMBER = 20
_COLOR_CODE = re.compile(r"\x1b\[[0-9;]*m")
_EXPONENT_NOTATION = re.compile(r"[0-9]([.,][0-9]+)?[eE]\+[0-9]+")


class CorpusError(Exception):
    """The corpus is missing, invalid or too small. The message names the cause."""


class Record(NamedTuple):
    user: str
    text: str
    source: str = DEFAULT_SOURCE


def read_records(path: Path) -> Iterator[Record]:
    parsers = dict.fromkeys((".jsonl", ".ndjson"), _parse_json_lines)
    parsers |= dict.fromkeys((".csv", ".tsv"), _parse_csv)
    try:
        if path.suffix.lower() not in parsers:
            raise ValueError(f"the file name must end in one of {', '.join(parsers)}")
        if (size := path.stat().st_size) > MAX_FILE_BYTES:
            raise ValueError(
                f"the file has {size} bytes, and the limit is {MAX_FILE_BYTES}; "
                "use a sample of the users"
            )
        with path.open(encoding="utf-8-sig") as file:
            yield from parsers[path.suffix.lower()](file)
    except OSError as error:
        raise CorpusError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise CorpusError(f"{path}: the file is not UTF-8: {error}") from error
    except ValueError as error:
        raise CorpusError(f"{path}: {error}") from error


def _parse_json_lines(file: TextIO) -> Iterator[Record]:
    for line_number, line in enumerate(file, 1):
        if not line.strip():
            continue
        try:
            fields = json.loads(line)
            if not isinstance(fields, dict):
                raise ValueError("expected one JSON object per line")
            yield _create_record({key.strip().lower(): value for key, value in fields.items()})
        except json.JSONDecodeError as error:
            raise ValueError(
                f"line {line_number}: {error.msg} (column {error.colno}); "
                "expected one JSON object per line"
            ) from error
        except (ValueError, RecursionError) as error:
            raise ValueError(f"line {line_number}: {error}") from error


def _parse_csv(file: TextIO) -> Iterator[Record]:
    csv.field_size_limit(MAX_FILE_BYTES)
    header_line_number, names, delimiter = _read_header(file)
    # Without `strict`, an unclosed quote would turn the rest of the file into one user's text.
    reader = csv.reader(file, delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        for row in reader:
            if not "".join(row).strip() or _normalize_names(row) == names:
                continue
            if "".join(row[len(names) :]).strip():
                raise ValueError(
                    f"the row has {len(row)} fields, and the header has {len(names)}; "
                    f"quote text that contains {delimiter!r}"
                )
            yield _create_record(dict(zip(names, row, strict=False)))
    except UnicodeDecodeError:
        raise
    except (ValueError, csv.Error) as error:
        raise ValueError(f"line {header_line_number + reader.line_num}: {error}") from error


def _read_header(file: TextIO) -> tuple[int, list[str], str]:
    """Return the header's line number, column names and delimiter."""
    for line_number, line in enumerate(itertools.islice(file, _MAX_HEADER_LINE_NUMBER), 1):
        for delimiter in _DELIMITERS:
            row = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            names = _normalize_names(row)
            if {"user", "text"} <= set(names):
                if repeated := [name for name in Record._fields if names.count(name) > 1]:
                    raise ValueError(f"line {line_number}: the column {repeated[0]} is repeated")
                return line_number, names, delimiter
    raise ValueError("expected a header row with the columns user and text")


def _normalize_names(row: list[str]) -> list[str]:
    names = [name.strip().lower() for name in row]
    while names and not names[-1]:
        names.pop()
    return names


def _create_record(fields: dict[str, object]) -> Record:
    fields["source"] = fields.get("source") if fields.get("source") is not None else ""
    values = []
    for name in Record._fields:
        if name not in fields:
            raise ValueError(f"{name} is missing")
        if isinstance(fields[name], float):
            fields[name] = convert_whole_floats(fields[name])
        if type(fields[name]) not in (str, int):
            raise ValueError(f"{name} is {json.dumps(fields[name]):.40}; expected a string")
        values.append(str(fields[name]).strip())
    user, text, source = values
    if not user:
        raise ValueError("user is empty")
    if _EXPONENT_NOTATION.fullmatch(user):
        raise ValueError(
            f"user is {user!r}, a rounded number that may merge users; export the column as text"
        )
    return Record(user, _COLOR_CODE.sub("", text), source or DEFAULT_SOURCE)
