# A repeated epoch hook drew other random numbers

**Found by.** The model tester `tester-clients` (its find 9).

**Symptom.** An epoch's start hook reordered the dataset with `torch.randperm`. After one kill inside the epoch, 32 of 120 samples were skipped and 32 repeated, in all three frameworks.

**Cause.** The generators had the seed of the job's current step. That was the epoch's first step in the original call, and the step of the join in the repeated one. The Trainer's repeated `on_step_begin` had the same fault.

**Fix.** Each call of an epoch's start, and the Trainer's call of `set_epoch`, is seeded from the job's seed and the epoch. A repeated `on_step_begin` gets the seed of its first call.

Epoch 0 keeps the numbers of 0.6.0, so a stored job that resumes in it keeps its order: Lightning and Accelerate use the seed of step 0, and the Trainer, whose first hook precedes the job, restores a copy of the generators.
A stored job that resumes inside a later epoch draws another order for the rest of that epoch, as it did under 0.6.0.

**What remains.** A hook that shuffles in place depends on all earlier calls, which a joiner does not repeat. That is state which the program has not declared, and the manual now names it.

**Cost.** One or two calls of `seed_generators` per epoch.

**Test.** `tests/frameworks/test_repeated_start_hooks.py`, whose three cases fail on 0.6.0.
