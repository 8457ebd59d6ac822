"""What a job cannot replay is refused with its alternative, and the rest behaves as usual."""

import accelerate
import pytest
import torch
from frameworks import programs
from lightning.pytorch import callbacks
from torch.utils.data import DataLoader
from torch_adapter.test_replica import cluster  # noqa: F401

from epochfence import ConfigurationError
from epochfence.accelerate import Accelerator
from epochfence.lightning import EpochfenceStrategy
from epochfence.transformers import Trainer

pytestmark = pytest.mark.usefixtures("cluster")


@pytest.fixture(autouse=True)
def reset_accelerate():
    yield
    accelerate.state.AcceleratorState._reset_state(reset_partial_state=True)
    accelerate.state.GradientState._reset_state()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"group_size": 2}, "one process per group"),
        ({"max_grad_norm": 1}, "unknown option 'max_grad_norm'"),
        ({"evaluation_timeout": 0}, "evaluation_timeout=0"),
    ],
)
def test_invalid_option_is_refused(options, message):
    with pytest.raises(ConfigurationError, match=message):
        EpochfenceStrategy(**options)


def test_trainer_refuses_a_batch_size_search(tmp_path):
    with pytest.raises(ConfigurationError, match="set per_device_train_batch_size"):
        programs.train_transformers(
            programs.Run(tmp_path, arguments={"auto_find_batch_size": True})
        )


def test_new_job_refuses_resume_from_checkpoint(tmp_path):
    run, arguments = programs.Run(tmp_path), programs.transformers.TrainingArguments(str(tmp_path))
    trainer = Trainer(run.create_model(), arguments, train_dataset=run.create_loaders()[0].dataset)
    with pytest.raises(ConfigurationError, match="resumes by itself"):
        trainer.train(resume_from_checkpoint=True)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"gradient_clip_algorithm": "value"}, "clip by norm"),
        ({"limit_train_batches": 3}, "multiple of accumulate_grad_batches=2"),
        ({"devices": 2}, "epochfence run"),
        ({"reload_dataloaders_every_n_epochs": 1}, "set_epoch"),
        ({"callbacks": callbacks.StochasticWeightAveraging(0.1)}, "register_step_post_hook"),
        ({"callbacks": callbacks.ModelCheckpoint(save_last="link")}, "save_last=True"),
    ],
)
def test_strategy_refuses_an_argument(tmp_path, arguments, message):
    with pytest.raises(ConfigurationError, match=message):
        programs.train_lightning(programs.Run(tmp_path, arguments=arguments))


def test_strategy_refuses_an_edit_of_the_local_gradient(tmp_path):
    class ClippingModule(programs.Module):
        def on_before_optimizer_step(self, optimizer):
            torch.nn.utils.clip_grad_norm_(self.parameters(), 0.1)

    with pytest.raises(ConfigurationError, match=r"gradient of .* changed"):
        programs.train_lightning(programs.Run(tmp_path), ClippingModule)


def test_trainer_equals_transformers_with_lora_and_a_scheduler_that_reads_a_metric(tmp_path):
    import peft

    histories = []
    for trainer_class in (programs.transformers.Trainer, Trainer):
        run = programs.Run(tmp_path / trainer_class.__module__)
        model = peft.get_peft_model(run.create_model(), peft.LoraConfig(task_type="CAUSAL_LM"))
        arguments = programs.transformers.TrainingArguments(
            str(run.directory),
            per_device_train_batch_size=10,
            learning_rate=0.01,
            lr_scheduler_type="reduce_lr_on_plateau",
            lr_scheduler_kwargs={"patience": 0, "threshold": 0.9, "factor": 0.8},
            eval_strategy="steps",
            logging_steps=4,
            train_sampling_strategy="sequential",
        )
        training, validation = (loader.dataset for loader in run.create_loaders(is_masked=True))
        trainer = trainer_class(model, arguments, train_dataset=training, eval_dataset=validation)
        trainer.train()
        trainer.save_model()
        names = ("step", "loss", "eval_loss", "learning_rate", "grad_norm", "total_flos")
        values = [entry.get(name, 0) for entry in trainer.state.log_history for name in names]
        loaded = peft.PeftModel.from_pretrained(run.create_model(), run.directory)
        histories.append([*values, loaded(**next(iter(run.create_loaders()[1]))).loss.item()])
    assert histories[1] == pytest.approx(histories[0], rel=1e-4)


@pytest.fixture
def prepared():
    accelerator, model = Accelerator(cpu=True), torch.nn.Linear(2, 1)
    optimizer, loader = torch.optim.SGD(model.parameters()), DataLoader(torch.ones(4, 2))
    yield accelerator, *accelerator.prepare(model, optimizer, loader)
    accelerator.end_training()


def run_loop(prepared, epochs, run_before_step=lambda *_: None):
    accelerator, model, optimizer, loader = prepared
    try:
        for _ in epochs:
            for batch in loader:
                accelerator.backward(model(batch).sum())
                if not run_before_step(accelerator, model):
                    optimizer.step()
    finally:
        getattr(epochs, "close", list)()


def test_accelerator_refuses_a_range_of_epochs(prepared):
    with pytest.raises(ConfigurationError, match="iter_epochs"):
        run_loop(prepared, range(2))


@pytest.mark.parametrize(
    ("run_before_step", "message"),
    [
        (lambda accelerator, _: accelerator.gather(torch.ones(1)), "mean_loss"),
        (lambda accelerator, _: accelerator.reduce(torch.ones(1)), "mean_loss"),
        (lambda accelerator, m: accelerator.clip_grad_norm_([m.bias], 1), "some parameters"),
        (lambda accelerator, m: accelerator.clip_grad_value_(m.parameters(), 1), "clip_grad_norm_"),
        (lambda accelerator, _: accelerator.load_state("x"), "resumes by itself"),
        (lambda *_: "skips the step", "gradient_accumulation_steps"),
    ],
)
def test_accelerator_refuses_a_call(prepared, run_before_step, message):
    with pytest.raises(ConfigurationError, match=message):
        run_loop(prepared, prepared[0].iter_epochs(2), run_before_step)


def test_trigger_stops_the_job_on_its_step(prepared, cluster):  # noqa: F811
    accelerator, model, optimizer, loader = prepared
    for _ in accelerator.iter_epochs(5):
        for batch in loader:
            accelerator.backward(model(batch).sum())
            norm = accelerator.clip_grad_norm_(model.parameters(), 1)
            optimizer.step()
            if accelerator.completed_steps:  # Two warm-ups precede the first step.
                assert norm.item() == pytest.approx(3**0.5)
            if accelerator.completed_steps == 6:
                accelerator.set_trigger()
            if accelerator.check_trigger():
                break
    assert (
        accelerator.completed_steps == cluster.wait_until(lambda s: s.is_finished).saved_step == 6
    )
