# `trainer.train_dataloader.sampler` raised AttributeError

The model tester `fifth-clients` read it in a Lightning hook, also with 0.4.0. The object that gives Lightning a group's epoch length had only
`dataset` and `batch_size`, and an assignment to it had no effect.

Hooks now get a proxy that reads and assigns the attributes of the program's loader. Lightning's loop keeps the object without a sampler.
It would otherwise call `set_epoch` at each epoch's start, which may lie inside a pass.

Test: `test_lightning_hooks_get_the_sampler_of_the_training_loader`.
