# A `break` in a resume's warm-up ends the job one step early

**Found by.** A model tester, shortly before the release of 0.7.0. It is open, and 0.6.0 has it too.

**How it showed.** A job of one group stopped after step 11, and resumed with `if step.index >= 12: break` after `submit_gradients`. It exited with code 0 on step 11.
All 6 runs did so: three programs, one of them without any changing attribute or buffer, each on 0.6.0 and on the current code. The saved steps are correct.

**Cause.** The warm-up check computes the job's next step first as a warm-up, with that step's index. The program leaves there, and the gradient is discarded. The documents say to check `is_warmup` before a side effect, but not before a `break`.

**Why it is open.** No fix was tried, since the code froze 25 minutes later, and no tester could follow.

| Option, by analysis only | Problem |
|---|---|
| Submit the warm-up's gradient, as for a [preview](previews-before-trials.md). | The warm-up check has not passed yet. Repeating a job that has ended on step 12 leaves in the warm-up of step 13, and would then save that step. |
| Refuse a `break` in that warm-up. | It would refuse the same repeated command, and a correct `break` on a time limit or on the saved state. The package sees the same calls in all these cases. |

**Test.** `test_break_at_the_first_index_of_a_resume_saves_that_step` in `tests/torch_adapter/test_attribute_trials.py` is its strict expected failure.
