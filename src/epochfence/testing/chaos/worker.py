"""A member that trains the synthetic workload: `python -m epochfence.testing.chaos.worker`.

Besides a member's environment variables, it reads EPOCHFENCE_WORKLOAD_FILE (JSON with the fields
of WorkloadSettings; default: the defaults) and EPOCHFENCE_FINAL_STEP (default: no end).
"""

import logging
import os
import time
from itertools import chain
from pathlib import Path

import msgspec

from epochfence.errors import ConfigurationError, EpochfenceError
from epochfence.member.replica import MAX_STEP, Replica
from epochfence.member.settings import load_settings
from epochfence.testing.chaos.agent import Agent
from epochfence.testing.chaos.member_hooks import MemberHooks
from epochfence.testing.workload import Workload, WorkloadSettings, write_workload_file


def _load_workload_settings(group_size: int) -> WorkloadSettings:
    path = os.environ.get("EPOCHFENCE_WORKLOAD_FILE")
    try:
        settings = msgspec.json.decode(
            Path(path).read_bytes() if path else b"{}", type=WorkloadSettings
        )
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"cannot read workload file {path}: {error}") from error
    return msgspec.structs.replace(settings, group_size=group_size)


def _load_final_step() -> int:
    text = os.environ.get("EPOCHFENCE_FINAL_STEP") or str(MAX_STEP)
    if not text.isdecimal():
        raise ConfigurationError(f"EPOCHFENCE_FINAL_STEP={text!r} is not a non-negative integer")
    return int(text)


def run_worker() -> None:
    logging.basicConfig(level=logging.INFO, format="%(created).3f %(name)s %(message)s")
    member, final_step = load_settings(), _load_final_step()
    settings = _load_workload_settings(member.group_size)
    if member.history_directory:
        write_workload_file(member.history_directory, settings)
    workload = Workload(settings, member.group, member.rank)
    agent = Agent.create_from_environment()
    trainer = MemberHooks(agent, workload) if agent else workload
    with Replica(
        workload.state, trainer.apply_update, gradient_compression=settings.gradient_compression
    ) as replica:
        length = settings.iteration_length or MAX_STEP
        for target_step in chain(range(length, final_step, length), [final_step]):
            for step in replica.iter_steps(target_step):
                gradients = trainer.compute_gradients(step, replica.submit_partial_gradients)
                replica.submit_gradients(gradients)
            with replica.use_saved_state() as saved_step:
                time.sleep(settings.evaluation_seconds if member.group == 0 else 0)
            if saved_step < target_step:  # The run was stopped.
                break


if __name__ == "__main__":
    try:
        run_worker()
    except EpochfenceError as error:
        raise SystemExit(f"error: {error}") from None
