"""Views of tensors as the numpy arrays that the core hashes and copies."""

import math
import mmap
import sys
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from typing import TYPE_CHECKING, Any, TypeGuard

import ml_dtypes
import numpy as np
import torch
from torch import Tensor

from epochfence.errors import ConfigurationError
from epochfence.state.memory import MIN_MAPPED_BYTES, Array

if TYPE_CHECKING:
    from torch.distributed.tensor import DTensor

_INTEGER_DTYPES = {1: torch.int8, 2: torch.int16, 4: torch.int32}


def is_distributed(tensor: Tensor) -> TypeGuard["DTensor"]:
    if type(tensor) is Tensor:
        return False
    # A program without DTensors does not pay for the import.
    module = sys.modules.get("torch.distributed.tensor")
    return module is not None and isinstance(tensor, module.DTensor)


def get_local_tensor(tensor: Tensor) -> Tensor:
    """Return this rank's shard of a DTensor, or a plain tensor itself."""
    return tensor._local_tensor if is_distributed(tensor) else tensor


class TensorBindings:
    """The memory of tensors. Assigning `data` replaces it without a new object or version."""

    def __init__(self, tensors: Iterable[Tensor]) -> None:
        self._tensors = list(map(get_local_tensor, tensors))
        self._aliases = [tensor.detach() for tensor in self._tensors]

    def are_intact(self) -> bool:
        return all(map(Tensor.is_set_to, self._tensors, self._aliases))

    def find_addresses(self) -> set[int]:
        """Return the addresses of the original and the current storages."""
        return set(map(get_storage_address, self._tensors + self._aliases))

    def _list_rebound(self) -> list[tuple[Tensor, Tensor]]:
        pairs = () if self.are_intact() else zip(self._tensors, self._aliases, strict=True)
        return [(tensor, alias) for tensor, alias in pairs if not tensor.is_set_to(alias)]

    def isolate_values(self) -> None:
        """Copy each rebound tensor, whose value may be in the original memory of another."""
        for tensor, _ in self._list_rebound():
            tensor.data = tensor.data.clone()

    def restore_memory(self) -> None:
        """Move each rebound tensor back into its memory. Call `isolate_values` first."""
        for tensor, alias in self._list_rebound():
            if (tensor.dtype, tensor.shape) != (alias.dtype, alias.shape):
                raise ConfigurationError(
                    f"the update assigned {tensor.dtype}{list(tensor.shape)} to the data of a "
                    f"parameter or of optimizer state, expected {alias.dtype}{list(alias.shape)}"
                )
            tensor.data = alias.copy_(tensor.data)


def get_storage_address(tensor: Tensor) -> int:
    return get_local_tensor(tensor).untyped_storage().data_ptr()


def count_shards(tensor: Tensor) -> int:
    """Return into how many distinct parts the ranks of a group split `tensor`."""
    if not is_distributed(tensor):
        return 1
    sizes = zip(tensor.device_mesh.shape, tensor.placements, strict=True)
    return math.prod(size for size, placement in sizes if not placement.is_replicate())


def wrap_local_tensor(local: Tensor, template: Tensor) -> Tensor:
    """Return `local` with the mesh and placements of `template`, without a collective."""
    if not is_distributed(template):
        return local
    shard = template._local_tensor
    is_alike = (local.dtype, local.device, local.shape) == (shard.dtype, shard.device, shard.shape)
    if is_alike and not local.requires_grad:  # `from_local` takes several times as long.
        return type(template)(local, template._spec, requires_grad=False)
    return type(template).from_local(
        local,
        template.device_mesh,
        template.placements,
        shape=template.shape,
        stride=template.stride(),
    )


def _count_storage_uses(tensor: Tensor) -> int:
    storage = tensor.untyped_storage()
    return torch._C._storage_Use_Count(storage._cdata)


@cache
def _find_exclusive_use_count() -> int | None:
    """Return the use count of a storage with one tensor, or None if it does not reveal a view.

    torch has no public count. Without this private one, gradients need a buffer of their own.
    """
    tensor = torch.empty(2, device="cpu")
    try:
        exclusive_count = _count_storage_uses(tensor)
        view = tensor.detach()
        return exclusive_count if _count_storage_uses(view) == exclusive_count + 1 else None
    except (AttributeError, TypeError, RuntimeError):
        return None


def has_exclusive_storage(tensor: Tensor, *, is_allocated_by_torch: bool = False) -> bool:
    """Return whether `tensor` is all of a private allocation that no other tensor views.

    A storage is not resizable if numpy or a file owns it, but also once numpy has viewed it.
    """
    storage = tensor.untyped_storage()
    return (
        (is_allocated_by_torch or storage.resizable())
        and not storage.is_shared()
        and storage.nbytes() == tensor.nbytes
        and (exclusive_count := _find_exclusive_use_count()) is not None
        and _count_storage_uses(tensor) == exclusive_count
    )


def allocate_zeros(template: Tensor, dtype: torch.dtype) -> Tensor:
    """Return `torch.zeros_like(template, dtype=dtype)`, with no resident page until it is written.

    A forked data loader worker retains every resident page that its parent overwrites later.
    """
    byte_count = template.numel() * dtype.itemsize
    if byte_count < MIN_MAPPED_BYTES or is_distributed(template) or not template.is_cpu:
        return torch.zeros_like(template, dtype=dtype)
    # Unlike the core's buffers, this keeps its content in a forked child, which may save it.
    mapping = mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    with suppress(OSError):  # The kernel has no transparent huge pages.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    strides = get_dense_strides(template)
    return torch.frombuffer(mapping, dtype=dtype).as_strided(template.shape, strides).detach()


def get_dense_strides(tensor: Tensor) -> tuple[int, ...]:
    """Return the strides of `torch.empty_like(tensor)`."""
    return tensor.stride() if tensor.is_contiguous() else torch.empty_like(tensor).stride()


def _is_current_accelerator(device: torch.device) -> bool:
    accelerator = torch.accelerator.current_accelerator()
    is_accelerator = accelerator is not None and accelerator.type == device.type
    return is_accelerator and device.index == torch.accelerator.current_device_index()


def validate_tensor(name: str, tensor: Tensor) -> None:
    local = get_local_tensor(tensor)
    if torch.nn.parameter.is_lazy(tensor):
        problem = "is uninitialized; run one forward pass before creating the Replica"
    elif not (local.is_cpu or _is_current_accelerator(local.device)):
        problem = (
            f"is on device {local.device}, expected the CPU or the current device of "
            "torch.accelerator, which epochfence.torch.select_device() sets and returns"
        )
    elif local.layout != torch.strided or local.is_quantized:
        problem = f"has layout {local.layout} and dtype {local.dtype}, expected a dense tensor"
    else:
        return
    raise ConfigurationError(f"tensor {name!r} {problem}")


@cache
def _find_extension_dtype(dtype: torch.dtype) -> Any:
    """Return None if numpy has `dtype`, else its ml_dtypes type or an integer of its size."""
    name = str(dtype).removeprefix("torch.")
    if hasattr(np, name) or dtype == torch.bool:
        return None
    return getattr(ml_dtypes, name, f"u{dtype.itemsize}")


def view_as_array(tensor: Tensor) -> Array:
    """Return an array on the memory of this rank's part of `tensor`, with the same strides."""
    local = get_local_tensor(tensor).detach()
    dtype = _find_extension_dtype(local.dtype)
    if dtype is None:
        return local.numpy()
    array: Array = local.view(_INTEGER_DTYPES[local.element_size()]).numpy().view(dtype)
    return array


def read_array(tensor: Tensor) -> Array:
    """Like `view_as_array`, but return a copy of a tensor that is on a device."""
    return view_as_array(get_local_tensor(tensor).detach().cpu())


def write_array(tensor: Tensor, array: Array) -> None:
    """Copy a result of `read_array` back. As with a write to a view, the version stays."""
    local = get_local_tensor(tensor).data
    if _find_extension_dtype(local.dtype) is not None:
        local, array = local.view(_INTEGER_DTYPES[array.itemsize]), array.view(f"i{array.itemsize}")
    local.copy_(torch.from_numpy(array))


def view_as_tensor(array: Array) -> Tensor:
    """`array` has a dtype of numpy, or bfloat16."""
    if array.dtype == ml_dtypes.bfloat16:
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(array)
