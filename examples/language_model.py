"""A small byte-level transformer, and its training text: the Python language reference."""

from pydoc_data.topics import topics

import torch
from torch import Tensor, nn
from torch.nn.functional import cross_entropy
from torch.utils.data import TensorDataset

CONTEXT_LENGTH = 64
VOCABULARY_SIZE = 256


class LanguageModel(nn.Module):
    def __init__(self, width: int = 128, layer_count: int = 2) -> None:
        super().__init__()
        self.tokens = nn.Embedding(VOCABULARY_SIZE, width)
        self.positions = nn.Parameter(torch.zeros(CONTEXT_LENGTH, width))
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(
                width,
                4,
                4 * width,
                dropout=0.0,
                activation="gelu",
                batch_first=True,
                norm_first=True,
            )
            for _ in range(layer_count)
        )
        self.norm = nn.LayerNorm(width)
        self.head = nn.Linear(width, VOCABULARY_SIZE, bias=False)
        self.head.weight = self.tokens.weight
        nn.init.normal_(self.tokens.weight, std=0.05)

    def forward(self, inputs: Tensor, targets: Tensor) -> Tensor:
        """Return the mean loss in nats per byte."""
        mask = nn.Transformer.generate_square_subsequent_mask(CONTEXT_LENGTH)
        hidden = self.tokens(inputs) + self.positions
        for layer in self.layers:
            hidden = layer(hidden, mask, is_causal=True)
        return cross_entropy(self.head(self.norm(hidden)).flatten(0, 1), targets.flatten())


def create_optimizer(
    model: nn.Module, step_count: int
) -> tuple[torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler]:
    optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3)
    return optimizer, torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, step_count, 3e-4)


def read_text() -> str:
    """Return the text that `help()` shows. Topics overlap, so each paragraph is taken once."""
    paragraphs = (part for name in sorted(topics) for part in topics[name].split("\n\n"))
    return "\n\n".join(dict.fromkeys(paragraphs))


def load_datasets() -> tuple[TensorDataset, TensorDataset]:
    """Return training and validation pairs of input bytes and next bytes."""
    windows = torch.tensor(list(read_text().encode())).unfold(0, CONTEXT_LENGTH + 1, CONTEXT_LENGTH)
    is_validation = torch.arange(len(windows)) % 50 == 0
    training, validation = windows[~is_validation], windows[is_validation]
    return (
        TensorDataset(training[:, :-1], training[:, 1:]),
        TensorDataset(validation[:, :-1], validation[:, 1:]),
    )
