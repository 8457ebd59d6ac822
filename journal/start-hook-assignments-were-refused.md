# Assignments in start hooks were refused

**Found by.** The model tester `tester-clients`. All three programs were correct, and trained with 0.6.0.

| Program | Cause | Fix |
|---|---|---|
| `on_step_begin` assigns an attribute, and an evaluation precedes it. | The epilogue and the hook were one section, so the evaluation's stale read voided the assignment. | A start hook is a section of its own. |
| The same hook first changes the attribute in a step with a list of batches. | The recorder watches only dirty attributes, and only `begin_epoch` scanned for first changes. | Every section ends with that scan. |
| The hook assigns `model.config.x` or `self.hparams.x`. | That reads the attribute which holds the object, and no trial repeated the hook. | A hook that has edited such an object gets a trial of its own. |

**The hook's trial.** After the real call, the hook runs again with the initial attributes and the earlier state. Each value that both calls leave counts as assigned. The job's record has its digest, which a restarted process must reproduce by its repetition of the hook. An object that fails once, such as a dict of counters, causes no further trial.

| Rejected option, by analysis only | Reason |
|---|---|
| Classify `config.x = value` from the bytecode. | `hparams` is a property, and the tester's program assigns through an alias. |
| Observe the object's own attributes. | A plain dict cannot be observed, and `get` or `vars` would hide a read. |
| Repeat the hooks inside the step's trial. | A schedule per step would double the computation. |
| Run the trial before the real call. | It would consume a guard such as `if not self.is_done`, and its effect would then be undone. |

**Cost.** A framework's step has one more scan of the attributes, and the Trainer's has two, of about 0.9 ms each for 423 modules. An editing hook runs twice, so its writes to files or to closures happen twice. A stale value that an epilogue passes to `on_step_begin` through a callback's variable no longer voids that hook's assignments. That is the documented limit for a program's own variables.

**Open.** No trial can repeat the start of an Accelerate epoch or an epilogue, so an edit there is still refused. So are edits of one object by two different hooks.

**Tests.** `test_schedule_in_a_start_hook_equals_the_plain_result` and the three tests after it in `tests/frameworks/test_undeclared_state.py`.
