"""Flipped bits in the state of one group do not end the job."""

import sys

import pytest
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.checkpoint.file import read_export

PROGRAM = """
import os, sys, numpy as np
from epochfence import Replica
from epochfence.testing.memory_faults import create_writable_alias

state, mask = {"weights": np.zeros(4)}, np.frombuffer(bytes.fromhex(sys.argv[1]), np.uint8)
final_step, fault_count, computation_count = int(sys.argv[2]), int(sys.argv[3]), 0
with Replica(state, lambda state, mean, _: state["weights"].__iadd__(mean["weights"])) as replica:
    for step in replica.iter_steps(final_step):
        computation_count += not step.is_warmup
        # Step 0 waits for group 0, so it is a member.
        if replica.settings.group == 0 and computation_count == 9 and fault_count:
            fault_count, computation_count = fault_count - 1, 0
            with replica.use_saved_state():
                create_writable_alias(state["weights"]).view(np.uint8)[: len(mask)] ^= mask
            open(f"flipped-{fault_count}", "w").close()
        elif replica.settings.group and final_step > 30 and os.path.exists("flipped-0"):
            replica.request_stop()
        replica.submit_gradients({"weights": np.ones(4)})
"""
MASKS = {"one bit": "00" * 6 + "01", "adjacent bits": "00" * 6 + "03", "16 bytes": "55" * 16}


def run_job(workspace, min_replicas, *arguments, exit_code=0):
    options = ("--groups=3", f"--min-replicas={min_replicas}", "--export-dir=exports")
    command = (sys.executable, "-c", PROGRAM, *arguments)
    return workspace.run_command("run", *options, "--", *command, exit_code=exit_code)


@pytest.mark.parametrize("min_replicas", [2, 3])
@pytest.mark.parametrize("mask", MASKS)
def test_flipped_bits_in_one_group_do_not_end_the_job(workspace, mask, min_replicas):
    run = run_job(workspace, min_replicas, MASKS[mask], 30, 1)
    assert "outside the update" in run.stderr
    state, _ = read_export(workspace.directory / "exports/final-step-30", 0)
    assert state["weights"].tolist() == [30] * 4


@parametrize_trigger(
    "mask", "one bit", "16 bytes", "no other group shows that the memory is faulty"
)
def test_flipped_bits_in_the_only_group_do_not_end_the_job(workspace, mask):
    run = workspace.start_command("run", "--", sys.executable, "-c", PROGRAM, MASKS[mask], 30, 1)
    exit_code = run.wait_for_exit()
    assert "outside the update" in run.stderr
    check_promise(exit_code == 0, exit_code)


def test_second_burst_of_a_process_ends_only_its_group(workspace):
    run = run_job(workspace, 2, MASKS["16 bytes"], 10**9, 2, exit_code=8)
    assert "the job finished, but in group 0" in run.stderr and "memory fault" in run.stderr
    (export,) = (workspace.directory / "exports").glob("final-step-*")
    state, _ = read_export(export, 0)
    assert state["weights"].tolist() == [int(export.name.rpartition("-")[2])] * 4


@pytest.mark.parametrize("opening", ["with replica:", "if replica.open():"])
def test_write_of_one_bit_ends_the_launcher(workspace, opening):
    program = f"""
import os, numpy as np
from epochfence import Replica

state = {{"weights": np.ones(1)}}
replica = Replica(state, lambda *_: None)
{opening}
    for step in replica.iter_steps(5):
        if step.index == 3 and not os.path.exists("written"):
            open("written", "w").close()
            state["weights"] *= -1
        replica.submit_gradients({{"weights": np.ones(1)}})
    replica.close()
"""
    run = workspace.run_command("run", "--", sys.executable, "-c", program, exit_code=8)
    assert "a restart would train without a change of the program" in run.stderr
