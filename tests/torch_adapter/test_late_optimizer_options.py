"""Options that make an optimizer create more state in a later step."""

import pytest
import torch
from torch_adapter.test_differential import Program

from epochfence import ConfigurationError


class LateMomentum(Program):
    def begin_step(self, index):
        self.optimizer.param_groups[0]["momentum"] = 0.9 * (index > 2)


def test_momentum_can_be_enabled_later_only_if_the_optimizer_was_created_with_it(tmp_path):
    actual, expected = LateMomentum().run_job(tmp_path / "first", 5), LateMomentum().run_plain(5)
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)
    program = LateMomentum()
    program.optimizer = torch.optim.SGD(program.model.parameters())
    with pytest.raises(ConfigurationError, match="optimizer is created with it"):
        program.run_job(tmp_path / "second", 5)
