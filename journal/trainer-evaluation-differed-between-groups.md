# A Trainer's evaluation between two micro-batches differed between groups

**Found by.** The model that fixed the same bug in Lightning, by reading the code.

**Cause.** `evaluate()` in `on_substep_end` drew from the generators of the group's own batch.

**Fix.** Such an evaluation is seeded from the job's step, and the generators are restored after it.

**Cost.** One copy of the generators per such evaluation.

**Test.** `tests/frameworks/test_trainer_evaluation_seed.py`, which fails on 0.6.0.
