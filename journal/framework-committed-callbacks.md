# Callbacks on saved steps, and several batches in one framework step

**Problem.** The epilogue of step N ran before N was saved, so a hook's own `torch.save` could write weights that no step ever had. Every abort repeated the
previous epilogue, with a dry run and its evaluation. A second batch for one step looked like such an abort, so the frameworks refused a fixed global batch
above `--min-replicas`, and the audit.

**Decision.** The epilogue waits for the commit. The state after it is copied once per step. If the job then asks for the same step, the framework restores that
snapshot and computes the batch. This one path serves the next batch of a list, a lost group's batches, the audit's second batch and an abort.

## Options for a list

| Option | Outcome |
|---|---|
| Raise the framework's accumulation to the length of the list. | Lightning derives its counters from a constant accumulation. The length is also unknown until the submission returns, since a failure or an audit adds a batch. Not built. |
| Repeat the epilogue before each batch. | It repeats an evaluation for each batch, and an audit's batch would lack the epilogue's changes, so the digests would differ. Not built. |
| Restart the step from a snapshot. | Chosen. No result depends on which group has which batch, so `--reproducible` needed only a seed of its own for the `Trainer`'s `on_step_begin`. |

**Failed attempt.** The snapshot was first restored only before the next batch. The rest of an Accelerate iteration then saw the saved state, which precedes the
epilogue, so a registered counter was one step behind. It is now also restored before `optimizer.step()` returns.

**Barriers.** Only a list's first batch waits in `wait_for_everyone()`. A second call would wait for a group with a shorter list, which is in the all-reduce.

## Cost of the wait

The step of `benchmarks/frameworks_versus_ddp.py` at 1000 Mbit/s, in alternating runs on a machine with a load average of 20 to 48 and a shared disk:

| Framework | Without the wait, ms | With it, ms | Ratio of medians |
|---|---|---|---|
| Lightning | 300, 348, 308 | 355, 322, 389 | 1.15 |
| Accelerate | 386, 489, 431 | 444, 490, 473 | 1.10 |
| transformers | 421, 398, 383 | 465, 382, 415 | 1.04 |

With the finished change, the [published runs](../docs/frameworks.md#step-time) gave 0.99 for Lightning, 1.09 for Accelerate and 1.14 for transformers.
Both modes include the snapshot, which was not timed alone.

The commit writes the update, so it grows with the model. The overlap therefore remains as `speculative_callbacks=True`, and with it the code that skips the
outputs of an undone epilogue.

## What the wait does not make unnecessary

- **Dry runs.** An epilogue's changes are saved with the next step, and all groups can fail before that. The restart must then run the epilogue again. Lightning's
  hooks need the outputs of a `training_step` for it, and an Accelerate script reaches that code only through its loop's body. A framework's own resume path
  starts after the epilogue, so it would drop a scheduler's step and an early-stopping count.
- **The writer of outputs.** One elected writer with immutable, step-named files would lose a checkpoint with that writer, and the frameworks overwrite fixed names such
  as `last.ckpt` and `output_dir`. A rollback can also abandon a saved step.
- **The instruction that closes Accelerate's loop.** See [its entry](accelerate-exit-in-loop.md).

**Tests.** `test_committed_callbacks.py` and `test_fixed_batch.py` in `tests/frameworks`, and `test_faults.py` in both modes.
