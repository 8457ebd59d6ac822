"""Trains a small language model on token streams. The result does not depend on faults or groups.

epochfence run --groups 4 --batches-per-step 12 --reproducible \
    -- python examples/train_reproducible.py --steps 60
"""

import argparse
import hashlib
from collections.abc import Iterator

import torch
from language_model import CONTEXT_LENGTH, LanguageModel, create_optimizer, read_text

from epochfence.torch import Replica

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=60)
parser.add_argument("--batch-size", type=int, default=8)
parser.add_argument("--stream-count", type=int, default=12)
arguments = parser.parse_args()
TOKENS = torch.tensor(list(read_text().encode()))


class TokenStream:
    """Yields windows of one part of the text, and can save its position."""

    def __init__(self, index: int, count: int) -> None:
        self.tokens, self.offset = TOKENS.tensor_split(count)[index], 0

    def __iter__(self) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        while self.offset + CONTEXT_LENGTH < len(self.tokens):
            window = self.tokens[self.offset :][: CONTEXT_LENGTH + 1]
            self.offset += CONTEXT_LENGTH
            yield window[:-1], window[1:]

    def state_dict(self) -> dict[str, int]:
        return {"offset": self.offset}

    def load_state_dict(self, state: dict[str, int]) -> None:
        self.offset = state["offset"]


torch.set_num_threads(1)  # A kernel's result may depend on its thread count.
torch.manual_seed(0)
model = LanguageModel()
optimizer, scheduler = create_optimizer(model, arguments.steps)

with Replica(model, optimizer, scheduler, max_grad_norm=1.0) as replica:
    loader = replica.create_loader(
        TokenStream, arguments.batch_size, stream_count=arguments.stream_count, shuffle_window=32
    )
    for _, batches in replica.iter_batches(loader, arguments.steps, accumulate=True):
        for inputs, targets in batches:
            loss = model(inputs, targets)
            replica.backward(loss, metrics={"loss": loss})
        replica.submit_gradients()

weights = torch.nn.utils.parameters_to_vector(model.parameters()).detach().numpy()
print(f"loss {replica.metrics['loss']:.6f}, weights {hashlib.sha256(weights).hexdigest()[:16]}")
