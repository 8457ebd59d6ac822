"""Memory that a step frees causes no page faults in the next step."""

import os
import platform
import subprocess
import sys

import pytest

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
