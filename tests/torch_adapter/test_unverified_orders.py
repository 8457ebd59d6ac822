"""Orders of samples and of shards that nothing records completely."""

import pytest
from torch import nn
from torch_adapter.test_old_exports import WEIGHT, write_rows

from epochfence.torch import load_export


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the export records no mesh")
def test_old_export_of_a_2_by_2_mesh_is_joined_in_its_order(tmp_path):
    rows = [[0], [2], [1], [3]]
    write_rows(tmp_path, rows, rows)
    load_export(tmp_path, model := nn.Linear(3, 4))
    assert model.weight.tolist() == WEIGHT.tolist()
