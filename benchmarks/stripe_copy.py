"""The queue in front of a member's link while it copies a retained checkpoint's stripe.

The sources and the copier are real, but no job runs. Prints one JSON line per run.
"""

import argparse
import asyncio
import json
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack, closing
from pathlib import Path
from queue import Queue
from types import SimpleNamespace
from typing import Any

import limited_links
import numpy as np

from epochfence.healing import ChunkServer
from epochfence.protocol.rank_messages import CopyStripe
from epochfence.protocol.records import Address, Snapshot, Stripe
from epochfence.rank.stripe_copier import StripeCopier
from epochfence.state.shard import Shard
from epochfence.storage import DiskStore
from epochfence.transport.listener import accept_clients
from epochfence.transport.sockets import create_listener

JOB_ID, TOKEN, SOURCE_COUNT = "job", "the-token-of-this-benchmark", 4


def start_source(server: ChunkServer) -> Address:
    async def accept_connection(connection: Any, _: object) -> None:
        server.accept(connection)

    listener = create_listener(limited_links.get_host_address(1), [0], TOKEN)
    serving = accept_clients(listener, TOKEN, accept_connection)
    threading.Thread(target=asyncio.run, args=(serving,), daemon=True).start()
    return Address(*listener.getsockname())


def read_queue_bytes() -> int:
    output = subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", "v0"])
    return int(json.loads(output)[0]["backlog"])


def measure_copy(directory: Path, options: argparse.Namespace) -> dict[str, float]:
    with ExitStack() as resources:
        stores = [resources.enter_context(closing(DiskStore(directory / n))) for n in "ab"]
        for store in stores:
            store.bind_job(JOB_ID)
        shard = Shard({"weights": np.arange(int(options.state_mib * 2**17))}, ())
        shard.save_step(manifest := shard.compute_manifest(), 1)
        server = resources.enter_context(closing(ChunkServer(shard, stores[0])))
        sources = limited_links.call_on_host(
            1, lambda: {group: start_source(server) for group in range(SOURCE_COUNT)}
        )
        replies: Queue[Any] = Queue()
        settings: Any = SimpleNamespace(rank=0, heal_rate_limit=None)
        epoch: Any = SimpleNamespace(job_id=JOB_ID, epoch=1, peers={})
        copier = StripeCopier(settings, stores[1], TOKEN, replies.put)
        stripe = Stripe(0, options.holders)
        command = CopyStripe(1, Snapshot(1, (manifest.checksum,)), stripe, sources)
        start_time, queue_bytes = time.monotonic(), 0
        limited_links.call_on_host(0, lambda: copier.start_copy(command, epoch))
        while replies.empty():
            queue_bytes = max(queue_bytes, read_queue_bytes())
            time.sleep(0.02)
        assert not replies.get().error
        rate = limited_links.get_payload_rate(options.link_mbit)
        return {
            "copy_seconds": time.monotonic() - start_time,
            "ideal_seconds": server.sent_bytes / rate,
            "max_queue_seconds": queue_bytes / rate,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--state-mib", type=float, default=55)
    parser.add_argument("--holders", type=int, default=24)
    parser.add_argument("--link-mbit", type=float, default=11)
    parser.add_argument("--congestion-control", default="cubic")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    limited_links.restart_in_private_network()
    limited_links.create_hosts(2)
    limited_links.select_congestion_control(2, options.congestion_control)
    limited_links.limit_links(1, options.link_mbit, queue_ms=10_000)
    for _ in range(options.runs):
        with tempfile.TemporaryDirectory(prefix="epochfence-") as directory:
            result = measure_copy(Path(directory), options)
        print(json.dumps({name: round(value, 2) for name, value in result.items()}), flush=True)


if __name__ == "__main__":
    main()
