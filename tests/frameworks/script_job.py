"""Runs a function as each group of a job, and restarts it as a launcher does."""

import itertools
import json
import multiprocessing
import os
import pkgutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pytest
import torch
from frameworks.faulty_job import PRELOADED_MODULES
from jobs.support import hide_variables
from torch.optim.optimizer import register_optimizer_step_post_hook

from epochfence.member.settings import load_settings
from epochfence.testing.cluster import Cluster
from epochfence.transport.client import fetch_status

TIMEOUT_SECONDS = 180
SERVICE_OPTIONS = {"checkpoint_interval": 4, "retained_checkpoints": 16, "retention_interval": 1}
each_callback_mode = pytest.mark.parametrize("is_speculative", [False, True])


def wait_for_file(name):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not Path(name).exists():
        assert time.monotonic() < deadline, f"{name} was not created"
        time.sleep(0.02)


def start_rollback(address, step_index):
    options = [f"--quorum={address}", f"--to-step={step_index}", "--yes"]
    return subprocess.Popen([sys.executable, "-m", "epochfence", "rollback", *options])


def roll_back_during_update(weight, step_index):
    """Return to step 0 once, after `weight` has reached `step_index` and before that is saved."""

    def request_rollback(*_):
        if weight == step_index and not commands:
            settings = load_settings()
            read_status = partial(fetch_status, settings.quorum, settings.token)
            commands.append(start_rollback(os.environ["EPOCHFENCE_QUORUM"], 0))
            # A requested rollback still lets this step be saved, until the head has a checkpoint.
            while not (status := read_status()).parent_job_id:
                if status.stall_kind == "rolling_back":
                    break
                assert not commands[0].poll()
                time.sleep(0.02)

    commands = []
    register_optimizer_step_post_hook(hide_variables(request_rollback))


@dataclass
class Script:
    """The argument of a job's function."""

    group: int | None
    """None for a run without epochfence."""
    restart_count: int = 0
    kill_steps: tuple = ()
    """The group's n-th process is killed once the n-th of these steps is saved."""
    rollback: tuple | None = None
    """Once the first step is saved, the job returns to the earliest of the steps in the range."""
    is_speculative: bool = False
    is_rolled_back: bool = False

    @property
    def options(self):
        callbacks = {"on_saved": self._inject_faults, "on_rollback": self._record_rollback}
        return callbacks | {"speculative_callbacks": self.is_speculative}

    def _record_rollback(self, _):
        self.is_rolled_back = True

    def _inject_faults(self, saved):
        if saved.index in self.kill_steps[self.restart_count :][:1]:
            os.kill(os.getpid(), signal.SIGKILL)
        if self.rollback and not Path("rollback-done").exists():
            trigger_step, targets = self.rollback
            # Among the targets, checkpoints must be over `retention_interval` apart to be retained.
            seconds = 0.3 if saved.index in targets else 0.05
            time.sleep(1 if saved.index >= trigger_step else seconds)


def run_function(function_name, script, directory, environment, keywords):
    function = pkgutil.resolve_name(function_name)
    os.environ.update(environment)
    os.chdir(directory)
    multiprocessing.set_start_method("fork", force=True)  # For loader workers, as in a script.
    torch.set_num_threads(1)
    Path(f"result-{script.group}.json").write_text(json.dumps(function(script, **keywords)))


class ScriptJob:
    def __init__(self, directory, function, group_count=1, standby_count=0, **service_options):
        self._service_options, self._standby_count = service_options, standby_count
        self.directory, self._group_count = directory, group_count
        # Other processes cannot import a test module by the name that pytest gives it.
        self._function_name = f"{function.__module__.removeprefix('tests.')}:{function.__name__}"
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload(PRELOADED_MODULES)
        self._resources, self.exit_codes, self._rollback_command = ExitStack(), [], None

    def _start_process(self, script, directory, environment, keywords):
        arguments = (self._function_name, script, directory, environment, keywords)
        process = self._context.Process(target=run_function, args=arguments)
        process.start()
        self._resources.callback(process.kill)
        return process

    def run_plain(self, **keywords):
        (directory := self.directory / "plain").mkdir()
        with self._resources:
            self._start_process(Script(None), directory, {}, keywords).join(TIMEOUT_SECONDS)
        return json.loads((directory / "result-None.json").read_text())

    def _try_rollback(self, cluster, trigger_step, targets):
        if self._rollback_command:  # It waits for a step, which may need a restart.
            if self._rollback_command.poll() == 0:
                (self.directory / "rollback-done").touch()
            return
        status = cluster.wait_until(lambda _: True)
        steps = [each.step for each in status.retained_checkpoints if each.step in targets]
        if (status.saved_step or 0) >= trigger_step and steps:
            command = start_rollback(cluster.addresses[0], steps[0])
            self._rollback_command = self._resources.enter_context(command)
            self._resources.callback(self._rollback_command.kill)

    def run_groups(
        self, *, kill_steps=(), rollback=None, restart_limit=0, is_speculative=False, **keywords
    ):
        """Return the results of the groups whose function returned. Another call resumes."""
        directory, deadline = self.directory, time.monotonic() + TIMEOUT_SECONDS
        options = SERVICE_OPTIONS | {"min_replicas": self._group_count} | self._service_options
        cluster = self.cluster = Cluster(
            directory,
            group_count=self._group_count,
            command=["true"],
            service_options=options,
            standby_count=self._standby_count,
        )

        def iter_processes(group):
            environment = {
                "EPOCHFENCE_QUORUM": ",".join(map(str, cluster.addresses)),
                "EPOCHFENCE_GROUP": str(group),
                "EPOCHFENCE_DATA_DIR": str(directory / "members"),
            }
            for count in itertools.count():
                assert count <= restart_limit + len(kill_steps), f"{self.exit_codes=}"
                script = Script(group, count, kill_steps, rollback, is_speculative)
                yield self._start_process(script, directory, environment, keywords)

        for path in directory.glob("result-*.json"):
            path.unlink()
        with self._resources:
            self._resources.enter_context(cluster).start(cluster.services[0], *cluster.standbys)
            running = {each: next(each) for each in map(iter_processes, range(self._group_count))}
            while running:
                assert time.monotonic() < deadline, "the job did not end"
                if rollback and not (directory / "rollback-done").exists():
                    self._try_rollback(cluster, *rollback)
                for processes, process in list(running.items()):
                    process.join(0.02)
                    if (exit_code := process.exitcode) is not None:
                        self.exit_codes.append(exit_code)
                        del running[processes]
                        running |= {processes: next(processes)} if exit_code else {}
        assert not rollback or (directory / "rollback-done").exists()
        return [json.loads(path.read_text()) for path in sorted(directory.glob("result-*.json"))]
