"""`convert` keeps the generation settings of `--config`, and syncs its output."""

import os

import pytest
import torch
from torch_adapter.test_old_exports import write_export

from epochfence.torch.training_state import TrainingState

transformers = pytest.importorskip("transformers")
pretrained = pytest.importorskip("epochfence.transformers.pretrained")


@pytest.mark.parametrize("source", ["base", "base/config.json"])
def test_converted_model_has_the_generation_settings_of_its_source(tmp_path, source, monkeypatch):
    synced_inodes = set()
    monkeypatch.setattr(os, "fdatasync", lambda file: synced_inodes.add(os.fstat(file).st_ino))
    config = transformers.GPT2Config(vocab_size=16, n_positions=4, n_embd=4, n_layer=1, n_head=1)
    model = transformers.GPT2LMHeadModel(config)
    model.generation_config = transformers.GenerationConfig(eos_token_id=[2, 9], do_sample=True)
    model.save_pretrained(tmp_path / "base")
    write_export(tmp_path, [TrainingState(model, torch.optim.SGD(model.parameters())).arrays])
    pretrained.convert_export(tmp_path, tmp_path / "output", str(tmp_path / source))
    actual = transformers.GenerationConfig.from_pretrained(tmp_path / "output")
    assert (actual.eos_token_id, actual.do_sample) == ([2, 9], True)
    assert {path.stat().st_ino for path in (tmp_path / "output").iterdir()} <= synced_inodes
