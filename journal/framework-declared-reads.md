# Refusing the read instead of following the value

**Problem.** A fault repeats a framework's epilogue with zero gradients, and its start hooks with later weights. The guards followed such a value to
the places where it does harm: a change of saved state in the same call, a truncating `open`, a rename, a new thread. Each left a path open. A hook could keep
a gradient norm in an attribute that `training_step` adds to a buffer, or print a weight to a file that was already open.

| Option | Outcome |
|---|---|
| Supply the true gradient. | A replay has it, but a restart from a checkpoint of that step does not. Saving it adds a model's size to every checkpoint. Not built. |
| After a read, refuse each later change of saved state. | A buffer that `training_step` changes may be BatchNorm's, and a loss weight is no saved state at all. Not built. |
| Refuse only in the repeated call. | A job that logs a gradient norm would run until its first fault, and then exit. Not built. |
| Refuse the read in its first call, unless it is declared. | Chosen. No path remains, and it also covers the `Trainer` and Accelerate, which had the same fault without a guard. |

The exposed gradients are a tensor subclass that can be zeroed or converted, but not read. That needs no hook into a framework. For start hooks, the
permanent audit hook, the wrapper of `Thread.start` and the deferred appends are deleted.

**Cost.** Programs that only log such a value need one option. A start hook's `torch.save`, which was skipped correctly in a repetition, is now refused too.

**Accelerate.** `is_main_process` is refused inside the loop, where the job goes on without a lost or paused main process. It stays allowed after the loop,
where nearly every script reads it, no later step exists, and a loss leaves a missing file instead of a wrong one. The filter of `log` no longer ends after an
evaluation, since a training value can be logged in the same call. A repeated epilogue therefore omits undeclared evaluation results, with a warning.

**What remains.** Side effects of Lightning's repeated `training_step`, and a training tensor that is gathered inside an evaluation. A refusal of either would
exclude every program.

**Tests.** `test_gradient_reads.py`, `test_hook_writes.py`, `test_lost_main_process.py` and `test_accelerate_logs.py` in `tests/frameworks`.
