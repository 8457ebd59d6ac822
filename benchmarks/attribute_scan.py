"""Times what the check of module attributes adds to a step, on a Llama model's modules."""

import argparse
import statistics
import time

import torch
import transformers

from epochfence.torch.checks.module_state import ModuleStateGuard
from epochfence.torch.checks.variables import SavedObjects


def measure_seconds(model: torch.nn.Module, changed_modules: list[torch.nn.Module]) -> float:
    guard = ModuleStateGuard(model, SavedObjects(model.parameters()), ())
    durations, statuses = [], dict[str, str]()
    for index in range(1, 200):
        start_time = time.thread_time()
        guard.begin_step(index, statuses, is_warmup=False, is_inside_loop=True)
        for module in changed_modules:
            vars(module)["mean"] = 1 / (index + 3)
        guard.finish_computation(is_contributed=True)
        statuses = guard.create_statuses()
        durations.append(time.thread_time() - start_time)
    guard.recorder.close()
    return statistics.median(durations)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=32)
    configuration = transformers.LlamaConfig(
        hidden_size=64, intermediate_size=64, num_hidden_layers=parser.parse_args().layers
    )
    model = transformers.LlamaForCausalLM(configuration)
    print(f"{len(list(model.modules()))} modules")
    for changed_modules in ([], [model], list(model.model.layers), list(model.modules())):
        seconds = measure_seconds(model, changed_modules)
        print(f"{len(changed_modules)} attributes change in each step: {seconds * 1e3:.3f} ms")
    model.register_buffer("table", torch.zeros(16 << 20), persistent=False)
    print(f"with a buffer of 64 MiB: {measure_seconds(model, []) * 1e3:.3f} ms")


if __name__ == "__main__":
    main()
