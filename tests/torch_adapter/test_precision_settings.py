"""Each way of choosing the precision of float32 products is a part of the environment."""

import subprocess
import sys

SCRIPT = """
import torch
from epochfence.torch.determinism import describe_torch_environment
descriptions = [describe_torch_environment([])]
for owner, name, value in [
    (torch.backends, "fp32_precision", "tf32"),
    (torch.backends.cuda.matmul, "fp32_precision", "ieee"),
    (torch.backends.mkldnn.matmul, "fp32_precision", "bf16"),
    (torch.backends.cuda.matmul, "allow_tf32", True),
]:
    setattr(owner, name, value)
    descriptions.append(describe_torch_environment([]))
    assert descriptions[-1] != descriptions[-2], (name, value)
"""


def test_each_precision_setting_is_described():
    """torch cannot undo a mix of these settings, so they need a process of their own."""
    subprocess.run([sys.executable, "-c", SCRIPT], check=True, timeout=300)
