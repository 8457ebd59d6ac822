"""One of two ranks that apply dropout to an activation. Argument: an output directory."""

import json
import os
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.utils.checkpoint import checkpoint

from epochfence import ConfigurationError
from epochfence.torch.parallel.dropout_masks import DropoutMaskGuard


def find_error(function, *, is_split):
    """Call `function` in the second step, and return the message of its refusal."""
    guard = DropoutMaskGuard([dist.group.WORLD])
    torch.manual_seed(dist.get_rank() if is_split else 0)
    activation = torch.randn(512, 4, 16, requires_grad=True)
    try:
        for run_forward in (torch.relu, function):
            torch.manual_seed(1)
            guard.begin_observation()
            run_forward(activation).sum().backward()
            guard.check_masks()
    except ConfigurationError as error:
        return str(error)
    return ""


def compile_function(function):
    return torch.compile(function, backend="aot_eager", fullgraph=True)


def run_cases():
    torch.manual_seed(0)
    dropout, unused_dropout = nn.Dropout(), nn.Dropout().eval()
    attention, recurrent = nn.MultiheadAttention(16, 2, 0.5), nn.LSTM(16, 16, 2, dropout=0.5)
    attend = nn.functional.scaled_dot_product_attention
    functions = {
        "dropout": dropout,
        "attention": lambda x: attention(x, x, x)[0],
        "recurrent": lambda x: recurrent(x)[0],
        "compiled_dropout": compile_function(lambda x: dropout(x)),
        "compiled_attention": compile_function(lambda x: attention(x, x, x)[0]),
        "compiled_dot_product": compile_function(lambda x: attend(x, x, x, dropout_p=0.5)),
        "compiled_checkpoint": compile_function(
            lambda x: checkpoint(dropout, x, use_reentrant=False)
        ),
        "compiled_without_mask": compile_function(
            lambda x: checkpoint(unused_dropout, attend(x, x, x), use_reentrant=False)
        ),
    }
    return {
        "split": {name: find_error(each, is_split=True) for name, each in functions.items()},
        "replicated": {
            name: find_error(each, is_split=False)
            for name, each in functions.items()
            if not name.startswith("compiled")
        },
    }


if __name__ == "__main__":
    directory, rank = Path(sys.argv[1]), int(os.environ["EPOCHFENCE_RANK"])
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=2)
    (directory / f"result-{rank}.json").write_text(json.dumps(run_cases()))
    dist.barrier()
    os._exit(0)  # A Gloo thread that frees a tensor during shutdown aborts.
