#!/usr/bin/env bash
# Runs the device tests on this machine's accelerator, the job with a model of GPT-2's size, and the
# benchmark, which gets the arguments. It needs the package with its `torch` extra, pytest,
# pytest-timeout, pytest-xdist and hypothesis, and 60 GB in the temporary directory.
set -euo pipefail
cd "$(dirname "$0")/../.."

python -c "import torch; assert torch.accelerator.is_available(), 'no accelerator is available'"
python -m pytest -n 3 tests/device
DEVICE_TEST_MODEL=gpt2 python -m pytest tests/device/test_device_job.py
python benchmarks/device_step.py "$@"
