# An evaluation's random draws made healthy groups fail the audit

**Found by.** The model tester `adapter` (program-3).

**Symptom.** Two of four groups were removed as faulty in a step that evaluated with NumPy's global generator, and the job stalled.

**Cause.** `use_saved_state` restored only torch's generators. The audit's repetition is a warm-up, which skips the evaluation, and so drew other numbers.

**Fix.** That block and the callbacks restore all generators that the Replica seeds. The row's other trigger, DDP's first backward pass, had been fixed by the warm-ups of a new job.
A repetition by the outvoted group before any blame was not built, so a program that breaks the audit's documented condition still gets groups removed.

**Test.** `test_evaluation_leaves_the_random_numbers_of_its_step` in `tests/torch_adapter/test_known_programs.py`.
