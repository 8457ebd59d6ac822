"""A GPT with synthetic batches, and the plain loop that a job on a device must equal."""

import os
from contextlib import nullcontext
from typing import NamedTuple

import torch
import xxhash
from device.emulated_device import register_device
from torch import nn
from torch.nn import functional

from epochfence.torch import select_device
from epochfence.torch.tensors import read_array


class ModelSize(NamedTuple):
    vocabulary_size: int
    sequence_length: int
    hidden_size: int
    head_count: int
    layer_count: int
    batch_size: int


MODEL_SIZES = {
    "small": ModelSize(1031, 8, 72, 4, 1, 2),
    "gpt2": ModelSize(50257, 256, 768, 12, 12, 2),
}


def open_device():
    """Return the accelerator, with deterministic kernels."""
    if not torch.accelerator.is_available():
        register_device()
    torch.set_num_threads(1)  # The emulated device runs the CPU's kernels.
    os.environ.setdefault("CUBLAS_WORKSPACE_CONFIG", ":4096:8")
    torch._C._set_deterministic_algorithms(True)  # The public function imports the compiler.
    torch.utils.deterministic.fill_uninitialized_memory = False
    return select_device()


class Block(nn.Module):
    def __init__(self, size):
        super().__init__()
        width, self.head_count = size.hidden_size, size.head_count
        self.attention_input = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.attention_output = nn.Linear(width, width)
        self.mlp = nn.Sequential(
            nn.LayerNorm(width), nn.Linear(width, 4 * width), nn.GELU(), nn.Linear(4 * width, width)
        )

    def forward(self, hidden):
        projections = self.attention_input(hidden).unflatten(-1, (3, self.head_count, -1))
        attended = functional.scaled_dot_product_attention(
            *projections.permute(2, 0, 3, 1, 4), is_causal=True
        )
        hidden = hidden + self.attention_output(attended.transpose(1, 2).flatten(2))
        return hidden + self.mlp(hidden)


class GPT(nn.Module):
    def __init__(self, size, dropout_probability=0.1):
        super().__init__()
        self.size, width = size, size.hidden_size
        self.embedding = nn.Parameter(0.02 * torch.randn(size.vocabulary_size, width))
        self.positions = nn.Parameter(0.02 * torch.randn(size.sequence_length, width))
        self.dropout = nn.Dropout(dropout_probability)
        self.blocks = nn.Sequential(*(Block(size) for _ in range(size.layer_count)))
        self.norm = nn.LayerNorm(width)

    def forward(self, tokens):
        hidden = self.dropout(functional.embedding(tokens, self.embedding) + self.positions)
        return functional.linear(self.norm(self.blocks(hidden)), self.embedding)


def compute_loss(model, batch_index, device, autocast_dtype=None):
    size, generator = model.size, torch.Generator().manual_seed(batch_index)
    offsets = torch.randint(256, (size.batch_size, 1), generator=generator)
    tokens = ((offsets + 3 * torch.arange(size.sequence_length + 1)) % 256).to(device)
    with torch.autocast(device.type, autocast_dtype) if autocast_dtype else nullcontext():
        logits = model(tokens[:, :-1])
        return functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())


def compute_device_digest(model, optimizer):
    """Hash this rank's parameters and optimizer state on the device, and not their mirror."""
    hasher = xxhash.xxh3_64()
    for _, parameter in sorted(model.named_parameters()):
        state = optimizer.state.get(parameter, {})
        for tensor in (parameter, *(state[key] for key in sorted(state))):
            hasher.update(read_array(tensor).tobytes())
    return hasher.hexdigest()
