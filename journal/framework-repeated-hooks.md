# Repeated hooks changed the saved state twice, or not at all

**Found by.** The model tester `connectors`.

**Symptom.** A restart froze a layer again for the whole job, and applied the `Trainer`'s `on_epoch_begin` twice. An Accelerate buffer counted an undone step.
A recomputed step lost what `on_log` had counted. After a `break` or an early stop, buffers returned to the saved step's values.

**Cause.** Dry runs and undone steps reverted neither `requires_grad` nor, in Accelerate, buffers, and the `Trainer` had no dry run. A repeated log entry skipped
all callbacks. Closing the Replica loads the saved step.

**Fix.** One record covers flags, buffers, options and schedulers in all three integrations, and is restored after the close. Callbacks with saved state get
repeated entries. A `break` leaves the job at once.

**Test.** `test_restart_does_not_freeze_a_parameter_again`, `test_repeated_callbacks_change_the_saved_state_once`, and the tests of buffers in
`tests/frameworks/test_*_scripts.py`.

## A repeated `on_step_end` had no `on_step_begin`

**Found by.** A model tester.

**Symptom.** A Trainer callback that reads in one hook what it set in the other failed in each resume.

**Cause.** Only the epilogue was repeated.

**Fix.** A dry run of `on_step_begin` precedes it. That and the one of `on_epoch_begin` log, write and stop nothing.
`on_pre_optimizer_step` is not repeated: it would report a gradient of 0.

**Test.** `test_repeated_step_end_follows_a_step_begin_without_effect`.

## A repeated epoch start had the counters of a later step

**Found by.** The model tester `adapter-programs`.

**Symptom.** A value that `on_epoch_begin` derives from `state.epoch` was the next epoch's in a repeated evaluation. A spare got `num_train_epochs`.

**Cause.** The hook ran with the counters of the saved step. So did Lightning's, for `global_step`.

**Fix.** Both run with the counters with which the epoch began.

**Test.** `test_repeated_epoch_begin_gets_the_counters_of_its_epoch`, `test_repeated_epoch_start_gets_the_counters_of_its_epoch`.

## Undoing a dry run wrote into the program's tensor

**Found by.** The model tester `adapter-programs`, in the adapter.

**Symptom.** A hook assigned an element of a table to a buffer. After a resume, that element had the saved value.

**Fix.** The integrations restore buffers with the adapter's code, which never writes into assigned memory.

**Test.** `test_dry_run_does_not_write_into_an_assigned_buffer`.

The model tester `hook-check` found it again for a tensor that the Trainer's first `on_epoch_begin` assigns, which precedes the Replica.
The Trainer now records that call's assignments (`test_resume_does_not_write_into_a_buffer_of_the_first_epoch_begin`).

## A repeated start hook overwrites its own file

**Found by.** The model tester `hook-check`.

**Symptom.** `on_train_epoch_start` called `torch.save` with `global_step` in the name. After a kill, that file had the weights of a later step.

**Cause.** The repeated hook has the counters of its original call, but those weights exist no more. Only the framework's writers are skipped.

**Rejected.** With the saved step's counters, a value that the hook derives from them trains the rest of the epoch wrongly, which is worse. Without the call,
the module lacks what it assigns. Refusing `state_dict()` would break a copy into a teacher, and refusing each write would break a progress file.
Skipping each write breaks the rename that follows it. None of these was run.

**Fix.** A `TorchFunctionMode` records whether a program's start hook reads a parameter. A repeated call that has done so skips `torch.save` to a path.
Its other writes (a truncating `open`, a rename, safetensors) are refused in the original call already, unless `idempotent_start_hooks` is set.

**Cost.** Only programs with their own start hooks pay: 9 µs per call, and a permanent audit hook, with which a `deepcopy` of 400 objects took 281 µs instead of 138.
torch's private `_open_zipfile_writer` is wrapped.

**Correction.** This entry first took appends, threads and subprocesses for a limit. In [a later decision](framework-remaining-wrong-results.md), appends are
skipped, and the start of a thread or a process is refused. Writes to those that existed before the call, and of other native code, were not seen.
So [the read itself is now refused](framework-declared-reads.md), and the interception of start hooks is deleted.

**Test.** `tests/frameworks/test_hook_writes.py`.
