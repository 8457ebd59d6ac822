r"""Trains torchtitan's debug Llama, also on CPUs. Further arguments override its configuration.

python examples/torchtitan_on_cpu.py assets
epochfence run --groups 2 --batches-per-step 4 -- \
    python examples/train_torchtitan.py --job.config_file examples/torchtitan_debug.toml
"""

import torchtitan_on_cpu  # noqa: F401

# isort: split
from torchtitan.train import main

from epochfence.torchtitan import Trainer

if __name__ == "__main__":
    main(Trainer)
