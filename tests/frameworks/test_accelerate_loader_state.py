"""What depends on the loaders that Accelerate's `GradientState` has registered."""

import accelerate
import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import SavedValues, Training
from torch.utils.data import DataLoader

from epochfence import ConfigurationError


def gather_after_unfinished_iterations(script):
    def gather_training_value():
        for collective in (accelerator.gather, accelerator.gather_for_metrics):
            with pytest.raises(ConfigurationError, match="of a training batch"):
                collective(torch.ones(1))

    @torch.no_grad()
    def gather_evaluation_values(_):
        values.clear()
        with pytest.raises(ConfigurationError, match="in the loop over the evaluation's loader"):
            accelerator.gather(next(iter(validation)))
        values.append(accelerator.gather_for_metrics(next(open_iterator)).item())
        values.append(sum(accelerator.gather_for_metrics(batch).item() for batch in validation))

    training, values = Training(script, step_count=2), []
    accelerator = training.accelerator
    validation = accelerator.prepare(DataLoader(torch.arange(4)))
    open_iterator = iter(accelerator.prepare(DataLoader(torch.ones(100))))
    next(iter(training.loader))
    for _ in training.iter_epochs(1):
        training.run_epoch(gather_training_value, gather_evaluation_values)
    return values


def test_unfinished_iteration_allows_gather_only_for_evaluations(tmp_path):
    results = ScriptJob(tmp_path, gather_after_unfinished_iterations, 2).run_groups()
    assert results == [[1, 6]] * 2


def gather_sample_count(script, evaluates_first=False, uses_function=False):
    training = Training(script, step_count=2)
    validation = training.accelerator.prepare(DataLoader(torch.arange(4)))
    gather = accelerate.utils.gather if uses_function else training.accelerator.gather
    for _ in training.iter_epochs(1):
        training.run_epoch()
    sample_count = torch.tensor([len(training.loader)])
    if evaluates_first:
        list(validation)
    try:
        return gather(sample_count).sum().item()
    except ConfigurationError:
        return "refused"


@pytest.mark.parametrize("option", ["evaluates_first", "uses_function"])
@pytest.mark.parametrize("is_enabled", [False, True])
def test_gather_of_a_training_total_is_refused(tmp_path, option, is_enabled):
    results = ScriptJob(tmp_path, gather_sample_count, 2).run_groups(**{option: is_enabled})
    assert results == ["refused"] * 2


def record_epoch_ends(script, variant):
    training, saved = Training(script, 6, gradient_accumulation_steps=2), SavedValues(weights=[])
    accelerator, model, (optimizer,) = training.accelerator, training.model, training.optimizers
    accelerator.register_for_checkpointing(saved)
    validation = accelerator.prepare(DataLoader(torch.arange(3), 2))
    state = training.loader if variant == "loader" else accelerator.gradient_state
    for _ in training.iter_epochs(3):
        for batch in training.loader:
            was_last_batch = variant == "break_on_earlier_read" and state.end_of_dataloader
            with accelerator.accumulate(model):
                accelerator.backward(-model(batch).mean())
                optimizer.step()
                optimizer.zero_grad()
            samples = torch.cat([accelerator.gather_for_metrics(each) for each in validation])
            assert accelerator.gather_for_metrics(samples.tolist()) == [0, 1, 2]
            if was_last_batch or state.end_of_dataloader:
                saved.weights = [*saved.weights, training.weight]
                if variant.startswith("break"):
                    break
    return saved.weights


@pytest.mark.parametrize("variant", ["gradient_state", "loader", "break", "break_on_earlier_read"])
def test_end_of_dataloader_equals_a_plain_loop_after_kills(tmp_path, variant):
    job = ScriptJob(tmp_path, record_epoch_ends)
    (weights,) = job.run_groups(kill_steps=(3, 5), variant=variant)
    assert weights == job.run_plain(variant=variant) == [3, 6, 9]
