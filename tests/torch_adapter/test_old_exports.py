"""Exports that record no inputs, as those of version 0.2.0."""

from contextlib import closing

import numpy as np
import pytest
import torch
from torch import nn

from epochfence import ConfigurationError
from epochfence.checkpoint.file import write_rank_file
from epochfence.checkpoint.info import ExportInfo
from epochfence.state.shard import Shard
from epochfence.torch import load_export
from epochfence.torch.training_state import TrainingState

WEIGHT = np.arange(12, dtype=np.float32).reshape(4, 3)
BIAS = np.arange(4, dtype=np.float32)


def write_export(directory, states):
    manifests = []
    for state in states:
        with closing(Shard(state)) as shard:
            manifests.append(shard.compute_manifest())
    info = ExportInfo("job", 1, tuple(manifest.checksum for manifest in manifests), 1, ())
    for rank, state in enumerate(states):
        write_rank_file(directory, rank, state, manifests[rank].tensors, info)


def write_rows(directory, weight_rows, bias_rows):
    pairs = zip(weight_rows, bias_rows, strict=True)
    write_export(directory, [{"model.weight": WEIGHT[w], "model.bias": BIAS[b]} for w, b in pairs])


@pytest.mark.parametrize("rows", [[[0, 1], [2, 3]] * 2, [[0, 1], [2, 3], []]])
def test_shards_of_one_mesh_dimension_are_joined(tmp_path, rows):
    write_rows(tmp_path, rows, rows)
    load_export(tmp_path, model := nn.Linear(3, 4))
    assert (model.weight.tolist(), model.bias.tolist()) == (WEIGHT.tolist(), BIAS.tolist())


@pytest.mark.parametrize(
    ("weight_rows", "expected"),
    [([[0], [2], [1], [3]], "their order is unknown"), ([[0, 1]] * 2 + [[2, 3]] * 2, "no replica")],
)
def test_shards_of_two_mesh_dimensions_are_refused(tmp_path, weight_rows, expected):
    write_rows(tmp_path, weight_rows, [[0, 1]] * 2 + [[2, 3]] * 2)
    with pytest.raises(ConfigurationError, match=expected):
        load_export(tmp_path, nn.Linear(3, 4))


def test_shards_that_a_2_by_2_mesh_may_have_interleaved_are_refused(tmp_path):
    rows = [[0], [2], [1], [3]]
    write_rows(tmp_path, rows, rows)
    with pytest.raises(ConfigurationError, match="their order is unknown"):
        load_export(tmp_path, nn.Linear(3, 4))


def test_four_shards_that_tensor_parallelism_cannot_have_split_are_joined(tmp_path):
    tensors = {"model.0.weight": WEIGHT, "model.1.weight": BIAS}
    write_export(tmp_path, [{n: array[[row]] for n, array in tensors.items()} for row in range(4)])
    load_export(tmp_path, model := nn.Sequential(nn.Linear(3, 4, bias=False), nn.RMSNorm(4)))
    assert model[0].weight.tolist() == WEIGHT.tolist()


def test_parameter_groups_with_swapped_options_are_refused(tmp_path):
    model = nn.Linear(3, 4)
    groups = [{"params": [model.weight], "lr": 0.1}, {"params": [model.bias], "lr": 0.01}]
    write_export(tmp_path, [TrainingState(model, torch.optim.SGD(groups)).arrays])
    with pytest.raises(ConfigurationError, match="groups in the job's order"):
        load_export(tmp_path, model, torch.optim.SGD(groups[::-1]))
