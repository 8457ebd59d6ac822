"""Times real models over loopback, through each interface and with plain data parallelism.

`numpy` trains a perceptron with momentum, against Gloo's all-reduce of one flat gradient. `torch`
trains a transformer, against DDP with fused AdamW and bucket views. `fsdp` shards it over two ranks
per group, against FSDP2's own replication. `int8` is `torch` with compressed gradients. Ranks have
disjoint cores. The last losses must agree. `--models` replaces the transformer.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from functools import partial
from itertools import pairwise, product
from pathlib import Path

SIZES = {"small": (128, 2, 512), "large": (1024, 6, 512)}
"""The width, the layer count and the tokens per batch."""
GROUP_SIZES = {"numpy": 1, "torch": 1, "int8": 1, "fsdp": 2}
MODELS = ("transformer", "convolutional", "recurrent")
"""The convolutional one has batch normalization and SGD with momentum, and the others AdamW."""
SEQUENCE_LENGTH = 128
WARM_UP_STEP_COUNT = 3
TIMEOUT_SECONDS = 600


def train_numpy(options, group, record_loss):
    import numpy as np

    width, layer_count, row_count = SIZES[options.sizes[0]]
    width, generator = 3 * width, np.random.default_rng(0)
    state = {}
    for index in range(layer_count):
        state[f"w{index}"] = generator.standard_normal((width, width), np.float32) / width**0.5
        state[f"m{index}"] = np.zeros((width, width), np.float32)
    inputs = np.random.default_rng(group).standard_normal((row_count, width), np.float32)
    flat = np.empty((layer_count, width, width), np.float32)
    gradients = {str(index): gradient for index, gradient in enumerate(flat)}

    def compute_gradients():
        values = [inputs]
        for index in range(layer_count):
            values.append(np.tanh(values[-1] @ state[f"w{index}"]))
        record_loss(np.mean(values[-1] ** 2))
        error = values[-1] / row_count
        for index in reversed(range(layer_count)):
            error = error * (1 - values[index + 1] ** 2)
            np.matmul(values[index].T, error, out=flat[index])
            error = error @ state[f"w{index}"].T

    def apply_update(state, gradients, _):
        for key, gradient in gradients.items():
            state[f"m{key}"] *= 0.9
            state[f"m{key}"] += gradient
            state[f"w{key}"] -= 0.01 * state[f"m{key}"]

    if options.worker == "plain":
        import torch

        torch.distributed.init_process_group("gloo")
        for _ in range(options.steps):
            compute_gradients()
            torch.distributed.all_reduce(torch.from_numpy(flat).div_(options.groups))
            apply_update(state, gradients, 0)
        torch.distributed.barrier()
        torch.distributed.destroy_process_group()
        return
    from epochfence import Replica

    moments = [name for name in state if name.startswith("m")]
    with Replica(state, apply_update, update_only=moments) as replica:
        for _ in replica.iter_steps(options.steps):
            compute_gradients()
            replica.submit_gradients(gradients)


def create_model(options, group):
    """Return a Sequential, and the inputs of `group`."""
    import torch
    from torch import nn

    width, layer_count, token_count = SIZES[options.sizes[0]]
    shape = (token_count // SEQUENCE_LENGTH, SEQUENCE_LENGTH, width)

    class RecurrentLayer(nn.LSTM):
        def forward(self, inputs):
            return super().forward(inputs)[0]

    def create_layer():
        if options.models == ["recurrent"]:
            return RecurrentLayer(width, width, batch_first=True)
        if options.models == ["convolutional"]:
            convolution = nn.Conv2d(width // 2, width // 2, 3, padding=1)
            return nn.Sequential(convolution, nn.BatchNorm2d(width // 2), nn.ReLU())
        layer_options = {"dropout": 0.0, "batch_first": True, "norm_first": True}
        return nn.TransformerEncoderLayer(width, 8, 4 * width, **layer_options)

    if options.models == ["convolutional"]:
        shape, layer_count = (token_count // 64, width // 2, 16, 16), 3 * layer_count
    torch.manual_seed(0)
    model = nn.Sequential(*(create_layer() for _ in range(layer_count)))
    return model, torch.randn(shape, generator=torch.manual_seed(group))


def train_torch(options, group, record_loss):
    import torch
    from torch.distributed.fsdp import fully_shard

    is_plain, is_sharded = options.worker == "plain", options.interfaces == ["fsdp"]
    model, inputs = create_model(options, group)
    if is_plain or is_sharded:
        torch.distributed.init_process_group("gloo")
    if is_sharded:
        axes = ({"replicate": options.groups} if is_plain else {}) | {"shard": GROUP_SIZES["fsdp"]}
        mesh = torch.distributed.device_mesh.init_device_mesh(
            "cpu", tuple(axes.values()), mesh_dim_names=tuple(axes)
        )
        for module in (*model, model):
            fully_shard(module, mesh=mesh)
    elif is_plain:
        model = torch.nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
    optimizer_type = torch.optim.AdamW
    if options.models == ["convolutional"]:
        optimizer_type = partial(torch.optim.SGD, momentum=0.9)
    optimizer = optimizer_type(model.parameters(), lr=1e-5, fused=is_plain or None)

    def compute_loss():
        loss = model(inputs).square().mean()
        record_loss(loss.item())
        return loss

    if is_plain:
        for _ in range(options.steps):
            compute_loss().backward()
            optimizer.step()
            optimizer.zero_grad()
    else:
        from epochfence.torch import Replica

        compression = "int8" if options.interfaces == ["int8"] else None
        with Replica(model, optimizer, gradient_compression=compression) as replica:
            for _ in replica.iter_steps(options.steps):
                replica.backward(compute_loss())
                replica.submit_gradients()
    if is_plain or is_sharded:
        torch.distributed.barrier()
        torch.distributed.destroy_process_group()


def run_worker(options):
    group_size = GROUP_SIZES[options.interfaces[0]]
    index = int(os.environ["RANK"]) if options.worker == "plain" else None
    if index is None:
        index = int(os.environ["EPOCHFENCE_GROUP"]) * group_size + int(
            os.environ["EPOCHFENCE_RANK"]
        )
    cores, core_count = sorted(os.sched_getaffinity(0)), int(os.environ["OMP_NUM_THREADS"])
    os.sched_setaffinity(0, cores[index * core_count % len(cores) :][:core_count])
    samples = []
    train = train_numpy if options.interfaces == ["numpy"] else train_torch
    train(
        options, index // group_size, lambda loss: samples.append((time.monotonic(), float(loss)))
    )
    if index == 0:
        Path("samples.json").write_text(json.dumps(samples))


def measure_job(options, mode, interface, model, size):
    """Return the median milliseconds of a step, and the last loss."""
    group_size = GROUP_SIZES[interface]
    rank_count = options.groups * group_size
    environment = os.environ | {
        "EPOCHFENCE_TOKEN": os.urandom(32).hex(),
        "GLOO_SOCKET_IFNAME": "lo",
        "OMP_NUM_THREADS": str(max(1, len(os.sched_getaffinity(0)) // rank_count)),
    }
    worker = [os.path.abspath(__file__), f"--worker={mode}", f"--interfaces={interface}"]
    worker += [f"--sizes={size}", f"--groups={options.groups}", f"--steps={options.steps}"]
    worker += [f"--models={model}"]
    if mode == "plain":
        launcher = ["torch.distributed.run", f"--nproc-per-node={rank_count}"]
        launcher += ["--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    else:
        launcher = ["epochfence", "run", f"--groups={options.groups}", f"--group-size={group_size}"]
        launcher += ["--data-dir=job", "--", sys.executable]
    with tempfile.TemporaryDirectory(dir=options.data_dir) as directory:
        command = [sys.executable, "-m", *launcher, *worker]
        result = subprocess.run(
            command, cwd=directory, env=environment, capture_output=True, timeout=TIMEOUT_SECONDS
        )
        if result.returncode:
            sys.exit(f"{result.stderr.decode()}{command} exited with {result.returncode}")
        samples = json.loads(Path(directory, "samples.json").read_text())[WARM_UP_STEP_COUNT:]
    return 1000 * statistics.median(b[0] - a[0] for a, b in pairwise(samples)), samples[-1][1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interfaces", nargs="+", choices=GROUP_SIZES, default=list(GROUP_SIZES))
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--models", nargs="+", choices=MODELS, default=MODELS[:1])
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--groups", type=int, default=3)
    parser.add_argument("--steps", type=int, default=9)
    parser.add_argument("--data-dir", default=".")
    parser.add_argument("--worker", choices=("plain", "epochfence"), help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.worker:
        return run_worker(options)
    for case in list(product(options.interfaces, options.models, options.sizes)) * options.repeats:
        plain_ms, expected_loss = measure_job(options, "plain", *case)
        step_ms, loss = measure_job(options, "epochfence", *case)
        name = " ".join(case)
        if not math.isclose(loss, expected_loss, rel_tol=1e-3):
            sys.exit(f"{name}: the last loss is {loss}, expected {expected_loss}")
        print(
            f"{name}: {step_ms:.1f} ms, plain {plain_ms:.1f}: {step_ms / plain_ms:.2f}", flush=True
        )
    return None


if __name__ == "__main__":
    main()
