"""Accelerate's barrier and main process, while group 0 writes a file and the job has a fault."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from frameworks.script_job import TIMEOUT_SECONDS, ScriptJob, wait_for_file
from frameworks.test_accelerate_scripts import BEST_EFFORT, Training
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.member.settings import load_settings
from epochfence.transport.client import fetch_status

OBSERVATION_SECONDS = 1.0
"""In which a barrier that opens too early would open."""


def read_file_after_barrier(script, is_in_loop):
    def exchange_file():
        is_main = accelerator.is_main_process
        Path(f"pid-{script.group}").write_text(str(os.getpid()))
        Path(f"reached-{script.group}").touch()
        if script.group == 0:
            wait_for_file("fault-done")
            Path("output").touch()
        accelerator.wait_for_everyone()
        with Path("results").open("a") as file:
            file.write(f"{script.group} {is_main} {Path('output').exists()}\n")

    training = Training(script, step_count=4, options=BEST_EFFORT)
    accelerator = training.accelerator
    for _ in training.iter_epochs(3):
        training.run_epoch()
        if is_in_loop and not Path(f"reached-{script.group}").exists():
            exchange_file()
    if not is_in_loop:
        exchange_file()


def run_with_fault(directory, inject_fault, *, is_in_loop=True, group_count=3, **options):
    def inject_at_barrier():
        try:
            for group in range(group_count):
                wait_for_file(directory / f"reached-{group}")
            inject_fault(job.cluster, int((directory / "pid-0").read_text()))
        finally:
            (directory / "fault-done").touch()

    job = ScriptJob(directory, read_file_after_barrier, group_count, **options)
    with ThreadPoolExecutor() as executor:
        injection = executor.submit(inject_at_barrier)
        job.run_groups(is_in_loop=is_in_loop)
        injection.result()
    expected = [f"{group} {group == 0} True" for group in range(group_count)]
    assert sorted((directory / "results").read_text().splitlines()) == expected


def test_barrier_waits_for_a_silent_member(tmp_path):
    def pause_main_process(cluster, pid):
        os.kill(pid, signal.SIGSTOP)
        cluster.wait_until(lambda status: status.group_details[0].state == "silent")
        time.sleep(OBSERVATION_SECONDS)
        os.kill(pid, signal.SIGCONT)

    run_with_fault(tmp_path, pause_main_process, group_count=2)


def pause_before_barrier(script):
    training = Training(script, step_count=2)
    Path(f"pid-{script.group}").write_text(str(os.getpid()))
    for _ in training.iter_epochs(1000):
        training.run_epoch()
        training.accelerator.wait_for_everyone()
        if script.group == 0 and not Path("paused").exists():
            Path("paused").touch()
            os.kill(os.getpid(), signal.SIGSTOP)
        training.accelerator.wait_for_everyone()
        if Path("paused").exists():
            with suppress(ProcessLookupError):
                os.kill(int(Path("pid-0").read_text()), signal.SIGCONT)
            training.accelerator.set_trigger()
        training.accelerator.check_trigger()


def test_member_that_blocks_a_barrier_for_the_progress_timeout_is_removed(tmp_path):
    job = ScriptJob(tmp_path, pause_before_barrier, 3, min_replicas=2, progress_timeout=4)
    job.run_groups()
    assert "was silent for more than" in job.cluster.services[0].read_log()


def test_barrier_holds_through_a_takeover(tmp_path):
    def kill_service(cluster, _):
        cluster.wait_until(lambda status: status.standbys)
        cluster.kill(cluster.services[0])
        cluster.wait_for_step(4)
        time.sleep(OBSERVATION_SECONDS)

    run_with_fault(tmp_path, kill_service, standby_count=1)


def test_last_barrier_waits_for_a_group_that_reconnects_later(tmp_path):
    def restart_service(cluster, pid):
        os.kill(pid, signal.SIGSTOP)
        cluster.restart(cluster.services[0])
        cluster.wait_until(lambda _: True)
        time.sleep(OBSERVATION_SECONDS)
        os.kill(pid, signal.SIGCONT)

    run_with_fault(tmp_path, restart_service, is_in_loop=False, group_count=2)


def read_files_during_shrink(script):
    def exchange_file(_):
        path = Path(f"output-{accelerator.completed_steps}")
        if accelerator.is_main_process:
            time.sleep(0.3)
            path.touch(exist_ok=False)
        accelerator.wait_for_everyone()
        assert path.exists() or not accelerator.sync_gradients
        if script.group == 0 and not commands:
            options = ["resize", "--groups=2", "--min-replicas=2"]
            commands.append(subprocess.Popen([sys.executable, "-m", "epochfence", *options]))
        if commands and commands[0].poll() is not None:
            accelerator.set_trigger()
        accelerator.check_trigger()

    training, commands = Training(script, step_count=1000, options=BEST_EFFORT), []
    accelerator = training.accelerator
    for _ in training.iter_epochs(1):
        training.run_epoch(run_after_step=exchange_file)
    return [command.wait(TIMEOUT_SECONDS) for command in commands]


def test_group_that_a_shrink_removes_waits_for_the_main_process(tmp_path):
    assert ScriptJob(tmp_path, read_files_during_shrink, 3).run_groups()[0] == [0]


def read_file_in_main_process_first(script):
    def exchange_file():
        time.sleep(0 if script.group else OBSERVATION_SECONDS / 2)
        with accelerator.main_process_first():
            path = Path(f"output-{len(results)}")
            if accelerator.is_main_process:
                path.touch(exist_ok=False)
            results.append(path.exists())

    training, results = Training(script, step_count=2, options=BEST_EFFORT), []
    accelerator = training.accelerator
    for _ in training.iter_epochs(3):
        training.run_epoch()
        exchange_file()
    exchange_file()
    return results


def test_main_process_runs_its_block_first(tmp_path):
    assert ScriptJob(tmp_path, read_file_in_main_process_first, 2).run_groups() == [[True] * 4] * 2


def measure_computations(script, call):
    def wait_for_main_process():
        if accelerator.completed_steps == 2:
            time.sleep(0 if script.group else 4 * OBSERVATION_SECONDS)
            accelerator.wait_for_everyone() if call == "barrier" else accelerator.is_main_process

    training, settings = Training(script, step_count=3, options=BEST_EFFORT), load_settings()
    accelerator = training.accelerator
    for _ in training.iter_epochs(1):
        training.run_epoch(run_before_step=wait_for_main_process)
        accelerator.wait_for_everyone()
        groups = fetch_status(settings.quorum, settings.token).group_details
        accelerator.wait_for_everyone()
    return [group.compute_seconds for group in groups]


@pytest.mark.parametrize("call", ["barrier", "main"])
def test_wait_for_another_group_is_no_computation(tmp_path, call):
    """The limits for a hang are multiples of the slowest computation."""
    job = ScriptJob(tmp_path, measure_computations, 2)
    (main_seconds, waiting_seconds), _ = job.run_groups(call=call)
    assert waiting_seconds < main_seconds / 2


def hang_on_main_process(script, reads_after_hang):
    def hang_once():
        if accelerator.is_main_process and accelerator.completed_steps > 2 and not hung.exists():
            hung.touch()
            deadline = time.monotonic() + (8 if reads_after_hang else TIMEOUT_SECONDS / 2)
            while not continued.exists() and time.monotonic() < deadline:
                time.sleep(0.02)
            Path("result").write_text(str(continued.exists()))
        if reads_after_hang:
            print(accelerator.is_main_process)

    def record_step(_):
        if hung.exists() and accelerator.sync_gradients:
            steps.add(accelerator.completed_steps)
        if len(steps) > 2:
            continued.touch()
        if Path("result").exists():
            accelerator.set_trigger()
        accelerator.check_trigger()

    training, steps = Training(script, step_count=100_000, options=BEST_EFFORT), set()
    accelerator, hung, continued = training.accelerator, Path("hung"), Path("continued")
    for _ in training.iter_epochs(1):
        training.run_epoch(hang_once, record_step)


@parametrize_trigger("reads_after_hang", False, True, "the detector counts no waiting script")
def test_hung_main_process_is_removed_as_late(tmp_path, reads_after_hang):
    job = ScriptJob(tmp_path, hang_on_main_process, 3, min_replicas=2)
    job.run_groups(reads_after_hang=reads_after_hang)
    check_promise((tmp_path / "result").read_text() == "True")
