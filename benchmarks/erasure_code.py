"""Compares the erasure code with three copies: the write of an update, and its fetch from disks.

Each source is a process with real files and encrypted connections. The holders write one after
another, as if each had its own disk. A fetch starts with empty page caches, and is checked.
"""

import argparse
import json
import math
import multiprocessing
import os
import statistics
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, closing
from itertools import combinations
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "healing"))

from healing_cluster import JOB_ID, TOKEN, Member, create_state

from epochfence.healing.download import Transfer
from epochfence.healing.fetcher import Fetcher, FetchScope
from epochfence.healing.messages import TransferTag
from epochfence.protocol.erasure_code import choose_data_count
from epochfence.protocol.records import Address, Stripe, order_holders
from epochfence.state.gradients import GradientBuffer
from epochfence.state.manifest import UpdateLink
from epochfence.state.update import Update
from epochfence.storage import DiskStore, files
from epochfence.storage.parity import find_rebuildable_chunks, get_stripe_symbols


def serve_directory(pipe: Connection, directory: Path) -> None:
    with closing(Member(directory, create_state(0, 1))) as member:
        pipe.send(member.address)
        pipe.recv()


def start_sources(resources: ExitStack, directories: list[Path]) -> list[Address]:
    context, pipes = multiprocessing.get_context("fork"), []
    for directory in directories:
        pipe, child_pipe = context.Pipe()
        process = context.Process(target=serve_directory, args=(child_pipe, directory))
        process.start()
        resources.callback(process.join)
        resources.callback(pipe.send, None)
        pipes.append(pipe)
    return [pipe.recv() for pipe in pipes]


def time_fetch(fetcher: Fetcher, update: Update, addresses: list[Address], parent: Path) -> float:
    for path in parent.rglob("*.stripe"):
        with files.open_descriptor(path) as descriptor:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    fetcher.transfer = Transfer(TransferTag(JOB_ID, 1, ""), tuple(addresses))
    scope, start_time = FetchScope(threading.Event(), is_missing_fatal=True), time.monotonic()
    fetched, _ = fetcher.fetch_update(update.manifest.checksum, 1, scope)
    seconds = time.monotonic() - start_time
    assert np.array_equal(fetched.gradients["weights"], update.gradients["weights"])
    return seconds


def compute_survival_rate(stripes: list[Stripe], chunk_count: int, loss_count: int) -> float:
    """Return the fraction of all sets of `loss_count` lost holders that leaves the update."""
    symbols = [set(get_stripe_symbols(chunk_count, stripe)) for stripe in stripes]
    kept_sets = (set().union(*kept) for kept in combinations(symbols, len(stripes) - loss_count))
    counts = [len(find_rebuildable_chunks(chunk_count, kept)) for kept in kept_sets]
    return counts.count(chunk_count) / math.comb(len(stripes), loss_count)


def measure_stripes(update: Update, stripes: list[Stripe], parent: Path) -> dict[str, object]:
    directories, write_times, sizes = [parent / str(each.index) for each in stripes], [], []
    for directory, stripe in zip(directories, stripes, strict=True):
        with closing(DiskStore(directory)) as store:
            start_time = time.monotonic()
            store.write_update(update, stripe)
            write_times.append(time.monotonic() - start_time)
            sizes.append(store.list_stripe_files()[0].path.stat().st_size)
    with ExitStack() as resources:
        addresses = start_sources(resources, directories)
        fetcher = resources.enter_context(closing(Fetcher(TOKEN)))
        time_fetch(fetcher, update, addresses, parent)  # This allocates the buffer.
        fetch_times = [time_fetch(fetcher, update, addresses[lost:], parent) for lost in range(3)]
    return {
        "updates_per_holder": round(max(sizes) / update.byte_count, 3),
        "write_ms": round(1e3 * statistics.median(write_times)),
        "fetch_ms_by_lost_count": [round(1e3 * seconds) for seconds in fetch_times],
        "survived_triples": round(compute_survival_rate(stripes, len(update.chunks), 3), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, nargs="+", default=[4, 8, 14])
    parser.add_argument("--update-mib", type=int, default=256)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--data-dir", default=".")
    options = parser.parse_args()
    gradient = np.random.default_rng(0).random(options.update_mib << 18, np.float32)
    update = GradientBuffer({"weights": gradient}).create_update()
    update.segments[0][:] = gradient
    update.seal_chunks(UpdateLink(1, "", "", 1))
    for group_count in options.groups:
        holders = order_holders(range(group_count))
        coded_count = choose_data_count(holders, dict.fromkeys(holders, ("",)))
        for data_count in (1, coded_count) * options.runs:
            stripes = [Stripe(index, group_count, data_count) for index in range(group_count)]
            with tempfile.TemporaryDirectory(dir=options.data_dir) as parent:
                result = measure_stripes(update, stripes, Path(parent))
            print(json.dumps({"groups": group_count, "data_count": data_count, **result}))


if __name__ == "__main__":
    main()
