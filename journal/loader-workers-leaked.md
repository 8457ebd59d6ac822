# Each epoch's loader kept its workers

**Found by.** The model tester `adapter-programs`.

**Symptom.** With `iter_batches(data_loader, ...)` per epoch and four workers, every member ran out of file descriptors in epoch 55.

**Cause.** Each call creates a loader, and the Replica referenced all of them until it closed.

**Fix.** It references them weakly, except for the last iterated one, so workers stop when the program releases their loader.

**Test.** `test_workers_of_earlier_epochs_stop` in `tests/torch_adapter/test_loaders_per_epoch.py`.
