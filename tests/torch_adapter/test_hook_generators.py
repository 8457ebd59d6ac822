"""A step hook's own generator must not carry its state from one update into the next."""

import pytest
import torch
from torch_adapter.test_differential import Program

from epochfence import ConfigurationError


class NoisyProgram(Program):
    def __init__(self, seeding):
        self.seeding, self.generator = seeding, torch.Generator().manual_seed(0)
        super().__init__()
        self.model.register_buffer("generator_state", self.generator.get_state())
        self.optimizer.register_step_post_hook(self.add_noise)

    def add_noise(self, *_):
        generator = self.generator
        self.model.identifier += 1
        if self.seeding == "new":
            generator = torch.Generator().manual_seed(int(self.model.identifier))
        elif self.seeding == "constant":
            generator.manual_seed(7)
        elif self.seeding == "saved":
            generator.set_state(self.model.generator_state)
        elif self.seeding == "default":
            generator = torch.default_generator
        for _ in range(2):
            self.model.offset += torch.randn(2, generator=generator)
        if self.seeding == "saved":
            self.model.generator_state.copy_(generator.get_state())


def test_generator_that_the_hook_does_not_seed_is_refused(tmp_path):
    with pytest.raises(ConfigurationError, match=r"^unsaved change: .* has not seeded"):
        NoisyProgram(None).run_job(tmp_path, 3)


@pytest.mark.parametrize("seeding", ["new", "constant", "saved"])
def test_generator_that_the_hook_seeds_equals_a_plain_loop(tmp_path, seeding):
    actual = NoisyProgram(seeding).run_job(tmp_path, 3)
    torch.testing.assert_close(actual, NoisyProgram(seeding).run_plain(3), rtol=0, atol=0)


def test_hook_may_name_the_default_generator(tmp_path):
    assert NoisyProgram("default").run_job(tmp_path, 3)["identifier"] == 3


def test_hook_that_writes_no_state_may_draw_from_its_own_generator(tmp_path):
    program, generator, draws = Program(), torch.Generator(), []
    program.optimizer.register_step_post_hook(
        lambda *_: draws.append(torch.rand((), generator=generator).item())
    )
    program.run_job(tmp_path, 3)
    assert len(draws) >= 3


def test_hook_that_assigns_noisy_gradients_is_refused(tmp_path):
    program, generator = Program(), torch.Generator()

    def assign_noisy_gradients(*_):
        for parameter in program.model.parameters():
            if parameter.grad is not None:
                parameter.grad = parameter.grad + torch.randn((), generator=generator)

    program.optimizer.register_step_pre_hook(assign_noisy_gradients)
    with pytest.raises(ConfigurationError, match=r"^unsaved change: .* has not seeded"):
        program.run_job(tmp_path, 3)


def test_hook_that_assigns_gradients_may_count_its_calls(tmp_path):
    class Clamp:
        def __init__(self):
            self.call_count = 0

        def clamp_gradients(self, *_):
            self.call_count += 1
            for parameter in program.model.parameters():
                if parameter.grad is not None:
                    parameter.grad = parameter.grad.clamp(-1, 1)

    program, clamp = Program(), Clamp()
    program.optimizer.register_step_pre_hook(clamp.clamp_gradients)
    program.run_job(tmp_path, 3)
    assert clamp.call_count >= 3


@pytest.mark.parametrize("target", ["gradient", "rate"])
def test_hook_that_draws_to_drop_a_gradient_or_set_a_rate_is_refused(tmp_path, target):
    program, generator = Program(), torch.Generator()

    def change_update(optimizer, *_):
        value = torch.rand((), generator=generator).item()
        if target == "rate":
            optimizer.param_groups[0]["lr"] = value
        else:
            parameters = [p for p in program.model.parameters() if p.grad is not None]
            parameters[int(value * len(parameters))].grad = None

    program.optimizer.register_step_pre_hook(change_update)
    with pytest.raises(ConfigurationError, match=r"^unsaved change: .* has not seeded"):
        program.run_job(tmp_path, 3)
