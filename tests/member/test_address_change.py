"""A member whose machine gets another IP address ends, so that its restart listens on that one."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from jobs.support import wait_for_result

CREATE_LINK = "ip link add type veth && ip link set veth0 up && ip link set veth1 up"
PROGRAM = """
import numpy as np
from epochfence import Replica

with Replica({"weights": np.zeros(1)}, print) as replica:
    next(replica.iter_steps(1))
"""


def change_address(directory):

    subprocess.run(f"{CREATE_LINK} && ip address add 10.9.0.1/24 dev veth0", shell=True, check=True)
    settings = {"QUORUM": "10.9.0.254:29510", "GROUP": "0", "TOKEN": "1" * 32, "RUN_ID": "run"}
    environment = {**os.environ, **{f"EPOCHFENCE_{key}": text for key, text in settings.items()}}
    environment["EPOCHFENCE_DATA_DIR"] = str(directory / "data")
    command = [sys.executable, "-c", PROGRAM]
    member = subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True)
    try:
        listener = "0100090A"  # This is 10.9.0.1.
        wait_for_result(lambda: listener in Path("/proc/net/tcp").read_text())
        change = "ip address flush dev veth0 && ip address add 10.9.0.2/24 dev veth0"
        subprocess.run(change, shell=True, check=True)
        _, log = member.communicate(timeout=60)
    finally:
        member.kill()
    assert member.returncode == 1 and "has changed from 10.9.0.1 to 10.9.0.2" in log, log


def test_member_ends_after_its_address_has_changed(tmp_path):
    if subprocess.run(["unshare", "-rn", "sh", "-c", CREATE_LINK]).returncode:
        pytest.skip("needs network namespaces")
    environment = {**os.environ, "PYTHONPATH": str(Path(__file__).parents[1])}
    command = ["unshare", "-rn", sys.executable, __file__, tmp_path]
    subprocess.run(command, env=environment, check=True)


if __name__ == "__main__":
    change_address(Path(sys.argv[1]))
