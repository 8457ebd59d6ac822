"""The names of a mesh's dimensions decide which ranks get different samples."""

import pytest
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.testing._internal.distributed.fake_pg import FakeStore

from epochfence import ConfigurationError
from epochfence.torch.parallel.data_parallel import DataPartition, find_data_partition


@pytest.fixture(autouse=True)
def initialize_last_rank():
    dist.init_process_group("fake", rank=3, world_size=4, store=FakeStore())
    yield
    dist.destroy_process_group()


@pytest.mark.parametrize(
    ("shape", "names", "part_count"),
    [((4,), ("cp",), 1), ((2, 2), ("dp", "cp"), 2), ((4,), ("dp_shard",), 4), ((4,), None, 4)],
)
def test_only_data_dimensions_split_a_batch(shape, names, part_count):
    model = fully_shard(nn.Linear(4, 4), mesh=init_device_mesh("cpu", shape, mesh_dim_names=names))
    assert find_data_partition(model, 4, None) == DataPartition(part_count - 1, part_count)


@pytest.mark.parametrize("name", ["dp_cp", "fsdp", "world"])
def test_ambiguous_dimension_requires_data_mesh(name):
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp", "cp"))
    model = fully_shard(nn.Linear(4, 4), mesh=mesh._flatten(name))
    with pytest.raises(ConfigurationError, match="pass data_mesh="):
        find_data_partition(model, 4, None)
    assert find_data_partition(model, 4, mesh["dp"]) == DataPartition(1, 2)
