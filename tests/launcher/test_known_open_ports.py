"""A known issue of the ports that `torch.distributed` opens under the launcher."""

import secrets
import sys
from contextlib import suppress
from datetime import timedelta

from jobs.known_issues import check_promise, mark_known_issue

PROGRAM = """
import os, time, torch.distributed
torch.distributed.init_process_group("gloo")
print("store port", os.environ["MASTER_PORT"], flush=True)
time.sleep(300)
"""


@mark_known_issue("torch's store has no authentication")
def test_store_of_a_group_refuses_a_client_without_the_token(workspace):
    from torch.distributed import DistError, TCPStore

    variables = {"EPOCHFENCE_TOKEN": secrets.token_hex(32), "GLOO_SOCKET_IFNAME": "lo"}
    command = ("run", "--groups=1", "--group-size=2", "--", sys.executable, "-c", PROGRAM)
    (port, *_) = workspace.start_command(*command, **variables).wait_for_matches(
        r"store port (\d+)"
    )
    with suppress(DistError):
        store = TCPStore("127.0.0.1", int(port), timeout=timedelta(seconds=60))
        store.set("test-key", "value")
        check_promise(store.get("test-key") != b"value")
