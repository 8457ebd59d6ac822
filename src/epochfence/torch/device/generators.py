"""The default random generators of torch: the CPU's, and the current device's if it is in use."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import torch
from torch import Tensor

from epochfence.torch.device.selection import find_active_module


def seed_torch_generators(seed: int) -> None:
    torch.default_generator.manual_seed(seed)
    if active := find_active_module():
        active[1].manual_seed(seed)


def get_torch_generator_states() -> list[Tensor]:
    active = find_active_module()
    return [torch.get_rng_state(), *([active[1].get_rng_state()] if active else [])]


def set_torch_generator_states(states: Sequence[Tensor]) -> None:
    torch.set_rng_state(states[0])
    if len(states) > 1 and (active := find_active_module()):
        active[1].set_rng_state(states[1])


@contextmanager
def fork_torch_generators() -> Iterator[None]:
    states = get_torch_generator_states()
    try:
        yield
    finally:
        set_torch_generator_states(states)
