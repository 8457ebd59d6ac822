"""A program whose last collective is freed by Gloo's thread exits normally."""

import subprocess
import sys

# The thread gets the GIL only when the main thread releases it, which the finalizer does last.
SCRIPT = """
import ctypes, sys, time, torch, torch.distributed as dist
import epochfence.torch
class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.3)
finalizer = SlowFinalizer()
dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
sys.setswitchinterval(100)
dist.all_gather([torch.ones(1 << 24)], torch.ones(1 << 24), async_op=True)
ctypes.PyDLL(None).sleep(2)
"""


def test_process_does_not_abort_at_exit():
    result = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
