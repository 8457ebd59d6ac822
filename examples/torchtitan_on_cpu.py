"""Lets torchtitan, which assumes a GPU, run on CPUs. Import this module before torchtitan.

Nothing here is needed on a GPU, and nothing depends on epochfence.
"""

import importlib.util
import json
import sys
from functools import partial
from pathlib import Path
from pydoc_data.topics import topics
from types import SimpleNamespace

import torch
import torch._utils
import torch.distributed.checkpoint
from tokenizers import ByteLevelBPETokenizer
from torch.distributed.fsdp import FSDPModule

_compute_histogram, _set_divide_factor = torch.histc, FSDPModule.set_gradient_divide_factor


def set_gradient_divide_factor(module, factor):
    """Gloo has no PREMUL_SUM reduction."""
    _set_divide_factor(module, factor)
    module.set_force_sum_reduction_for_comms(True)


def patch_torch():
    torch._utils._get_available_device_type = lambda: "cpu"
    torch.cpu.get_device_name = lambda *_: "cpu"
    torch.cpu.get_device_properties = lambda *_: SimpleNamespace(total_memory=2**34)
    torch.cpu.memory_stats = lambda *_: {}
    torch.cpu.reset_peak_memory_stats = torch.cpu.empty_cache = lambda *_: None
    torch.histc = lambda values, **options: _compute_histogram(values.float(), **options).long()
    FSDPModule.set_gradient_divide_factor = set_gradient_divide_factor


def load_kernels_without_triton():
    """Importing torchtitan imports this module, and CPU builds of torch come without triton."""
    directory = Path(importlib.util.find_spec("torchtitan").origin).parent
    name = "torchtitan.models.moe.kernels"
    spec = importlib.util.spec_from_file_location(name, directory / "models/moe/kernels.py")
    sys.modules[name] = importlib.util.module_from_spec(spec)
    language = sys.modules["triton.language"] = SimpleNamespace(constexpr=int)
    sys.modules["triton"] = SimpleNamespace(jit=lambda kernel: kernel, language=language)
    spec.loader.exec_module(sys.modules[name])
    del sys.modules["triton"], sys.modules["triton.language"]  # torch must not find them.


def patch_torchtitan():
    if importlib.util.find_spec("triton") is None:
        load_kernels_without_triton()
    import torchtitan.distributed.utils
    from torchtitan.models.moe import utils

    utils.generate_permute_indices = partial(utils.generate_permute_indices, use_cpu=True)
    # Its barrier needs a device index.
    torchtitan.distributed.utils.set_pg_timeouts = lambda **_: None


def create_assets(directory: Path):
    """Write `tokenizer/` and `corpus/` for the debug models, from Python's documentation."""
    texts = [text for name in sorted(topics) for text in topics[name].split("\n\n")]
    texts = list(dict.fromkeys(texts))
    tokenizer = ByteLevelBPETokenizer()
    special_tokens = {"bos_token": "<s>", "eos_token": "</s>"}
    tokenizer.train_from_iterator(
        texts, vocab_size=2000, special_tokens=[*special_tokens.values()], show_progress=False
    )
    for name in ("tokenizer", "corpus"):
        (directory / name).mkdir(parents=True, exist_ok=True)
    tokenizer.save(str(directory / "tokenizer/tokenizer.json"))
    (directory / "tokenizer/tokenizer_config.json").write_text(json.dumps(special_tokens))
    (directory / "corpus/data.json").write_text("\n".join(json.dumps({"text": t}) for t in texts))


if __name__ == "__main__":
    create_assets(Path(sys.argv[1]))
elif not torch.accelerator.is_available():
    patch_torch()
    patch_torchtitan()
