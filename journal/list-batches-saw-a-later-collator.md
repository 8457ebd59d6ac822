# A step's later batches saw the collator of the next step

**Found by.** The model tester `tester-clients` (its find 3).

**Symptom.** A start hook set a collator's length from the job's step. With `--reproducible`, the weight was 0.162 with one group and 0.055 with two.

**Cause.** As in the plain frameworks, a step's first batch is loaded before its hooks. The further batches of a list, and the batch after an abort, are loaded after them.

| Option | Outcome |
|---|---|
| Load every batch after the hook. | Lightning's hook and Accelerate's loop body receive the batch, so this works only for the Trainer, whose schedule it would shift by a step. Not built. |
| Load the whole list first. | A fault adds batches later, and a failed load would be blamed on the wrong batch. Not built. |
| Load the first batch again, and refuse a difference. | It adds a load and a digest to each step, and refuses an ordinary curriculum. Not built. |
| Revert the assignments for the later loads. | Chosen, for all three frameworks. |

**Fix.** After each load, `LoaderAttributes` copies the namespaces of `collate_fn`, of a map-style dataset and of up to 64 objects that they hold. A later load of the same step gets the earlier values.
An object is reverted only if all its assignments are of public attributes with plain data, since a closed file cannot return, and half of a change is inconsistent.

**What remains.** A global, a closure, a change in place, and an object with other assignments are not reverted. That is a known issue with an expected failure.

**Cost.** 23 to 31 µs per batch for a tokenizer's collator with an Arrow dataset, and 94 µs at the limit of 64 objects (`timeit`, 1,000 calls). Nothing is copied if the loader has workers.

**Tests.** `tests/frameworks/test_loader_attributes.py`, whose three jobs fail without the fix.
