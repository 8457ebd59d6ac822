"""A validation may take as long as an evaluation of the other frameworks."""

import subprocess
import sys

from torchtitan_trainer.support import EXAMPLE_DIRECTORY

PROGRAM = f"""
import sys
from unittest.mock import MagicMock

sys.path[0] = {str(EXAMPLE_DIRECTORY)!r}
import torchtitan_on_cpu
from epochfence.frameworks.options import pop_evaluation_timeout
from epochfence.torchtitan import Trainer

trainer = MagicMock(_evaluation_timeout=pop_evaluation_timeout({{}}))
trainer.replica.wait_for_saved_step.return_value = 4
Trainer._report_step(trainer, MagicMock(index=4), 0.0, 0.0)
trainer.replica.use_saved_state.assert_called_once_with(3600)
"""


def test_validation_has_the_evaluation_timeout():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True, timeout=300)
