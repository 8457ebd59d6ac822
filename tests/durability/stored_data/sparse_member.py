"""`torch_member.py` with sparse embeddings. Its state and update must never change."""

import sys

import torch


def create_training_objects():
    """Before 0.4.0, the small table's gradient shared an array with those of the linear layer."""
    torch.manual_seed(0)
    large = torch.nn.Embedding.from_pretrained(torch.ones(6000, 3), freeze=False, sparse=True)
    small = torch.nn.Embedding(5, 3, sparse=True)
    model = torch.nn.ModuleList([small, large, torch.nn.Linear(3, 2)])
    optimizer = torch.optim.Adagrad(model.parameters(), lr=0.1)
    return model, optimizer, torch.optim.lr_scheduler.StepLR(optimizer, 3, 0.5)


def compute_gradients(model, batch_indexes):
    indexes = torch.tensor(batch_indexes)
    (model[2](model[0](indexes % 5) * model[1](indexes % 7 * 900)) - 1).square().mean().backward()


if __name__ == "__main__":
    import torch_member

    torch_member.create_training_objects = create_training_objects
    torch_member.compute_gradients = compute_gradients
    torch_member.train(*map(int, sys.argv[1:]))
