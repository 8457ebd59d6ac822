# Detecting a program's undeclared state

**Problem.** A program's own counter, module attribute or non-persistent buffer was silently wrong after a restart.
Restoring attributes had failed (`module-attributes-lost.md`), so the check compares behavior instead.

The check was built twice. [The check on the current state](#the-check-on-the-current-state) replaced the calibration on step 1 that the next two sections describe.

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

## A resume, a stalled job and the frameworks

The first version compared only with a member, so a resume, a job of one group and a job at its minimum were unchecked.

| Option | Assessment |
|---|---|
| Compare with a stored sample of the last step | It needs the state before that step, which a job that ended with a checkpoint does not keep. |
| Repeat the resumed step, and refuse a difference | It refuses noise too. |
| After such a difference, restart the process and compare both sequences | The evidence is the strongest, but a noisy program without a launcher would end. |
| After such a difference, return to the initial state and calibrate | Most programs would never see step 1 again, but every heal would hold one more copy of the shard. |
| Calibrate against the disk's sample, then repeat step 1 (built) | It needs no other process, and no digest of the program, since a program that reproduces step 1 is deterministic there. |

Three results must all differ, since a first computation may differ from the later ones, and a coin flip has only two.
The heal waits for the repetitions, since it replaces the initial state. The three expected failures (an attribute, a
non-persistent buffer and a variable) are now refused at a resume. So is a learning rate from the program's own counter.

**The price.** A program that assigns an attribute only in its first steps, and ends on the constructor's value, used to
resume correctly by chance. It now keeps the value of step 1. Restoring attributes after the calibration would repeat the
failure of `module-attributes-lost.md`, as with a flag that guards the registration of a hook. This is an expected failure.

Noise that begins after step 1 was refused by the first version. After a difference from a member, the learner now computes
each compared step twice, and a difference between these two makes the comparison inconclusive.

The frameworks' warm-ups skip the epilogue and some callbacks, so a correct callback that sets a temperature from the step
would differ from a member. They get only the repetitions, which all skip the same code. Accelerate stays unchecked: after each
repetition its script runs the end of epoch 0, where a plain `torch.save` would write the initial weights, and 1 of 333 framework
tests failed with the check on.

**A loss that the check caused.** A model reviewer found that a loop which saves a file inside `use_saved_state` in steps 1, 21
and so on replaced it with the initial weights at a resume. A rank now records that call in step 1, and is never calibrated.

**Not covered.** A rollback starts no new process, so nothing tells a changed variable from noise.

**Cost.** Sampling takes 1.6 to 1.7 µs per step for one tensor, and 7.3 to 8.4 µs for 8 of 300 (three runs of 2,000 calls,
warm caches). The digest of the sources and the two computations are paid once per start.
In a job of one group with eight small tensors, the median step took 3.86, 4.60 and 5.14 ms with the check, and 3.96, 4.84 and
4.50 ms without it, in alternating runs of 600 steps on a loaded machine. The difference is below that noise.

## The check on the current state

The calibration showed the program its initial state, which 0.5.0 never did. An unguarded `torch.save` in step 1 then replaced a later
file, and an assignment of step 1 remained. It also needed a seeded model, and could not run under Accelerate or after a rollback.

| Option | Assessment |
|---|---|
| Calibrate in a forked child | It contains assignments but not file writes, and a child has no process group or device. |
| Calibrate only after a difference | By then the counter has advanced, so step 1 differs as it does with noise. |
| Refuse every result that does not repeat | It refuses nondeterministic kernels. |
| Probe after the contribution, as the audit does | It saves one computation, but the program's code after `submit_gradients` then runs before the update. |
| Classify up to ten repetitions, and compare two processes only after a difference (built) | It uses only the current state. |

Noise is exchangeable, so its distances from the first result are ordered with probability 1/9! per subject, and a noisy series ends
at its first inversion. A counter or an annealed value passes all ten. The gradients count as one subject, since each further one lengthens a noisy series.
A generator that is seeded once has no direction, but two processes with equal histories draw the same numbers. That comparison must be exact,
since noise near the tolerance would otherwise fail one comparison and pass the other.

A correct learner of a running job now computes one warm-up instead of three. A resume still waits for two: without them its first step
could be wrong, and a stall is the lesser harm.

**Wrong guesses.** The first probe was skipped while the schedule had any suspect batch, which is the normal state after a kill. At a resume,
two groups at first compared their first warm-ups. That admitted a seeded generator in a job of one group, in a stalled job and with a seed per group,
all of which the calibration had refused. The previous process's samples cannot replace the peer, since none is a new process's result on this state. A rank now
stores its result and exits, and its successor decides. A noisy program pays one restart for that.

The probe at first ran at every restart of a noisy or group-dependent program, and each cost all survivors one computation. The learner and both
members now store a difference, and a later learner asks its two members before it requests a probe.

## epochfence verify

Members block in the notification of the chosen saved step, so the kill has no race and the program needs no option
for its length. The first job's step 0 is loaded into the later jobs, since an unseeded initial state is legal;
copying its data directories instead would look like a restored backup. The third job runs only after a difference.
A first draft waited for the end of the launcher's output pipe after the kill, but the reapers do not hold that
pipe, so the command now waits for the reaper processes.

That draft also called every framework program nondeterministic, since the adapter's small state is one tensor, which holds
the job id and the term. The trace now has its entries, without the frameworks' bookkeeping and the metrics.
