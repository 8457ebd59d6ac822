"""The programs of the frameworks' fault tests, with the model on the device."""

import os

import torch
from device.workload import open_device
from frameworks import faulty_job, programs
from lightning.pytorch.accelerators import Accelerator
from lightning.pytorch.strategies import SingleDeviceStrategy


class EmulatedAccelerator(Accelerator):
    name = staticmethod(lambda: "emulated")
    parse_devices = staticmethod(lambda devices: 1)
    get_parallel_devices = staticmethod(lambda devices: [torch.device("emulated", 0)])
    auto_device_count = staticmethod(lambda: 1)
    is_available = staticmethod(lambda: True)
    setup_device = teardown = lambda *_: None


def run_program(directory, framework, keywords, *arguments):
    device, train_model = open_device(), programs.PROGRAMS[framework]
    options = {"transformers": {"use_cpu": False}, "accelerate": {"cpu": False}, "lightning": {}}
    if device.type == "emulated":  # The frameworks do not detect it.
        os.environ["ACCELERATE_TORCH_DEVICE"] = str(device)
        # As on a GPU, `Module.to` then keeps the parameter objects that an optimizer holds.
        torch.__future__.set_swap_module_params_on_conversion(True)
        options["lightning"] = {"accelerator": EmulatedAccelerator()}
        if "batches" in keywords:
            options["lightning"]["strategy"] = SingleDeviceStrategy(device)
    devices = set()
    torch.nn.modules.module.register_module_forward_pre_hook(
        lambda module, _: devices.update(p.device for p in module.parameters(recurse=False))
    )
    programs.PROGRAMS[framework] = lambda run: train_model(run).cpu()
    keywords = keywords | {"arguments": options[framework]}
    faulty_job.run_program(directory, framework, keywords, *arguments)
    assert devices == {device}


class DeviceJob(faulty_job.FaultyJob):
    target = staticmethod(run_program)
