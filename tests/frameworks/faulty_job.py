"""Runs a program as three groups with faults, and then without epochfence on the saved batches."""

import json
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack

import torch
from frameworks import programs
from jobs.support import hide_variables

from epochfence.testing.cluster import Cluster

MISMATCH_STEPS = (3, 5)
"""All groups undo their first attempt. Only the second step is logged, and ends an epoch."""
FATAL_STEP, RESTART_STEP, ROLLBACK_STEP = 7, 11, 19
PRELOADED_MODULES = [
    *(f"epochfence.{name}" for name in programs.PROGRAMS),
    "transformers.models.llama.modeling_llama",
]


class FaultyRun(programs.Run):
    def configure_faults(self, group, is_first_run, has_rollback):
        self.group, self.is_first_run, self.awaits_rollback = group, is_first_run, has_rollback
        self.mismatch_steps, self.saved_steps = set(MISMATCH_STEPS * is_first_run), [0]
        self.options |= {"on_saved": self.observe_step, "on_rollback": self.observe_rollback}

    def observe_rollback(self, _):
        self.awaits_rollback = False

    def observe_step(self, saved):
        self.saved_steps.append(saved.index)
        batches = sorted(index for indexes in saved.batch_lists.values() for index in indexes)
        self.record("saved", saved.index, batches=batches, groups=[*saved.batch_lists])
        is_first_victim = self.group == 0 and self.is_first_run
        if saved.index == (FATAL_STEP if is_first_victim else self.fatal_step):
            os.kill(os.getpid(), signal.SIGKILL)
        awaits_heal = saved.index > RESTART_STEP and len(saved.batch_indexes) < 3
        if awaits_heal or (saved.index > ROLLBACK_STEP and self.awaits_rollback):
            time.sleep(1)  # The job must not end before that event.

    def create_optimizer(self, model):
        def corrupt_update(*_):
            if (step_index := self.saved_steps[-1] + 1) in self.mismatch_steps:
                self.mismatch_steps.remove(step_index)
                self.record("mismatch", step_index)
                next(model.parameters()).data += self.group + 1

        optimizer = super().create_optimizer(model)
        optimizer.register_step_post_hook(hide_variables(corrupt_update))
        return optimizer


def run_program(directory, framework, keywords, name, environment, faults):
    os.environ.update(environment)
    torch.set_num_threads(1)
    with (directory / f"records-{name}.jsonl").open("a", buffering=1) as file:

        def write_record(kind, step_index, **values):
            print(json.dumps([time.time(), name, kind, step_index, values]), file=file)

        if faults:
            run = FaultyRun(directory / "output", write_record, **keywords)
            run.configure_faults(*faults)
        else:
            run = programs.Run(directory / "reference", write_record, **keywords)
        model = programs.PROGRAMS[framework](run)
    torch.save(torch.nn.utils.parameters_to_vector(model.parameters()), directory / f"{name}.pt")


class FaultyJob:
    target = staticmethod(run_program)

    def __init__(self, directory, framework, **keywords):
        self.directory, self.framework, self.keywords = directory, framework, keywords
        self._context = multiprocessing.get_context("forkserver")  # Imports take many seconds.
        self._context.set_forkserver_preload(PRELOADED_MODULES)
        self._processes, self.group_keywords, self.service_options = ExitStack(), {}, {}

    def _start_program(self, name, environment, faults=None, **keywords):
        arguments = (self.directory, self.framework, self.keywords | keywords, name)
        process = self._context.Process(target=self.target, args=(*arguments, environment, faults))
        process.start()
        self._processes.callback(process.kill)
        return process

    def _wait_for_exit(self, *processes):
        for process in processes:
            process.join(120)
            if process.exitcode != 0:
                return process.exitcode
        return 0

    def _start_group(self, cluster, group, *faults):
        environment = {
            "EPOCHFENCE_QUORUM": str(cluster.addresses[0]),
            "EPOCHFENCE_GROUP": str(group),
            "EPOCHFENCE_DATA_DIR": str(self.directory / "members"),
        }
        return self._start_program(
            str(group), environment, (group, *faults), **self.group_keywords.get(group, {})
        )

    def _start_cluster(self, **options):
        options |= self.service_options
        options |= {"checkpoint_interval": 4, "retained_checkpoints": 8, "retention_interval": 4}
        cluster = Cluster(self.directory, group_count=3, command=["true"], service_options=options)
        self._processes.enter_context(cluster).start(cluster.services[0])
        return cluster

    def run_with_faults(self, *, has_rollback=False):
        with self._processes:
            cluster = self._start_cluster()
            groups = [self._start_group(cluster, group, True, has_rollback) for group in range(3)]
            assert self._wait_for_exit(groups[0]) == -signal.SIGKILL
            cluster.wait_until(lambda status: (status.saved_step or 0) >= RESTART_STEP)
            groups[0] = self._start_group(cluster, 0, False, has_rollback)
            if has_rollback:
                status = cluster.wait_until(
                    lambda s: (s.saved_step or 0) >= ROLLBACK_STEP and len(s.groups) == 3
                )
                step_index = min(c.step for c in status.retained_checkpoints if c.step)
                options = [f"--quorum={cluster.addresses[0]}", f"--to-step={step_index}", "--yes"]
                subprocess.run(
                    [sys.executable, "-m", "epochfence", "rollback", *options], check=True
                )
            assert self._wait_for_exit(*groups) == 0

    def resume_job(self, expected_code=0, awaited_groups=(0, 1, 2), **service_options):
        with self._processes:
            cluster = self._start_cluster(**service_options)
            groups = [self._start_group(cluster, group, False, False) for group in range(3)]
            assert (
                self._wait_for_exit(*(groups[group] for group in awaited_groups)) == expected_code
            )

    def read_records(self, pattern="[012]"):
        """Return (time, program, kind, step, values), oldest first."""
        paths = self.directory.glob(f"records-{pattern}.jsonl")
        return sorted(json.loads(line) for path in paths for line in path.read_text().splitlines())

    def list_saved_batches(self):
        saved = {r[3]: r[4]["batches"] for r in self.read_records() if r[2] == "saved"}
        return [saved[step_index] for step_index in range(1, max(saved) + 1)]

    def run_reference(self):
        size, count = programs.BATCH_SIZE, programs.MICRO_BATCH_COUNT
        batches = [
            [
                ((batch_index * count + offset) * size + index) % programs.SAMPLE_COUNT
                for batch_index in batch_indexes
                for index in range(size)
            ]
            for batch_indexes in self.list_saved_batches()
            for offset in range(count)
        ]
        batches = programs.RecordedBatches(batches, self.service_options.get("batches_per_step", 3))
        with self._processes:
            assert self._wait_for_exit(self._start_program("reference", {}, batches=batches)) == 0
