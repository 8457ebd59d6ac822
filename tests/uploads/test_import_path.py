"""A member's child processes start whatever the program has added to `sys.path`."""

import subprocess
import sys

import pytest

IMPORTS = """
from epochfence.objectstore.bucket_process import open_isolated_store
from epochfence.rank.watchdog import READY_MESSAGE, Watchdog
"""
PROGRAM = """
import json, pathlib, runpy, sys
{setup}
watchdog = Watchdog("")
watchdog._socket.settimeout(None)
assert watchdog._socket.recv(100) == READY_MESSAGE
watchdog.close()
open_isolated_store(sys.argv[2], 60).write_object("key", b"data")
"""
INSERTION = "sys.path.insert(0, sys.argv[1])"


@pytest.mark.parametrize(
    ("file_name", "setup"),
    [
        ("unused.py", IMPORTS + "sys.path.append(pathlib.Path(sys.argv[1]))"),
        ("types.py", INSERTION + IMPORTS),
        ("types.py", IMPORTS + INSERTION),
        ("msgspec.py", IMPORTS + INSERTION),
    ],
    ids=["path_object", "early_standard_name", "late_standard_name", "dependency_name"],
)
def test_children_start_with_an_added_entry(s3_server, tmp_path, file_name, setup):
    (tmp_path / file_name).write_text("raise ImportError('the program has its own module')")
    arguments = [PROGRAM.format(setup=setup), tmp_path, s3_server.create_bucket()]
    subprocess.run([sys.executable, "-c", *arguments], check=True, timeout=120)
