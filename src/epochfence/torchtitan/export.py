"""Loads an export into a torchtitan model."""

from pathlib import Path

from torch import nn

import epochfence.torch
from epochfence.torchtitan.load_balancing import ExpertCounts


def load_weights(path: Path | str, model: nn.Module, *, rank: int | None = None) -> None:
    """Like `epochfence.torch.load_export`, but accepts the routers' token counts in the export."""
    with ExpertCounts(model, loss_mesh=None).persist_buffers():
        epochfence.torch.load_export(path, model, rank=rank)
