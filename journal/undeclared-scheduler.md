# An undeclared scheduler restarted with its process

**Found by.** The model testers `clients` and `frameworks`.

**Symptom.** After a resume, the rate was 0.1 instead of 0.01, with no error.

**Cause.** One search at the Replica's creation missed later schedulers, those without `initial_lr`, and those on a
wrapped optimizer.

**Fix.** While a Replica is open, `LRScheduler.__setattr__` reports each step. A scheduler that no saved object
contains is refused. Other classes are searched once, before the first step: one that holds the optimizer but no
model, writes `param_groups` and has `step()` without arguments is refused when an integer attribute changes.
Repeating the search whenever the optimizer's reference count rises was rejected, since its cost has no bound.

**Cost.** One pass over the heap per process. A counter in a closure or a plain variable cannot be told from a log,
and is not detected.

**Test.** `test_undeclared_scheduler_is_refused` in `tests/torch_adapter/test_changes_outside_steps.py`.
