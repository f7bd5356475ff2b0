"""Tensors that share memory, and so are one weight although they are separate objects."""

from collections.abc import Mapping

import torch


def find_owners(tensors: Mapping[str, torch.Tensor]) -> dict[str, str]:
    """Return, by name, the name of the tensor that contains all of its values.

    Among tensors with equal memory, the owner is the first trained one, or else the first.
    """
    first_names = {id(tensor): name for name, tensor in reversed(list(tensors.items()))}
    spans = {
        name: _get_span(tensor)
        for name, tensor in tensors.items()
        if first_names[id(tensor)] == name and _has_plain_memory(tensor)
    }
    owners, owner = {}, None
    for name in sorted(
        spans, key=lambda n: (spans[n].start, -spans[n].stop, not tensors[n].requires_grad)
    ):
        tensor = tensors[name]
        if owner and spans[name].stop <= spans[owner].stop and _can_own(tensors[owner], tensor):
            owners[name] = owner
        else:
            owner = name
    names = {name: first_names[id(tensor)] for name, tensor in tensors.items()}
    return {name: owners.get(first_name, first_name) for name, first_name in names.items()}


def has_equal_layout(first: torch.Tensor, second: torch.Tensor) -> bool:
    """Return whether two tensors of one owner have each value at the same index."""
    return first is second or (
        first.shape == second.shape
        and first.stride() == second.stride()
        and first.data_ptr() == second.data_ptr()
    )


def create_view(values: torch.Tensor, owner: torch.Tensor, alias: torch.Tensor) -> torch.Tensor:
    """Return what `alias` would contain if `owner` contained `values`."""
    copy = torch.empty_strided(owner.shape, owner.stride(), dtype=values.dtype).copy_(values)
    offset = (alias.data_ptr() - owner.data_ptr()) // owner.element_size()
    return copy.as_strided(alias.shape, alias.stride(), offset)


def _has_plain_memory(tensor: torch.Tensor) -> bool:
    is_plain = type(tensor) in (torch.Tensor, torch.nn.Parameter) and tensor.layout == torch.strided
    return is_plain and tensor.numel() > 0 and not tensor.is_meta


def _get_span(tensor: torch.Tensor) -> range:
    """Return the addresses from the first byte to the last."""
    strides = zip(tensor.shape, tensor.stride(), strict=True)
    length = 1 + sum((size - 1) * stride for size, stride in strides)
    return range(tensor.data_ptr(), tensor.data_ptr() + length * tensor.element_size())


def _can_own(owner: torch.Tensor, alias: torch.Tensor) -> bool:
    # The span of a slice of columns also contains the other columns.
    is_dense = len(_get_span(owner)) == owner.numel() * owner.element_size()
    return (
        (owner.device, owner.dtype) == (alias.device, alias.dtype)
        and (is_dense or has_equal_layout(owner, alias))
        and (owner.requires_grad or not alias.requires_grad)
    )
