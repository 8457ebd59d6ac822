"""A monitoring thread may log, although the Replica is not thread-safe."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from frameworks.script_job import TIMEOUT_SECONDS, ScriptJob
from frameworks.test_accelerate_scripts import Training
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer
from lightning.pytorch.loggers import CSVLogger
from transformers.trainer_callback import ExportableState, TrainerCallback

from epochfence.frameworks.loop import FrameworkLoop
from epochfence.torch import Replica


def log_from_thread(script, framework):
    def run_thread(*_):
        with ThreadPoolExecutor() as executor:
            executor.submit(log, {"memory": 1.0}).result()

    def record_wait(replica):
        waiting_threads.add(threading.current_thread().name)
        return wait_for_saved_step(replica)

    waiting_threads, wait_for_saved_step = set(), Replica.wait_for_saved_step
    Replica.wait_for_saved_step = record_wait
    if framework == "transformers":
        (model := Model()).register_forward_hook(run_thread)
        trainer = create_trainer(script, model, num_train_epochs=1)
        log = trainer.log
        trainer.train()
    elif framework == "lightning":
        module, logger = Module(), CSVLogger("logs")
        module.observe_batch, log = run_thread, lambda values: logger.log_metrics(values)
        fit_module(script, module, max_epochs=1, logger=logger)
    else:
        training = Training(script)

        def log(values):
            assert training.accelerator.is_main_process
            training.accelerator.log(values)

        for _ in training.iter_epochs(1):
            training.run_epoch(run_before_step=run_thread)
    return sorted(waiting_threads)


@pytest.mark.parametrize("framework", ["transformers", "lightning", "accelerate"])
def test_logging_thread_does_not_call_the_replica(tmp_path, framework):
    job = ScriptJob(tmp_path, log_from_thread)
    assert job.run_groups(framework=framework) == [["MainThread"]]


def overlap_logs_in_repeated_step(script):
    class StatefulCallback(TrainerCallback, ExportableState):
        def state(self):
            return {"args": {}, "attributes": {}}

        def on_log(self, *_, logs, **__):
            if "memory" in logs:
                thread_ready.set()
                assert loop_logging.wait(TIMEOUT_SECONDS)
            elif "task_loss" in logs:
                loop_logging.set()
                futures[0].result()

    def log_from_both_threads(*_):
        if trainer.state.global_step == 2:
            trainer._loop.is_repeated = True
            futures.append(executor.submit(trainer.log, {"memory": 1.0}))
            futures[0].add_done_callback(lambda _: thread_ready.set())
            assert thread_ready.wait(TIMEOUT_SECONDS)
            trainer.log({"task_loss": 1.0})

    thread_ready, loop_logging, futures = threading.Event(), threading.Event(), []
    (model := Model()).register_forward_hook(log_from_both_threads)
    trainer = create_trainer(script, model, num_train_epochs=1)
    trainer.add_callback(StatefulCallback())
    expected = list(trainer.callback_handler.callbacks)
    with ThreadPoolExecutor() as executor:
        trainer.train()
    return [loop_logging.is_set(), trainer.callback_handler.callbacks == expected]


def test_overlapping_logs_keep_the_trainer_callbacks(tmp_path):
    assert ScriptJob(tmp_path, overlap_logs_in_repeated_step).run_groups() == [[True, True]]


def log_from_thread_before_each_report(script):
    wait_until_saved = FrameworkLoop.wait_until_saved

    def log_during_wait(loop):
        executor.submit(trainer.log, {"memory": 1.0}).result()
        return wait_until_saved(loop)

    FrameworkLoop.wait_until_saved = log_during_wait
    trainer = create_trainer(script, Model(), max_steps=4, logging_steps=1)
    with ThreadPoolExecutor() as executor:
        trainer.train()
    return [entry["step"] for entry in trainer.state.log_history if "loss" in entry]


def test_logging_thread_suppresses_no_loss_entry(tmp_path):
    assert ScriptJob(tmp_path, log_from_thread_before_each_report).run_groups() == [[1, 2, 3, 4]]
