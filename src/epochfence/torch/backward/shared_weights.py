"""Finds the weights that several pipeline stages hold, so that the norm counts them once."""

from typing import TYPE_CHECKING

import numpy as np
import torch.distributed
from torch import Tensor
from xxhash import xxh3_64_intdigest

from epochfence.state.memory import Array
from epochfence.torch.backward.gradients import redistribute_gradient
from epochfence.torch.tensors import read_array

if TYPE_CHECKING:
    from torch.distributed.device_mesh import DeviceMesh


def _describe_weight(parameter: Tensor) -> object:
    """Equal values alone prove no tie, since stages with one seed start with equal weights."""
    gradient = redistribute_gradient(parameter)
    if gradient is None:
        return None
    arrays = [read_array(gradient.to_dense() if gradient.is_sparse else gradient)]
    if not arrays[0].any():
        return None
    arrays.append(read_array(parameter))
    return tuple(xxh3_64_intdigest(array.ravel().view(np.uint8).data) for array in arrays)


@torch.no_grad()
def find_duplicate_weights(parameters: list[Tensor], pipeline_mesh: "DeviceMesh") -> Array:
    """Return 1 for each parameter whose values and nonzero gradient an earlier stage has too."""
    descriptions = list(map(_describe_weight, parameters))
    stages = [descriptions] * pipeline_mesh.size()
    torch.distributed.all_gather_object(stages, descriptions, group := pipeline_mesh.get_group())
    earlier = {each for stage in stages[: group.rank()] for each in stage} - {None}
    return np.array([each in earlier for each in descriptions], np.float32)
