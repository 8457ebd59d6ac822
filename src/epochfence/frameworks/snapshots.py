"""A copy of what a program may change inside a step."""

import copy
import random
from collections.abc import Sequence
from typing import Any

import numpy as np
from torch import Tensor, nn
from torch.optim import Optimizer

from epochfence.errors import create_unsaved_change_error
from epochfence.torch.device.generators import (
    get_torch_generator_states,
    set_torch_generator_states,
)


def merge_buffers(initial: list[Any], trained: list[Any], evaluated: list[Any]) -> list[Any]:
    """Combine two results of `copy_buffers` that have both begun with the values of `initial`."""
    merged = []
    for copies in zip(initial, trained, evaluated, strict=True):
        initial_bytes, trained_bytes, evaluated_bytes = (values.tobytes() for _, values in copies)
        if initial_bytes not in (trained_bytes, evaluated_bytes):
            raise create_unsaved_change_error(
                f"buffer {copies[0][0].name!r} changed in the micro-batches of a step, and in an "
                "evaluation between them, which has the saved value; evaluate only after an "
                "optimizer step, as with a val_check_interval that is a multiple of "
                "accumulate_grad_batches"
            )
        merged.append(copies[1] if evaluated_bytes == initial_bytes else copies[2])
    return merged


class GeneratorSnapshot:
    """Covers the default random generators of torch, Python and NumPy."""

    def __init__(self) -> None:
        self._torch_states = get_torch_generator_states()
        self._python_state, self._numpy_state = random.getstate(), np.random.get_state()

    def restore_state(self) -> None:
        set_torch_generator_states(self._torch_states)
        random.setstate(self._python_state)
        np.random.set_state(self._numpy_state)


class StateSnapshot:
    """Covers `param_groups`, `requires_grad`, and the given objects and dicts."""

    def __init__(
        self,
        model: nn.Module,
        optimizers: Sequence[Optimizer],
        objects: Sequence[Any],
        dicts: Sequence[dict[str, Any]],
    ) -> None:
        self._optimizers, self._objects, self._dicts = optimizers, objects, dicts
        groups = self._list_param_groups()
        options = [{k: v for k, v in group.items() if k != "params"} for group in groups]
        tensors = (v for group in options for v in group.values() if isinstance(v, Tensor))
        self._tensors = {id(tensor): tensor for tensor in tensors}
        """A tensor in `param_groups` keeps its identity, since the program may hold it."""
        self._contents = [tensor.detach().clone() for tensor in self._tensors.values()]
        self._options = copy.deepcopy(options, dict(self._tensors))
        self._states = copy.deepcopy(([value.state_dict() for value in objects], dicts))
        self._flags = [(parameter, parameter.requires_grad) for parameter in model.parameters()]

    def _list_param_groups(self) -> list[dict[str, Any]]:
        return [group for optimizer in self._optimizers for group in optimizer.param_groups]

    def restore_state(self) -> None:
        """It may be called repeatedly."""
        states, dict_contents = copy.deepcopy(self._states)
        for tensor, content in zip(self._tensors.values(), self._contents, strict=True):
            tensor.detach().copy_(content)
        for parameter, requires_grad in self._flags:
            parameter.requires_grad = requires_grad
        for value, state in zip(self._objects, states, strict=True):
            value.load_state_dict(state)
        options = copy.deepcopy(self._options, dict(self._tensors))
        for group, group_options in zip(self._list_param_groups(), options, strict=True):
            group.update(group_options)
        for values, entries in zip(self._dicts, dict_contents, strict=True):
            values.clear()
            values.update(entries)
