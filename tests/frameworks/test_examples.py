"""The examples, under the launcher and with a spare."""

import re
from pathlib import Path

import pytest
import transformers
from torch_adapter.test_examples import UNIFORM_LOSS, run_example

OPTIONS = ["--groups=3", "--contributors=2"]


@pytest.mark.parametrize(
    ("script", "pattern"),
    [("train_lightning.py", "*/checkpoints/*=40.ckpt"), ("train_accelerate.py", "trained/model.*")],
)
def test_example_learns_and_writes_one_result(tmp_path, script, pattern):
    output = run_example(tmp_path, OPTIONS, script, "--steps=40")
    losses = re.findall(r"validation loss ([\d.]+)", output)
    assert losses == losses[:1] * 3
    assert float(losses[0]) < 0.6 * UNIFORM_LOSS
    assert len(list(tmp_path.glob(pattern))) == 1


def test_trainer_example_trains_an_adapter(tmp_path):
    transformers.set_seed(0)
    config = transformers.GPT2Config(vocab_size=384, n_embd=32, n_layer=1, n_head=2)
    transformers.GPT2LMHeadModel(config).save_pretrained(tmp_path / "model")
    transformers.ByT5Tokenizer().save_pretrained(tmp_path / "model")
    output = run_example(tmp_path, OPTIONS, "fine_tune_trainer.py", "--model=model", "--lora")
    losses = [float(text) for text in re.findall(r"'eval_loss': '?([\d.]+)", output)]
    assert losses[-3:] == losses[-1:] * 3
    assert losses[-1] < losses[0] - 0.1
    assert Path(tmp_path, "fine-tuned", "adapter_model.safetensors").exists()


def test_lightning_example_may_end_before_its_first_validation(tmp_path):
    assert "validation loss" not in run_example(
        tmp_path, OPTIONS, "train_lightning.py", "--steps=2"
    )
