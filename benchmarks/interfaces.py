"""Times the NumPy and PyTorch interfaces against plain loops. Prints one JSON object per case.

The job has one group, so the figures are a member's own costs: copies, checksums, the synced log
and the commit. The gradient is nearly free, so none of them hides behind computation unless
`--compute-ms` is set. Loops alternate, and their final weights are compared.

    python benchmarks/interfaces.py --cases small tiny --interfaces torch
"""

import argparse
import json
import multiprocessing
import statistics
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from epochfence import GROUP_SUM_KEY, Replica
from epochfence.checkpoint.export import export_from_service
from epochfence.state.memory import Array
from epochfence.testing.cluster import Cluster

CASES = {
    "small": (16, 1 << 14),
    "tiny": (4000, 64),
    "many": (40_000, 16),
    "few": (4, 160_000),
    "large": (32, 1 << 20),
    "huge": (1, 1 << 25),
}
"""The tensor count and the float32 elements per tensor."""
WARM_UP_STEP_COUNT = 3
MAX_GRAD_NORM = 1.0


class NumpyWorkload:
    """SGD with momentum."""

    def __init__(self, tensor_count: int, element_count: int) -> None:
        self.weights = {f"w{i}": np.ones(element_count, np.float32) for i in range(tensor_count)}
        self.state = self.weights | {f"m.{name}": 0 * w for name, w in self.weights.items()}

    def compute_gradients(self) -> None:
        self.gradients = {name: 0.5 * weight for name, weight in self.weights.items()}

    def apply_update(self, state: dict[str, Array], gradients: dict[str, Array], _: int) -> None:
        for name, gradient in gradients.items():
            momentum = state[f"m.{name}"]
            momentum *= 0.9
            momentum += gradient
            state[name] -= 0.01 * momentum

    def run_plain_update(self) -> None:
        self.apply_update(self.state, self.gradients, 0)

    def create_replica(self, **settings: Any) -> Any:
        return Replica(self.state, self.apply_update, **settings)

    def submit_gradients(self, replica: Any) -> None:
        replica.submit_gradients(self.gradients)

    def get_weight(self) -> float:
        return float(self.weights["w0"][-1])


class CoreWorkload(NumpyWorkload):
    """Submits the same arrays in each step and changes one tensor in 200, which is nearly free."""

    def __init__(self, tensor_count: int, element_count: int) -> None:
        super().__init__(tensor_count, element_count)
        super().compute_gradients()
        self.state, self._changed_names = self.weights, list(self.weights)[::200]

    def compute_gradients(self) -> None:
        pass

    def apply_update(self, state: dict[str, Array], gradients: dict[str, Array], _: int) -> None:
        for name in self._changed_names:
            state[name] -= 0.01 * gradients[name]


class TorchWorkload:
    """AdamW with clipping and a scheduler."""

    def __init__(self, tensor_count: int, element_count: int) -> None:
        import torch

        import epochfence.torch

        self.model = torch.nn.ParameterList(torch.ones(element_count) for _ in range(tensor_count))
        self.parameters = list(self.model.parameters())
        self.optimizer = torch.optim.AdamW(self.parameters)
        self.scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.99)
        self._clip_gradients = torch.nn.utils.clip_grad_norm_
        self._replica_type = epochfence.torch.Replica

    def compute_gradients(self) -> None:
        for parameter in self.parameters:
            parameter.grad = 0.5 * parameter.detach()

    def run_plain_update(self) -> None:
        self._clip_gradients(self.parameters, MAX_GRAD_NORM)
        self.optimizer.step()
        self.scheduler.step()
        self.optimizer.zero_grad()

    def create_adapter_update(self) -> Callable[[], None]:
        """Return a step through the adapter without the core."""
        from epochfence.torch.training_state import TrainingState

        state = TrainingState(self.model, self.optimizer, self.scheduler, MAX_GRAD_NORM)

        def run_update() -> None:
            update = state.collect_contribution()
            update[GROUP_SUM_KEY] = np.array(state.gradients.compute_squared_norm(update))
            state.apply_update(None, update, 0)
            state.load_objects()
            state.load_objects()
            state.clear_gradients()

        return run_update

    def create_replica(self, **settings: Any) -> Any:
        objects = self.model, self.optimizer, self.scheduler
        return self._replica_type(*objects, max_grad_norm=MAX_GRAD_NORM, **settings)

    def submit_gradients(self, replica: Any) -> None:
        replica.submit_gradients()

    def get_weight(self) -> float:
        return self.parameters[0][-1].item()


WORKLOADS: dict[str, Any] = {"core": CoreWorkload, "numpy": NumpyWorkload, "torch": TorchWorkload}


def time_steps(
    steps: Iterable[object], workload: Any, run_update: Callable[[], None], compute_ms: float
) -> list[tuple[float, float]]:
    """Return the wall time and this process's CPU time at the start of each step."""
    start_times = []
    for _ in steps:
        start_times.append((time.perf_counter(), time.process_time()))
        workload.compute_gradients()
        time.sleep(compute_ms / 1000)
        run_update()
    return start_times


def measure_loop(
    interface: str, case: str, loop: str, step_count: int, compute_ms: float
) -> tuple[dict[str, float], float]:
    """Return the timings in milliseconds, and a final weight."""
    workload = WORKLOADS[interface](*CASES[case])
    step_count += WARM_UP_STEP_COUNT + 1
    seconds = {}
    if loop == "replica":
        with tempfile.TemporaryDirectory() as name, Cluster(Path(name), group_count=1) as cluster:
            cluster.start(cluster.services[0])
            cluster.wait_until(lambda _: True)
            created_at = time.perf_counter()
            settings = {"quorum": str(cluster.addresses[0]), "group": 0, "data_dir": name}
            with workload.create_replica(**settings) as replica:
                steps = replica.iter_steps(step_count)
                start_times = time_steps(
                    steps, workload, lambda: workload.submit_gradients(replica), compute_ms
                )
                seconds["startup_ms"] = start_times[0][0] - created_at
                export_started_at = time.perf_counter()
                export_from_service(cluster.addresses, "", Path(name) / "export")
                seconds["export_ms"] = time.perf_counter() - export_started_at
    else:
        is_plain = loop == "plain"
        run_update = workload.run_plain_update if is_plain else workload.create_adapter_update()
        start_times = time_steps(range(step_count), workload, run_update, compute_ms)
    means = np.diff(start_times[WARM_UP_STEP_COUNT:], axis=0).mean(axis=0).tolist()
    seconds[f"{loop}_step_ms"], seconds[f"{loop}_cpu_ms"] = means
    return {key: 1000 * value for key, value in seconds.items()}, workload.get_weight()


def measure_case(interface: str, case: str, arguments: argparse.Namespace) -> dict[str, object]:
    loops = ["plain", "replica"] + (["adapter"] if interface == "torch" else [])
    samples: dict[str, list[float]] = {}
    weights = []
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context, max_tasks_per_child=1) as pool:
        for loop in loops * arguments.repeats:
            options = (loop, arguments.steps, arguments.compute_ms)
            timings, weight = pool.submit(measure_loop, interface, case, *options).result()
            weights.append(weight)
            for key, value in timings.items():
                samples.setdefault(key, []).append(round(value, 2))
    np.testing.assert_allclose(weights, weights[0], rtol=1e-4)
    tensor_count, element_count = CASES[case]
    return {
        "interface": interface,
        "case": case,
        "tensor_count": tensor_count,
        "parameter_mib": round(tensor_count * element_count * 4 / 2**20, 2),
        **{key: statistics.median(values) for key, values in samples.items()},
        "samples": samples,
    }


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    interfaces = list(WORKLOADS)
    parser.add_argument("--interfaces", nargs="+", choices=interfaces, default=interfaces)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--steps", type=int, default=12)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--compute-ms", type=float, default=0.0)
    arguments = parser.parse_args()
    for interface in arguments.interfaces:
        for case in arguments.cases:
            print(json.dumps(measure_case(interface, case, arguments)), flush=True)


if __name__ == "__main__":
    run_benchmark()
