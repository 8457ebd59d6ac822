"""Memory that a step frees causes no page faults in the next step."""

import os
import platform
import re
import subprocess
import sys

import pytest

from epochfence.testing.cluster import Cluster

PROGRAM = """
import resource
from epochfence.torch.heap import disable_heap_trimming

with disable_heap_trimming():
    for _ in range(3):
        fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
        activations = [b"x" * (1 << 20) for _ in range(128)]
        del activations
    print(resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - fault_count)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="needs glibc's allocator")
@pytest.mark.parametrize("variables", [{}, {"MALLOC_TRIM_THRESHOLD_": "0"}])
def test_heap_stays_resident_unless_the_environment_configures_it(variables):
    output = subprocess.check_output([sys.executable, "-c", PROGRAM], env=os.environ | variables)
    assert (int(output) > 50) == bool(variables)


MEMORY_SCRIPT = """
import re, sys, torch
from pathlib import Path
from epochfence.torch import Replica

def get_resident_kib():
    return int(re.search(r"RssAnon:\\s+(\\d+)", Path("/proc/self/status").read_text())[1])

model = torch.nn.ParameterList(torch.rand(1 << 17) for _ in range(128))
optimizer = torch.optim.Adam(model.parameters())
initial_kib = get_resident_kib()
with Replica(model, optimizer) as replica:
    for step in replica.iter_steps(3):
        sum(parameter.sum() for parameter in model).backward()
        replica.submit_gradients()
    print("model sizes:", (get_resident_kib() - initial_kib) / (64 << 10))
"""


def test_replaced_initial_state_and_first_optimizer_state_do_not_stay_resident(tmp_path):
    with Cluster(tmp_path, group_count=2, command=[sys.executable, "-c", MEMORY_SCRIPT]) as cluster:
        cluster.start_all()
        members = cluster.get_members(0, 1)
        assert cluster.wait_for_exit(*members) == [0, 0]
    sizes = [float(re.search(r"model sizes: (.*)", node.read_log())[1]) for node in members]
    # Two moments, a saved copy of three, the gradient, its retained copy and the update.
    # Fixed costs and the all-reduce's buffers take less than two more.
    assert max(sizes) < 8 + 2, sizes
