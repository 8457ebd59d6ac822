"""Times what the comparison of module attributes adds to a step, on a Llama model's modules."""

import argparse
import statistics
import time

import torch
import transformers

from epochfence.torch.checks.attribute_trials import AttributeTrials


def measure_seconds(model: torch.nn.Module, changed_modules: list[torch.nn.Module]) -> float:
    trials = AttributeTrials(model, dict, None, has_partial_warmups=False)
    durations = []
    for index in range(200):
        for module in changed_modules:
            vars(module)["mean"] = 1 / (index + 3)
        start_time = time.perf_counter()
        trials.finish_step(is_contributed=True)
        durations.append(time.perf_counter() - start_time)
    return statistics.median(durations)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=32)
    configuration = transformers.LlamaConfig(
        hidden_size=64, intermediate_size=64, num_hidden_layers=parser.parse_args().layers
    )
    model = transformers.LlamaForCausalLM(configuration)
    print(f"{len(list(model.modules()))} modules")
    for changed_modules in ([], [model], list(model.model.layers)):
        seconds = measure_seconds(model, changed_modules)
        print(f"{len(changed_modules)} attributes change in each step: {seconds * 1e3:.3f} ms")


if __name__ == "__main__":
    main()
