# Lightning's `trainer.train_dataloader` was empty

The model tester `fifth-clients` computed class counts and `update_bn` from it in hooks. They got no batch, and the job exited with 0, with
weights 21% from plain Lightning's, also with 0.4.0. The strategy gives Lightning an object that only has a group's epoch length, since the
job supplies the batches.

That object now iterates the program's loader. Only the first iterator stays empty: `setup_data` creates it, and would prefetch from a stream.

Test: `test_lightning_hooks_get_all_batches_of_the_training_loader`.
