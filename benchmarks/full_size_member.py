"""The training program of full_size.py. Its layers sleep; gradients and optimizer are real."""

import itertools
import json
import sys
import time
from pathlib import Path

LAYER_BYTES = 16 << 20


def read_counter(file_name: str, field: str) -> int:
    return int(Path("/proc/self", file_name).read_text().split(f"{field}:")[1].split()[0])


def run_member(
    mode: str, group: int, directory: str, group_count: int, layer_count: int, seconds: float
) -> None:
    import torch

    pattern = torch.randn(LAYER_BYTES // 4, generator=torch.manual_seed(0))
    deadline = 0.0

    def compute_for(duration: float) -> None:
        nonlocal deadline
        deadline += duration
        time.sleep(max(0.0, deadline - time.monotonic()))

    class Layer(torch.autograd.Function):
        @staticmethod
        def forward(context, value, weight):
            return value.clone()

        @staticmethod
        def backward(context, value):
            gradient = pattern * (1 + group)
            compute_for(seconds * 2 / 3 / layer_count)
            return value, gradient

    class Model(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.weights = torch.nn.ParameterList(pattern.clone() for _ in range(layer_count))

        def forward(self, value):
            nonlocal deadline
            deadline = time.monotonic()
            for weight in self.weights:
                value = Layer.apply(value, weight)
            compute_for(seconds / 3)
            return value

    def record_event(kind: str, index: int = 0) -> None:
        moment = optimizer.state.get(model.weights[-1], {}).get("exp_avg")
        event = {
            "kind": kind,
            "index": index,
            "group": group,
            "time": time.monotonic(),
            "pid": read_counter("status", "\nPid"),
            "peak_bytes": read_counter("status", "VmHWM") << 10,
            "written_bytes": read_counter("io", "\nwrite_bytes"),
            "mean_scale": None if moment is None else (moment[-1] / pattern[-1]).item(),
        }
        with Path(directory, "events.jsonl").open("a") as file:
            file.write(json.dumps(event) + "\n")

    model = Model()
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4, fused=mode == "ddp" or None)
    if mode == "ddp":
        store = f"file://{directory}/store"
        torch.distributed.init_process_group("gloo", store, rank=group, world_size=group_count)
        module = torch.nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
        for index in itertools.count(1):
            record_event("step", index)
            module(torch.zeros(())).backward()
            optimizer.step()
            optimizer.zero_grad()
    from epochfence.torch import Replica

    with Replica(model, optimizer) as replica:
        record_event("open")
        for step in replica.iter_steps(1_000_000):
            record_event("warmup" if step.is_warmup else "step", step.index)
            replica.backward(model(torch.zeros(())))
            replica.submit_gradients()


if __name__ == "__main__":
    run_member(*json.loads(sys.argv[1]))
