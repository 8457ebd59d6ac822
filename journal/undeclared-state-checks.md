# Detecting a program's undeclared state

**Problem.** A program's own counter, module attribute or non-persistent buffer was silently wrong after a restart.
Restoring attributes had failed (`module-attributes-lost.md`), so the check compares behavior instead.

## The warm-up check

A learner can differ from a member because of undeclared state, noise, its group index or changed code. Only the
first is an error. These calibrations were considered, and only the last was built:

| Calibration | Assessment |
|---|---|
| An extra warm-up by one group at the job's start | It advances that group's counters, so a script that counts its steps would become wrong without any fault. It also delays step 1. |
| The learner repeats its own warm-up | A counter and noise both change the second result. |
| Two old members compute one batch after a mismatch | It costs a survivor a computation, and advances its counter. |
| The learner first repeats step 1 on its initial state | It compares the first computations of two processes, costs only the learner, and also notices most changes of configuration. It needs a seeded initial state. |

Step 1 must be bit-identical, so that the later tolerance of 0.1% need not cover the rounding of bfloat16 under
other thread counts. Three mismatches are required, since one step may contain an evaluation or a flipped bit.
Members sample a few hundred elements in every step, because a norm would read the whole gradient, and a sample on
request would come too late for a learner that lags. Objects of `state=` are not compared: an evaluation that a
warm-up skips changes them legally, and a learner tends to catch up exactly during evaluations.

A refusal is stored, since a stalled job would otherwise admit the next restart unchecked.

**Not covered.** A resume has no old process. Comparing with a stored sample would need the state before the last
saved step, which a job that ended with a checkpoint does not keep. The frameworks' warm-ups skip the epilogue and
some callbacks, so a correct callback that sets a temperature from the step would be refused; the check is off there.

