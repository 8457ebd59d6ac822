"""A member that trains a language model on stateful streams. `stream_jobs.py` starts it.

It appends JSON records to its log, and counts the items that it reads in a file.
"""

import argparse
import hashlib
import json
import os
import sys
import time
from collections.abc import Iterator
from functools import cache, partial
from pathlib import Path
from pydoc_data.topics import topics
from typing import Any

import numpy as np

import epochfence

SOURCES = ("tokens", "stateful_loader", "hugging_face")
BATCH_SIZE, WINDOW_LENGTH, SHUFFLE_WINDOW = 2, 65, 8
TEXT = np.frombuffer("".join(topics[name] for name in sorted(topics)).encode(), np.uint8)
RECORD_PREFIX = "record "


def get_window(item_index: int) -> np.ndarray:
    start = item_index * WINDOW_LENGTH % (len(TEXT) - WINDOW_LENGTH)
    return TEXT[start:][:WINDOW_LENGTH].astype(np.int64)


def print_record(**fields: object) -> None:
    os.write(1, f"{RECORD_PREFIX}{json.dumps(fields)}\n".encode())


@cache
def open_read_counter(directory: Path, pid: int) -> np.memmap:
    """The count survives a SIGKILL. Each of a loader's workers has its own."""
    return np.memmap(directory / f"reads-{pid}", np.int64, "w+", shape=1)


def count_read(directory: Path, row: dict[str, Any]) -> dict[str, Any]:
    open_read_counter(directory, os.getpid())[0] += 1
    return row


class TokenStream:
    def __init__(self, directory: Path, index: int, count: int) -> None:
        self.directory, self.item_index, self.stride = directory, index, count

    def __iter__(self) -> Iterator[dict[str, Any]]:
        while True:
            row = {"tokens": get_window(self.item_index)}
            self.item_index += self.stride
            yield count_read(self.directory, row)

    def state_dict(self) -> dict[str, int]:
        return {"item_index": self.item_index}

    def load_state_dict(self, state: dict[str, int]) -> None:
        self.item_index = state["item_index"]


@cache
def load_corpus(directory: Path) -> Any:
    import datasets

    paths = sorted(map(str, directory.glob("*.jsonl")))
    return datasets.load_dataset("json", data_files=paths, split="train", streaming=True)


def create_stream(arguments: argparse.Namespace, index: int, count: int) -> Any:
    if arguments.source == "hugging_face":
        shard = load_corpus(arguments.corpus_directory).shard(count, index)
        return shard.map(partial(count_read, arguments.directory))
    if arguments.source == "tokens":
        return TokenStream(arguments.directory, index, count)
    from torch.utils.data import IterableDataset
    from torchdata.stateful_dataloader import StatefulDataLoader

    dataset_type = type("TokenDataset", (TokenStream, IterableDataset), {})
    return StatefulDataLoader(dataset_type(arguments.directory, index, count), batch_size=None)


def stack_rows(rows: list[dict[str, Any]]) -> np.ndarray:
    return np.stack([np.asarray(row["tokens"]) for row in rows])


def record_loads(arguments: argparse.Namespace, batches: Iterator[Any], step: Any) -> Iterator[Any]:
    """Yield `batches` after this group's delay, and record the cost of each load."""
    counter = open_read_counter(arguments.directory, os.getpid())
    while True:
        start_time, start_count = time.perf_counter(), int(counter[0])
        if (batch := next(batches, None)) is None:
            return
        seconds, count = time.perf_counter() - start_time, int(counter[0]) - start_count
        print_record(step=step.index, is_warmup=step.is_warmup, seconds=seconds, read_count=count)
        time.sleep(float(os.environ.get("BATCH_DELAY_SECONDS", 0)))
        yield batch


def record_saved_step(saved: epochfence.SavedStep) -> None:
    lengths = {group: len(indexes) for group, indexes in saved.batch_lists.items()}
    print_record(saved_step=saved.index, time=time.monotonic(), list_lengths=lengths)


def train_transformer(arguments: argparse.Namespace, gradient_scale: float) -> np.ndarray:
    sys.path.append(str(Path(__file__).parents[1] / "examples"))
    import torch
    import torch.distributed as dist
    from language_model import LanguageModel, create_optimizer
    from torch.distributed.fsdp import fully_shard

    from epochfence.torch import Replica

    torch.set_num_threads(1)
    torch.manual_seed(0)
    model = LanguageModel(arguments.width)
    if (group_size := int(os.environ["EPOCHFENCE_GROUP_SIZE"])) > 1:
        rank = int(os.environ["EPOCHFENCE_RANK"])
        dist.init_process_group("gloo", os.environ["RENDEZVOUS"], rank=rank, world_size=group_size)
        mesh = dist.device_mesh.init_device_mesh("cpu", (group_size,))
        for module in (*model.layers, model):
            fully_shard(module, mesh=mesh)
    optimizer, scheduler = create_optimizer(model, arguments.steps)
    with Replica(
        model, optimizer, scheduler, max_grad_norm=1.0, on_saved=record_saved_step
    ) as replica:
        loader = replica.create_loader(
            partial(create_stream, arguments),
            BATCH_SIZE,
            stream_count=arguments.stream_count,
            shuffle_window=SHUFFLE_WINDOW,
            collate_fn=stack_rows,
            num_workers=arguments.workers,
        )
        for step, batches in replica.iter_batches(loader, arguments.steps, accumulate=True):
            for batch in record_loads(arguments, batches, step):
                tokens = torch.from_numpy(batch)
                replica.backward(model(tokens[:, :-1], tokens[:, 1:]) * gradient_scale)
            replica.submit_gradients()
    shards = (getattr(each, "to_local", each.detach)().detach() for each in model.parameters())
    return np.concatenate([shard.numpy().ravel() for shard in shards])


def train_bigrams(arguments: argparse.Namespace, gradient_scale: float) -> np.ndarray:
    """Each rank holds the logits that follow its own residue class of tokens."""
    rank, group_size = (int(os.environ[f"EPOCHFENCE_{name}"]) for name in ("RANK", "GROUP_SIZE"))
    loader = epochfence.StreamLoader(
        partial(create_stream, arguments),
        BATCH_SIZE,
        stream_count=arguments.stream_count,
        shuffle_window=SHUFFLE_WINDOW,
        data_parallel_rank=rank,
        data_parallel_size=group_size,
    )
    logits = np.zeros((arguments.width, arguments.width), np.float32)

    def apply_update(state: dict, gradients: dict, _: int) -> None:
        loader.apply_cursors(gradients["cursors"])
        state["logits"] -= 0.1 * gradients["logits"]

    state = {"logits": logits, "cursors": loader.cursors}
    with epochfence.Replica(state, apply_update, on_saved=record_saved_step) as replica:
        for step in replica.iter_steps(arguments.steps, accumulate=True):
            for rows in record_loads(arguments, map(loader.load_batch, step.batch_indexes), step):
                tokens = stack_rows(rows)
                inputs, targets = tokens[:, :-1].ravel(), tokens[:, 1:].ravel() % len(logits)
                is_own = inputs % group_size == rank
                indexes = inputs[is_own] // group_size % len(logits)
                errors = np.exp(state["logits"][indexes])
                errors /= errors.sum(axis=1, keepdims=True)
                errors[np.arange(len(errors)), targets[is_own]] -= 1
                gradient = np.zeros_like(logits)
                np.add.at(gradient, indexes, errors * gradient_scale)
                replica.accumulate_gradients({"logits": gradient})
            replica.submit_gradients({"cursors": loader.pack_cursors(replica, step)})
    return state["logits"]


def add_member_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--interface", choices=("torch", "numpy"), default="torch")
    parser.add_argument("--source", choices=SOURCES, default="tokens")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--stream-count", type=int, default=12)
    parser.add_argument("--width", type=int, default=64)
    parser.add_argument("--workers", type=int, default=0, help="of each PyTorch loader")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_member_arguments(parser)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--corpus-directory", type=Path, required=True)
    arguments = parser.parse_args()
    train_model = train_transformer if arguments.interface == "torch" else train_bigrams
    weights = train_model(arguments, float(os.environ.get("GRADIENT_SCALE", 1)))
    print_record(digest=hashlib.sha256(weights).hexdigest()[:16])
    os._exit(0)  # A Gloo thread that frees a tensor during the interpreter's shutdown aborts.
