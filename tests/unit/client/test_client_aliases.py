"""The PyTorch adapter with parameters that share memory, and with quantization observers."""

import numpy as np
import pytest
import torch
from msgspec import convert, structs
from torch import nn
from torch.ao import quantization

from rookfl.client.pytorch import create_result, load_module, save_module
from rookfl.core.config import JobConfig
from rookfl.core.tensor_roles import check_changed_roles, check_roles
from rookfl.core.versions.publication import create_initial_version
from rookfl.tensors import InvalidModelError, decode_tensors, get_metadata

PRIVATE_CONFIG = convert({"privacy": {"epsilon": 8.0, "delta": 1e-6, "round_count": 10}}, JobConfig)
VIEWS = {
    "equal": lambda x: x,
    "transposed": lambda x: x.T,
    "flat": lambda x: x.view(-1),
    "rows": lambda x: x[1:],
    "columns": lambda x: x[:, 1:],
}


def create_module(*tensors):
    return nn.ParameterList(map(nn.Parameter, tensors))


def export_module(module, directory):
    save_module(module, directory / "model")
    return decode_tensors((directory / "model").read_bytes())


def create_initial_model(config, module, directory):
    model = export_module(module, directory)
    metadata = get_metadata((directory / "model").read_bytes())
    publication = create_initial_version("job", config, model, metadata)
    content = publication.blobs[publication.record.model_digest]
    return decode_tensors(content), get_metadata(content)


def test_private_job_keeps_declared_aliases_and_their_declaration(tmp_path):
    config = structs.replace(PRIVATE_CONFIG, tied_tensors=(("0", "1"),))
    model, metadata = create_initial_model(config, create_module(*[torch.rand(3)] * 2), tmp_path)
    assert list(model) == ["0", "1"]
    with pytest.raises(InvalidModelError, match="'1' shares the memory"):
        check_changed_roles(PRIVATE_CONFIG, model, metadata)


def test_trained_name_is_loaded_instead_of_its_buffer():
    module = create_module(torch.zeros(3))
    module.register_buffer("copy", module[0].data)
    load_module(module, {"0": np.ones(3, np.float32), "copy": np.zeros(3, np.float32)})
    assert module[0].tolist() == [1, 1, 1]


@pytest.mark.parametrize("create_view", VIEWS.values(), ids=VIEWS)
def test_private_job_stores_shared_memory_once(create_view, tmp_path):
    source, target = torch.arange(12.0).reshape(3, 4), torch.zeros(3, 4)
    module = create_module(source, create_view(source))
    assert list(create_initial_model(JobConfig(), module, tmp_path)[0]) == ["0", "1"]
    model, _ = create_initial_model(PRIVATE_CONFIG, module, tmp_path)
    assert list(model) == ["0"]
    load_module(module := create_module(target, create_view(target)), model)
    assert torch.equal(module[1], create_view(source))
    module[1].data += 1
    assert create_result(module, model, 1).tensors["0"].sum() == module[1].numel()


@pytest.mark.parametrize("create_view", VIEWS.values(), ids=VIEWS)
def test_stored_copies_that_differ_get_only_the_trained_change(create_view):
    target = torch.zeros(3, 4)
    module = create_module(target, create_view(target))
    model = {str(n): np.float32(torch.randint(99, x.shape).numpy()) for n, x in enumerate(module)}
    load_module(module, model)
    target += (change := torch.arange(12.0).reshape(3, 4))
    delta = create_result(module, model, 1).tensors
    assert delta["0"].tolist() == change.tolist()
    assert delta["1"].tolist() == create_view(change).tolist()


def test_disjoint_views_of_one_storage_are_separate(tmp_path):
    values = torch.rand(2, 4, 4)
    tensors = values[0], values[1, :, ::2], values[1, 1:3, 1], torch.empty(0), torch.empty(0)
    assert len(export_module(create_module(*tensors), tmp_path)) == 5


def test_trained_name_owns_memory_that_a_frozen_one_shares(tmp_path):
    module = create_module(*[torch.rand(3)] * 2)
    module[0].requires_grad_(False)
    assert list(export_module(module, tmp_path)) == ["1"]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("backend", ["qnnpack", "x86"])
def test_job_of_observers_without_a_batch_is_refused(backend, tmp_path):
    module = nn.Sequential(quantization.QuantStub(), nn.Linear(3, 2))
    module.qconfig = quantization.get_default_qat_qconfig(backend)
    module = quantization.prepare_qat(module)

    def check_saved_roles():
        model = export_module(module, tmp_path)
        check_roles(JobConfig(), model, get_metadata((tmp_path / "model").read_bytes()))

    with pytest.raises(InvalidModelError, match=r"_val' .* run one batch"):
        check_saved_roles()
    module(torch.rand(4, 3))
    check_saved_roles()
