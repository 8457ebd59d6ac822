"""Each group is one process for Accelerate, so code that needs the other processes is refused."""

import accelerate
import pytest
import torch
import transformers
from frameworks import test_trainer_scripts
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training

from epochfence import ConfigurationError


def try_call(call):
    try:
        return call()
    except ConfigurationError as error:
        return str(error)


def read_processes_before_loop(script, options):
    training = Training(script, step_count=1, options=options)
    accelerator = training.accelerator
    accelerator.save_state("state")  # Accelerate itself reads the index.
    results = [
        try_call(lambda: accelerator.process_index),
        try_call(lambda: accelerator.state.process_index),
        try_call(lambda: accelerate.utils.reduce(torch.ones(()), "sum").item()),
        accelerator.state.num_processes,
    ]
    for _ in training.iter_epochs(1):
        training.run_epoch()
    return results


def test_process_index_and_sum_need_a_declaration(tmp_path):
    job = ScriptJob(tmp_path, read_processes_before_loop, 2)
    (index, state_index, total, process_count), _ = job.run_groups(options={})
    assert "constant_process_index=True" in str(index) and state_index == index
    assert "local_collectives=True" in str(total) and process_count == 2
    options = {"constant_process_index": True, "local_collectives": True}
    assert job.run_groups(options=options) == [[0, 0, 1, 2]] * 2


def test_single_contributor_needs_no_declaration(tmp_path):
    assert ScriptJob(tmp_path, read_processes_before_loop).run_groups(options={}) == [[0, 0, 1, 1]]


def gather_in_trainer(script, options):
    def gather_value(position):
        results[position] = try_call(lambda: trainer.accelerator.gather(torch.ones(())).item())

    class Callback(transformers.TrainerCallback):
        def on_step_end(self, *_, **__):
            gather_value("epilogue")

    results, model = {}, test_trainer_scripts.Model()
    model.register_forward_pre_hook(
        lambda *_: gather_value("training" if model.training else "evaluation")
    )
    overrides = {"num_train_epochs": 1, "include_num_input_tokens_seen": "all"}
    model.main_input_name = "labels"
    trainer = test_trainer_scripts.create_trainer(script, model, options=options, **overrides)
    trainer.add_callback(Callback())
    trainer.train()
    return results


@pytest.mark.parametrize("is_declared", [False, True])
def test_trainer_refuses_an_undeclared_gather_outside_evaluations(tmp_path, is_declared):
    job = ScriptJob(tmp_path, gather_in_trainer, batches_per_step=2)
    (results,) = job.run_groups(options={"local_collectives": True} if is_declared else {})
    assert results["evaluation"] == 1
    for result in (results["training"], results["epilogue"]):
        assert result == 1 if is_declared else "local_collectives" in str(result)
