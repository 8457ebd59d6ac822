"""An operator's operation reaches a later service, and a later Replica."""

import signal
import sys

from launcher.commands import create_program_command, wait_for_result, wait_for_steps

from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

STAGED_PROGRAM = """
import os, time, numpy as np
from epochfence import Replica

state = {"weights": np.zeros(1)}
group = os.environ["EPOCHFENCE_GROUP"]
for final_step in (5, 10**6):
    print_rollback = lambda rollback: print(f"group {group} rolled back", flush=True)
    with Replica(state, lambda *_: None, on_rollback=print_rollback, stage="a") as replica:
        for step in replica.iter_steps(final_step):
            time.sleep(0.02)
            replica.submit_gradients(state)
    while group == "2" and not os.path.exists("resume"):
        time.sleep(0.02)
"""


def test_resize_is_repeated_to_the_successor_of_a_frozen_service(workspace):
    service, quorum = workspace.start_service(3)
    standby = workspace.start_command(
        "serve", "--standby", f"--quorum={quorum}", "--listen=127.0.0.1:0", "--data-dir=standby"
    ).wait_for_address()
    options = (f"--quorum={quorum}", "--standbys=0", "--group=0", "--group=1", "--group=2")
    workspace.start_command("run", *options, *create_program_command())
    wait_for_steps(quorum, 0, 1, 2)
    wait_for_result(lambda: fetch_status(parse_addresses(quorum)).standbys, "the standby")
    workspace.start_command(
        "resize",
        "--groups=4",
        "--min-replicas=4",
        "--service-command-updated",
        f"--quorum={standby}",
    )
    service.wait_for_matches("the operator requests")
    service.process.send_signal(signal.SIGSTOP)
    wait_for_result(lambda: fetch_status(parse_addresses(standby)).operation, "the repeated resize")


def test_rollback_between_two_replicas_of_a_process_is_announced(workspace):
    run = workspace.start_command("run", "--groups=3", "--", sys.executable, "-c", STAGED_PROGRAM)
    quorum = run.wait_for_address()
    wait_for_result(lambda: (fetch_status(parse_addresses(quorum)).saved_step or 0) > 10, "step 10")
    workspace.run_command("rollback", f"--quorum={quorum}", "--to-step=0", "--yes")
    workspace.set_flag("resume")
    wait_for_steps(quorum, 0, 1, 2)
    run.wait_for_matches("group 2 rolled back")
    assert sorted(run.wait_for_matches(r"group (\d) rolled back", 3)) == ["0", "1", "2"]
