"""The forms in which users have their checkpoints, and the limits of a model."""

import json
import pickle

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.client.model_files import read_model_file
from rookfl.tensors import InvalidModelError, encode_tensors, get_metadata
from rookfl.tensors.model_import import MAX_TENSOR_COUNT, import_model

MODEL = {"a": np.arange(6, dtype=np.float32).reshape(2, 3), "b": np.array(7)}
SHARDS = {"a": "model-00001-of-00002.safetensors", "b": "model-00002-of-00002.safetensors"}
INDEX_NAME = "model.safetensors.index.json"


def write_shards(directory, weight_map=SHARDS, encoding="utf-8"):
    for name, file_name in SHARDS.items():
        (directory / file_name).write_bytes(encode_tensors({name: MODEL[name]}, {"format": "pt"}))
    (directory / INDEX_NAME).write_text(json.dumps({"weight_map": weight_map}), encoding)


def encode_header(shapes):
    fields = {str(index): {"dtype": "F32", "shape": shape} for index, shape in enumerate(shapes)}
    text = json.dumps(fields).encode()
    return len(text).to_bytes(8, "little") + text


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("name", [INDEX_NAME, "."])
def test_shards_are_merged(tmp_path, name, encoding):
    write_shards(tmp_path, encoding=encoding)
    assert read_model_file(tmp_path / name) == encode_tensors(MODEL, {"format": "pt"})


@pytest.mark.parametrize(
    ("name", "changes", "message"),
    [
        (SHARDS["a"], {}, f"shard 1 of 2 .*{INDEX_NAME}"),
        (INDEX_NAME, {"b": "absent"}, "shard 'absent'.*No such file"),
        (INDEX_NAME, {"b": "sub/b"}, "directory of the index"),
        (INDEX_NAME, {"c": SHARDS["a"]}, "lists 'c'"),
        (INDEX_NAME, {"b": 1}, "not the index"),
    ],
)
def test_incomplete_checkpoint_is_refused(tmp_path, name, changes, message):
    write_shards(tmp_path, SHARDS | changes)
    with pytest.raises(InvalidModelError, match=message):
        read_model_file(tmp_path / name)


def test_directory_with_two_checkpoints_is_refused_until_one_is_deleted(tmp_path):
    write_shards(tmp_path)
    content = encode_tensors({"new": MODEL["a"]})
    (tmp_path / "model.safetensors").write_bytes(content)
    (tmp_path / "._model.safetensors").write_bytes(b"")
    for file_name in SHARDS.values():
        with pytest.raises(InvalidModelError, match=f"'{INDEX_NAME}', 'model.safetensors'"):
            read_model_file(tmp_path)
        (tmp_path / file_name).unlink()
    assert read_model_file(tmp_path) == content


def test_shard_of_an_earlier_save_is_ignored(tmp_path):
    write_shards(tmp_path)
    (tmp_path / "model-00003-of-00003.safetensors").write_bytes(encode_tensors(MODEL))
    assert read_model_file(tmp_path) == encode_tensors(MODEL, {"format": "pt"})


@pytest.mark.parametrize("save", [np.savez, np.savez_compressed])
def test_numpy_archive_is_read_in_any_memory_and_byte_order(tmp_path, save):
    save(tmp_path / "model.npz", a=MODEL["a"].astype(">f4", order="F"), b=MODEL["b"])
    assert read_model_file(tmp_path / "model.npz") == encode_tensors(MODEL)


@pytest.mark.parametrize(("value", "message"), [({}, "Object arrays"), ("text", "'a' has dtype")])
def test_numpy_archive_of_other_values_is_refused(tmp_path, value, message):
    np.savez(tmp_path / "model.npz", a=value)
    with pytest.raises(InvalidModelError, match=message):
        read_model_file(tmp_path / "model.npz")


# None of the headers is followed by data, so each limit is checked before any is read.
INVALID_FILES = {
    "an empty file": b"",
    "Git LFS pointer": b"version https://git-lfs.github.com/spec/v1\nsize 1\n",
    "a pickle": pickle.dumps(MODEL),
    "PyTorch checkpoint": b"PK\x03\x04" + bytes(26) + b"model/data.pkl",
    "HDF5": b"\x89HDF\r\n\x1a\n",
    "HTML page": b"<!DOCTYPE html>",
    "header of 33554432 bytes": (2**25).to_bytes(8, "little") + b"{",
    "65537 tensors": encode_header([[1]] * (MAX_TENSOR_COUNT + 1)),
    "65 dimensions": encode_header([[1] * 65]),
    "oversized shape": encode_header([[1], [0, 2**62]]),
    "4000000000 bytes": encode_header([[10**9]]),
}


@pytest.mark.parametrize("message", INVALID_FILES)
def test_error_names_the_kind_of_file_or_the_limit(tmp_path, message):
    (tmp_path / "model").write_bytes(INVALID_FILES[message])
    with pytest.raises(InvalidModelError, match=message):
        read_model_file(tmp_path / "model")
    with pytest.raises(InvalidModelError, match=message):
        import_model(INVALID_FILES[message])


@given(st.dictionaries(st.text(), st.text()))
def test_metadata_is_kept_and_its_order_does_not_change_the_bytes(metadata):
    content = encode_tensors(MODEL, metadata)
    assert get_metadata(content) == metadata
    assert encode_tensors(import_model(content), dict(reversed(metadata.items()))) == content
