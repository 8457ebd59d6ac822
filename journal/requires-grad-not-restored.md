# A rollback to step 0 and `load_export` lost state

**Found by.** The model testers `operator` and `operator-tools`.

**Symptom.** A frozen backbone trained after a rollback to step 0, and an unfrozen one stopped after an export.
Every DDP rank loaded rank 0's objects and buffers. `replica.metrics` was empty after a load.

**Cause.** Step 0 has no `requires_grad` mask. `load_export` dropped what no object of the program holds, and chose
the own rank only for DTensors.

**Fix.** The flags at the first iteration are those of step 0. `load_export` passes flags and metrics to the
Replica. Always using the export's flags would undo the freeze of a fine-tuning program, so step 1 records the
program's initial flags, and a program with others keeps its own.

**Cost.** With another group size or sharding, all ranks still get rank 0's objects and unsharded buffers, since no
mapping exists.

**Test.** The last three tests in `tests/torch_adapter/test_restored_values.py`.
