# A second stage's new head and optimizer were discarded

**Found by.** The model tester `adapter` (wrong-8). The stage trained with the first stage's head and finished schedule, at a rate of 0, and exited with 0.

**Cause.** A new Replica heals to the job's state, and nothing compared the program's state with the one on which the process had closed its previous Replica.

**Fix.** `StateHandover` describes the state when a named Replica opens and closes, and the next one's first loop refuses a difference by name, before the job enters its stage. The NumPy interface
has the same check. PyTorch compares the tensors, the hyperparameters that no override names, the schedulers, `state=` and `requires_grad`.

**Why it refuses.** A state that no update produces cannot be replayed. Adopting it needs a second step 0, with its own agreement and checkpoint, and a new optimizer also needs another layout.
That is what a new job from an export does.

**Cases that must pass.** A restarted process ends its first stage on a later stage's state, so an assignment that changed nothing in the first run would now differ. A close therefore counts only if it
is on the loop's final step, or on a step that this process has computed. A Replica of the same name may have a wholly recreated state, as in a retry loop.

**Limit.** Commands that one launcher runs in turn are separate processes, which get only the warning about an ignored initial state.

**Cost.** Two hashes of the state per Replica that has a `stage`, and nothing per step.

**Tests.** `test_stage_changes.py`, and the modes with stages of `test_combinations.py`.
