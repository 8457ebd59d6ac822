"""Orders of samples and of shards that nothing records completely."""

import pytest
from torch import nn
from torch_adapter.test_old_exports import WEIGHT, write_rows

from epochfence.torch import load_export
from epochfence.torch.sequential_source import DIGEST_ITEM_COUNT, compute_order_digest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the first items are compared")
def test_streams_that_differ_after_their_first_items_have_different_digests():
    prefix = list(range(DIGEST_ITEM_COUNT))
    assert compute_order_digest([*prefix, 1], 0) != compute_order_digest([*prefix, 2], 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the export records no mesh")
def test_old_export_of_a_2_by_2_mesh_is_joined_in_its_order(tmp_path):
    rows = [[0], [2], [1], [3]]
    write_rows(tmp_path, rows, rows)
    load_export(tmp_path, model := nn.Linear(3, 4))
    assert model.weight.tolist() == WEIGHT.tolist()
