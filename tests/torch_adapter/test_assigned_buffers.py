"""Loading a buffer never writes into a tensor that the loop has assigned to it."""

import pytest
import torch
from torch_adapter.test_differential import Program

from epochfence.torch.model.buffers import ModelBuffers


@pytest.mark.parametrize("assigns_data", [False, True])
def test_loading_keeps_the_schedule_of_a_tied_buffer(assigns_data):
    schedule, original = torch.arange(3.0), torch.tensor(0.0)
    model = torch.nn.ModuleList([torch.nn.Module(), torch.nn.Module()])
    for module in model:
        module.register_buffer("value", original)
    buffers = ModelBuffers(model)
    if assigns_data:
        original.data = schedule[2]
    else:
        model[0].value = model[1].value = schedule[2]
    with torch.inference_mode():
        buffers.load_buffers()
    assert (model[0].value, schedule.tolist()) == (0, [0, 1, 2])
    assert model[0].value is model[1].value and not model[0].value.is_inference()
    assert (model[0].value is original) == assigns_data


class ScheduledBuffer(Program):
    """Repeats a schedule, and evaluates with another value in each step."""

    replica = None

    def configure_objects(self):
        self.schedule = list(torch.arange(6.0).view(3, 2) / 10)

    def begin_step(self, index):
        self.model.offset = self.schedule[index % 3]
        if self.replica:
            with self.replica.use_saved_state():
                self.model.offset = self.schedule[0]
        assert self.model.offset is self.schedule[index % 3]


def test_buffer_from_a_schedule_equals_a_plain_loop(tmp_path):
    actual, expected = ScheduledBuffer().run_job(tmp_path, 6), ScheduledBuffer().run_plain(6)
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)
