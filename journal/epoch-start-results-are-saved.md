# A repeated start of an epoch trained with values of a later state (open)

**Found by.** The model tester `tester-clients4` (finds 1, 2 and 6).

**Outcome.** The attempt below was undone, together with the saved numbers that preceded it. Only Accelerate's original `completed_steps` remains.

**Symptom.** After one kill inside an epoch, a job ended with other weights and exit code 0. The epoch's start had assigned a module's or the dataset's attribute from `completed_steps`, a registered object, a buffer, the learning rate or the DataModule's state. Release 0.6.0 had refused the last case.

**Cause.** The repetition sees the state of step N. [The saved numbers](repeated-hooks-get-saved-results.md) covered only modules, only Lightning and the `Trainer`, and were used only if a callback's or the DataModule's state had changed.

| Option | Outcome |
|---|---|
| Restore each source for the repetition. | Rejected. Buffers and weights have no bound, and each further source would be another bug. Only Accelerate's counter is overridden, as in the other two frameworks. |
| Refuse every different result. | Rejected. `self.start_time = time.time()` would end a job at its first fault. |
| Always save the results, restore the small ones, and refuse a different large one. | Tried, and undone. `EpochStartValues` replaces `EpochStartNumbers` in all three frameworks. |
| Drop a result that differs from the job's record. | The first draft. By the code, a group with its own timestamp would be overruled, with a status warning, in every step. A process now compares with its own result. |
| Find the dataset's assignments by comparison. | Rejected. It misses `level = count // 10` in epoch 0. The class's `__setattr__` is wrapped during the start. |

Half of a change [has read wrong samples before](loader-revert-read-other-samples.md). So a loader's object is refused instead of restored if the repetition has also given it an unknown object, or has changed another of its comparable attributes in place.
Assignments inside a model's call or a sample's load are ignored, since an Accelerate script may evaluate there, and a cache's key must not be restored without its table. File paths are ignored, since they may belong to one machine.

`tester-batch6` found that the saved numbers replaced a process's own handle, the id of a progress bar's task, so that every restart crashed. If a module's integer, string or container differs from the job's, Lightning and the `Trainer` now call the hook once more with the same state, and keep a value that changes again.
An Accelerate script's code cannot be called again, and a dataset's `level += 1` would look like a handle. Those values are restored, unless `derived_attributes` names them.

`eval_on_start` must wait for the job, which begins after the first `on_epoch_begin`. The observed assignments of that hook are now undone during the evaluation. Moving the hook after the join would change the initial state of stored jobs, so it was not tried.

**Cost.** The record is an optional key of the saved values. Each step encodes the recorded attributes again: 0.1 µs without any, 4 µs for one number, 175 to 210 µs for 64, 9 µs for an array of 256 KiB, and 300 to 354 µs for a list of 1,000 floats (`timeit`, three times 1,000 calls, on a loaded machine).
An edit of the epoch's start now applies from the next epoch in every program. A large value from an unseeded generator is refused at a resume.

**Why it failed.** `tester-batch6` showed that a different result does not prove a later saved state. A new process correctly set a dataset's `is_stale=True`, the job overwrote it with False, and training read the wrong shard with exit code 0. A restored dict lost its alias of a registered object. A table that the job itself restores, and a list that no step reads, were refused.
A safe restoration must show that a value derives from the saved state, and no such test was found. A more promising direction is to give the repetition its original inputs, as for the callbacks' states. The change for `eval_on_start` went too, since it could undo half of a change.

**Tests.** `tests/frameworks/test_epoch_start_values.py` and `test_lightning_repeated_hooks.py` have the expected failures. The first also tests the counter and the lazy shard.
