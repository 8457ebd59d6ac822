"""The zero gradients that `zero_grad(set_to_none=False)` keeps from one step to the next.

Momentum and weight decay move an unused parameter only if it has one. So the state has a mask of
the parameters that had a gradient in the last update, with one bit each, in hexadecimal.
"""

from collections.abc import Iterator
from itertools import compress

import numpy as np
import torch
from torch import Tensor

from epochfence.torch.backward.gradients import GradientBuckets
from epochfence.torch.model.parameters import sort_parameters


class ZeroGradients:
    def __init__(self, buckets: GradientBuckets) -> None:
        self._buckets, self._parameters = buckets, sort_parameters(buckets.parameters)

    def encode_mask(self) -> str:
        return np.packbits([p.grad is not None for p in self._parameters.values()]).tobytes().hex()

    def _decode_mask(self, mask: str) -> set[str]:
        flags = np.unpackbits(np.frombuffer(bytes.fromhex(mask), np.uint8))
        return set(compress(self._parameters, flags))

    def create_gradients(self, mask: str) -> Iterator[tuple[Tensor, Tensor]]:
        """Yield the parameters that are trainable or in `mask`, each with a dense zero gradient."""
        names = self._decode_mask(mask)
        for name, parameter in self._parameters.items():
            if parameter.requires_grad or name in names:
                yield parameter, torch.zeros_like(parameter)

    def reset_gradients(self, mask: str) -> None:
        """Zero the gradients of `mask` that the program has not set to None, and clear the rest."""
        names = self._decode_mask(mask)
        for name, parameter in self._parameters.items():
            if parameter.grad is None or name not in names:
                parameter.grad = None
            elif self._buckets.is_sparse(name):
                indexes = torch.empty(1, 0, dtype=torch.int64)
                rows = parameter.new_empty(0, *parameter.shape[1:])
                parameter.grad = torch.sparse_coo_tensor(
                    indexes, rows, parameter.shape, check_invariants=False
                )
            else:
                parameter.grad = torch.zeros_like(parameter)
