"""A step has the same manifest in a worker process as in its coordinator."""

import io
import pickle
from functools import partial

import msgspec
import numpy as np
import pytest

from rookfl.core.records.manifest import UpdateEntry
from rookfl.core.versions import publication
from rookfl.system.serialization.pickling import StructPickler
from tests.unit.core.aggregation.in_process_job import SECURE, InProcessJob


def copy_by_pickle(value):
    StructPickler(file := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(value)
    return pickle.loads(file.getvalue())


def test_copy_omits_and_writes_the_same_default_values():
    entry = UpdateEntry("p", "u", "en/0", 1, 1, 1.0, 1.0, 0, density=float("0"))
    content = msgspec.json.encode(entry)
    assert b"density" in content
    assert b"sample_norm" not in content
    assert msgspec.json.encode(copy_by_pickle(entry)) == content


@pytest.mark.parametrize("settings", [{}, SECURE])
def test_copy_of_a_step_derives_the_same_blobs(monkeypatch, settings):
    derive_version, generator, is_equal = publication.derive_version, np.random.default_rng(0), []

    def derive_twice(*arguments, entries, **fields):
        # As in a checkpoint's reports.
        entries = msgspec.msgpack.decode(msgspec.msgpack.encode([*entries]), type=list[UpdateEntry])
        step = partial(derive_version, *arguments, entries=entries, **fields)
        local, remote = step(), copy_by_pickle(copy_by_pickle(step)())
        is_equal.append(msgspec.json.encode(local) == msgspec.json.encode(remote))
        return local

    def create_tensors(scale):
        return {"w": generator.normal(0, scale, (9, 8)).astype(np.float32)}

    monkeypatch.setattr(publication, "derive_version", derive_twice)
    job = InProcessJob(create_tensors(1), 40, optimizer={"kind": "adaptive"}, **settings)
    for _ in range(3):
        job.publish_round([create_tensors(0.01) for _ in range(40)], range(1, 41))
    assert is_equal == [True] * 3
