"""Trains a small transformer with Lightning. Needs the `lightning` extra.

epochfence run --groups 3 -- python examples/train_lightning.py
"""

import argparse

import lightning
from language_model import LanguageModel, create_optimizer, load_datasets
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint
from torch.utils.data import DataLoader

from epochfence.lightning import EpochfenceStrategy


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.model = LanguageModel()

    def training_step(self, batch):
        loss = self.model(*batch)
        self.log("loss", loss, on_epoch=True)
        return loss

    def validation_step(self, batch):
        self.log("validation_loss", self.model(*batch), sync_dist=True)

    def configure_optimizers(self):
        optimizer, scheduler = create_optimizer(self, self.trainer.estimated_stepping_batches)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--epochs", type=int, default=2)
parser.add_argument("--steps", type=int, default=-1)
arguments = parser.parse_args()

lightning.seed_everything(0)
training, validation = load_datasets()
trainer = lightning.Trainer(
    strategy=EpochfenceStrategy(),
    accelerator="cpu",
    max_epochs=arguments.epochs,
    max_steps=arguments.steps,
    accumulate_grad_batches=2,
    gradient_clip_val=1.0,
    val_check_interval=40,
    log_every_n_steps=10,
    enable_progress_bar=False,
    callbacks=[ModelCheckpoint(monitor="validation_loss"), EarlyStopping("validation_loss")],
)
trainer.fit(Module(), DataLoader(training, 8, shuffle=True), DataLoader(validation, 64))
best = trainer.checkpoint_callback
if best.best_model_path:  # A short run ends before its first validation.
    print(f"validation loss {best.best_model_score:.4f} in {best.best_model_path}")
