"""The roles that the shards of one checkpoint record."""

import json

import numpy as np
import pytest
from safetensors.numpy import save_file

from rookfl.client.model_files import read_model_file
from rookfl.tensors import InvalidModelError, get_metadata


def write_shards(directory, roles_by_shard):
    for name, roles in roles_by_shard.items():
        metadata = {"rookfl.roles": json.dumps(roles)}
        save_file({name: np.ones(2, np.float32)}, directory / f"{name}.safetensors", metadata)
    index = {"weight_map": {name: f"{name}.safetensors" for name in roles_by_shard}}
    (directory / "model.safetensors.index.json").write_text(json.dumps(index))


def test_roles_of_all_shards_apply(tmp_path):
    write_shards(tmp_path, {"a": {"a": "frozen"}, "b": {"b": "averaged"}})
    roles = json.loads(get_metadata(read_model_file(tmp_path))["rookfl.roles"])
    assert roles == {"a": "frozen", "b": "averaged"}


def test_conflicting_roles_are_refused(tmp_path):
    write_shards(tmp_path, {"a": {"a": "frozen"}, "b": {"a": "trained"}})
    with pytest.raises(InvalidModelError, match="'a' is trained, but frozen"):
        read_model_file(tmp_path)
