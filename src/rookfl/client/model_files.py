"""Reads a checkpoint as one safetensors file (docs/models.md, "Files")."""

import json
import zipfile
import zlib
from pathlib import Path

import msgspec
import numpy as np

from rookfl.tensors import (
    LENGTH_SIZE,
    MAX_MODEL_BYTES,
    InvalidModelError,
    Schema,
    Tensors,
    encode_tensors,
    get_metadata,
    model_import,
)
from rookfl.tensors.role_inference import Roles, decode_roles, encode_roles

# A float64 model is twice the size of its float32 copy.
_MAX_FILE_SIZE = 2 * MAX_MODEL_BYTES + model_import.MAX_HEADER_SIZE
_INDEX_PATTERN = "*.safetensors.index.json"


class _Index(msgspec.Struct):
    # Tensor name to the file name of its shard.
    weight_map: dict[str, str]


def read_model_file(path: str | Path) -> bytes:
    """Read a safetensors file, a shard index, a directory with either, or an `.npz` archive.

    Raises `InvalidModelError`, for an oversized model before any tensor is read.
    """
    path = Path(path)
    if path.is_dir():
        path = _find_checkpoint(path)
    if path.suffix.lower() == ".json":
        return _merge_shards(path)
    if path.suffix.lower() == ".npz" and zipfile.is_zipfile(path):
        return _convert_archive(path)
    model_import.check_file_name(path.name)
    # A pipe can be read only once.
    if path.is_file():
        model_import.check_limits(_read_schema(path))
        _check_size(path.stat().st_size)
    return path.read_bytes()


def _find_checkpoint(directory: Path) -> Path:
    """Return the only checkpoint. No rule tells which of two is the later save."""
    # A name that starts with a dot is hidden, such as the resource fork of a macOS archive.
    indexes, files = (
        sorted(directory.glob(f"[!.]{pattern}")) for pattern in (_INDEX_PATTERN, "*.safetensors")
    )
    shard_names = {path: set(_read_weight_map(path).values()) for path in indexes}
    # Transformers deletes the shards of an earlier save, and leaves their index.
    paths = [path for path in indexes if not files or shard_names[path] & {f.name for f in files}]
    listed_names = set().union(*shard_names.values())
    paths += [
        path
        for path in files
        if not (paths and (path.name in listed_names or model_import.is_shard_name(path.name)))
    ]
    if len(paths) != 1:
        raise InvalidModelError(
            f"the directory has the checkpoints {[path.name for path in paths]}; "
            f"expected one *.safetensors or {_INDEX_PATTERN}, or the path of one file"
        )
    return paths[0]


def _read_schema(path: Path) -> Schema:
    with path.open("rb") as file:
        return model_import.parse_schema(file.read(LENGTH_SIZE + model_import.MAX_HEADER_SIZE))


def _check_size(size: int) -> None:
    if size > _MAX_FILE_SIZE:
        raise InvalidModelError(
            f"the model has {size} bytes; the limit is {MAX_MODEL_BYTES} in float32"
        )


def _read_weight_map(index_path: Path) -> dict[str, str]:
    try:
        # Unlike msgspec, `json` accepts a byte order mark and UTF-16.
        return msgspec.convert(json.loads(index_path.read_bytes()), _Index).weight_map
    except (ValueError, msgspec.ValidationError, RecursionError) as error:
        message = f"the model is not the index of a sharded checkpoint: {error}"
        raise InvalidModelError(message) from error


def _merge_shards(index_path: Path) -> bytes:
    weight_map, schemas = _read_weight_map(index_path), {}
    for file_name in sorted(set(weight_map.values())):
        try:
            if Path(file_name).name != file_name:
                raise InvalidModelError("expected a file in the directory of the index")
            schemas[file_name] = _read_schema(index_path.parent / file_name)
        except (OSError, ValueError) as error:
            raise InvalidModelError(f"shard {file_name!r}: {error}") from error
    stored = {(name, file_name) for file_name, schema in schemas.items() for name in schema}
    for name, file_name in sorted(stored ^ set(weight_map.items())):
        raise InvalidModelError(f"only one of the index and shard {file_name!r} lists {name!r}")
    model_import.check_limits({name: schemas[file_name][name] for name, file_name in stored})
    model: Tensors = {}
    metadata: dict[str, str] = {}
    roles: Roles = {}
    for file_name in schemas:
        content = (index_path.parent / file_name).read_bytes()
        try:
            model |= model_import.import_model(content)
            for name, role in decode_roles(get_metadata(content)).items():
                if roles.setdefault(name, role) != role:
                    message = f"tensor {name!r} is {role}, but {roles[name]} in an earlier shard"
                    raise InvalidModelError(message)
        except InvalidModelError as error:
            raise InvalidModelError(f"shard {file_name!r}: {error}") from error
        metadata |= get_metadata(content)
    return encode_tensors(model, metadata | (encode_roles(roles) if roles else {}))


def _convert_archive(path: Path) -> bytes:
    try:
        with np.load(path, allow_pickle=False) as archive:
            _check_size(sum(member.file_size for member in archive.zip.infolist()))
            model = {name: np.asarray(array) for name, array in archive.items()}
    except (ValueError, EOFError, MemoryError, zipfile.BadZipFile, zlib.error) as error:
        raise InvalidModelError(f"the NumPy archive cannot be read: {error}") from error
    for name, array in model.items():
        if array.dtype.kind not in "fiub" or array.itemsize > 8:
            raise InvalidModelError(
                f"tensor {name!r} has dtype {array.dtype}; expected real numbers of up to 64 bits"
            )
    return encode_tensors(model)
