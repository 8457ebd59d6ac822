"""Sharded NumPy groups train on streams, reproducibly and audited, and the checker accepts that."""

import json

from cli.test_benchmarks import run_script


def test_wrong_group_and_slow_group_change_no_weight():
    """The loader's inputs and the new shares each start an epoch of the same processes."""
    options = "--interface=numpy --group-size=2 --steps=40 --cases no_faults wrong_group slow_group"
    lines = run_script("stream_jobs.py", *options.split()).splitlines()
    no_faults, wrong_group, slow_group = map(json.loads, lines)
    assert no_faults["weights"] == wrong_group["weights"] == slow_group["weights"]
    assert no_faults["verdict"] == slow_group["verdict"] == "passed"
    assert "3" not in wrong_group["last_list_lengths"]
    assert slow_group["last_list_lengths"]["3"] < 3
