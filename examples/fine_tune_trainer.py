"""Fine-tunes distilgpt2 with the Trainer of transformers. Downloads 350 MB; --lora needs `peft`.

epochfence run --groups 2 -- python examples/fine_tune_trainer.py --lora
"""

import argparse

import torch
from language_model import read_text
from transformers import AutoModelForCausalLM, AutoTokenizer, TrainingArguments, set_seed

from epochfence.transformers import Trainer

CONTEXT_LENGTH = 64

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=40)
parser.add_argument("--model", default="distilbert/distilgpt2")
parser.add_argument("--lora", action="store_true")
parser.add_argument("--output-dir", default="fine-tuned")
arguments = parser.parse_args()

set_seed(0)
tokenizer = AutoTokenizer.from_pretrained(arguments.model)
tokens = torch.tensor(tokenizer(read_text(), verbose=False)["input_ids"])
windows = tokens.unfold(0, CONTEXT_LENGTH, CONTEXT_LENGTH)
samples = [{"input_ids": window, "labels": window} for window in windows]
model = AutoModelForCausalLM.from_pretrained(arguments.model)
if arguments.lora:
    from peft import LoraConfig, get_peft_model

    model = get_peft_model(model, LoraConfig(task_type="CAUSAL_LM", target_modules="all-linear"))

trainer = Trainer(
    model,
    TrainingArguments(
        arguments.output_dir,
        max_steps=arguments.steps,
        per_device_train_batch_size=4,
        learning_rate=2e-3 if arguments.lora else 1e-4,
        logging_steps=5,
        eval_on_start=True,
        eval_strategy="steps",
        eval_steps=20,
        save_strategy="no",
        use_cpu=True,
        disable_tqdm=True,
    ),
    train_dataset=[sample for index, sample in enumerate(samples) if index % 50],
    eval_dataset=samples[::50],
)
trainer.train()
trainer.save_model()
