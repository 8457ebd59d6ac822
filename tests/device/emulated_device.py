"""Builds and registers the device type "emulated". A process cannot unregister it."""

import contextlib
import fcntl
import hashlib
import os
import struct
import subprocess
import tempfile
import types
from pathlib import Path

import torch

SOURCE_PATH = Path(__file__).with_suffix(".cpp")
BUILD_TIMEOUT_SECONDS = 600


def build_library() -> Path:
    """Compile once per source and torch version. Concurrent callers wait for the first."""
    root = Path(torch.__file__).parent
    digest = hashlib.sha256(SOURCE_PATH.read_bytes() + torch.__version__.encode()).hexdigest()
    directory = Path(tempfile.gettempdir(), f"epochfence-emulated-device-{os.getuid()}")
    directory.mkdir(mode=0o700, exist_ok=True)
    path = directory / f"{digest[:16]}.so"
    with path.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not path.exists():
            command = [
                *("c++", "-std=c++20", "-O0", "-shared", "-fPIC", "-w", str(SOURCE_PATH)),
                f"-D_GLIBCXX_USE_CXX11_ABI={int(torch.compiled_with_cxx11_abi())}",
                *(f"-I{root}/include", f"-L{root}/lib", "-lc10", "-ltorch_cpu"),
                *("-o", str(path.with_suffix(".tmp"))),
            ]
            subprocess.run(command, check=True, timeout=BUILD_TIMEOUT_SECONDS)
            path.with_suffix(".tmp").rename(path)
    return path


def _create_device_module() -> types.ModuleType:
    module, operators = types.ModuleType("torch.emulated"), torch.ops.emulated
    vars(module).update(
        Event=torch.Event,
        Stream=torch.Stream,
        _is_in_bad_fork=lambda: False,
        current_device=lambda: 0,
        current_stream=torch.accelerator.current_stream,
        device=lambda index: contextlib.nullcontext(),
        device_count=lambda: 1,
        get_amp_supported_dtype=lambda: [torch.float16, torch.bfloat16],
        get_rng_state=lambda device=None: operators.get_rng_state(),
        is_available=lambda: True,
        is_initialized=lambda: True,
        manual_seed=operators.set_seed,
        manual_seed_all=operators.set_seed,
        set_device=lambda device: None,
        set_rng_state=lambda state, device=None: operators.set_rng_state(state),
        stream=lambda stream: stream or contextlib.nullcontext(),
        synchronize=torch.accelerator.synchronize,
    )
    return module


class CounterGenerator:
    """Its state is a seed and an offset, as CUDA's is. DTensor's random operators need that."""

    STATE = struct.Struct("<QQ")

    def __init__(self, module: types.ModuleType) -> None:
        """Replace the generator's functions in the registered device's `module`."""
        self.set_counter(0)
        module.manual_seed = module.manual_seed_all = self.set_counter
        module.get_rng_state, module.set_rng_state = self.get_state, self.set_state

    def set_counter(self, seed: int, offset: int = 0) -> None:
        self._seed, self._offset = seed % 2**64, offset
        digest = hashlib.sha256(self.STATE.pack(self._seed, offset)).digest()
        torch.ops.emulated.set_seed(int.from_bytes(digest[:4], "little"))
        self._unused_state = torch.ops.emulated.get_rng_state()

    def get_state(self, device: object = None) -> torch.Tensor:
        if not torch.ops.emulated.get_rng_state().equal(self._unused_state):
            self.set_counter(self._seed, self._offset + 4)
        return torch.tensor(list(self.STATE.pack(self._seed, self._offset)), dtype=torch.uint8)

    def set_state(self, state: torch.Tensor, device: object = None) -> None:
        self.set_counter(*self.STATE.unpack(bytes(state.cpu().tolist())))


def register_device() -> None:
    if not hasattr(torch, "emulated"):
        torch.ops.load_library(build_library())
        torch.utils.rename_privateuse1_backend("emulated")
        torch._register_device_module("emulated", _create_device_module())
