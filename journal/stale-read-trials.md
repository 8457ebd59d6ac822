# Trials after stale reads

**Problem.** A stale read alone refused 6 of 76 correct programs in the testers' corpus: caches and statistics. A trial with the initial attributes separates them from state, but the prototype had none.

**Where the trial runs.** It needs the program's loop body, so the Replica yields the step again, without the core.

| Option | Verdict |
|---|---|
| Discard the step, and contribute the trial. | Simplest, but metrics and logs would have the reset statistics, and side effects would run twice without `is_warmup`. |
| Hold the submission, and yield a warm-up afterwards. | Used if the read was not predicted, and in frameworks, which can only restart a step. `submit_gradients` then returns without the update. |
| Yield the warm-up first. | Used if the previous step has made the same read. The program sees an ordinary warm-up. |

**How often.** Trials at growing intervals would bound the cost, but a counter with a threshold would pass it between two trials, two steps early because of the first warm-ups. So every new value gets a trial in two steps.
One is too few, since a value that was computed from a batch passes on that batch. A running mean that steps read therefore doubles the computation until it is declared, and a warning says so.

**What a restarted process knows.** The state has each dirty name with a status: untested, passed, or the digest of a constant. A stale read of an untested change that the process has missed is refused.
That also refuses a correct cache if the job stops in exactly the step that first changes it, which 0.6.0 resumed. Without the value, that step cannot be told from `mask[n:] = 0`; `derived_attributes=` continues the job.
The record replaces layer indexes, and then module names, by `*` until it fits, since `model.train()` on a pretrained model makes hundreds of names dirty. The record of 0.6.0 is ignored.

**Observation.** Properties on the module's class record accesses in a dict on the instance. The prototype's table by `id(module)` would specialize a compiled layer for each instance.
`x.copy_(x * 0.9)` looked like an assignment to the prototype; a read while that statement runs now counts. A dirty attribute that no step reads gets one trial, since `vars(module)` or an alias bypasses the property.

**Frameworks.** No trial repeats an epilogue. Its stale reads are therefore allowed, and void its assignments, so that `count += 1; scale = 1 / count` is still found. A list of outputs needs no trial.

**Measurements.** The check takes 0.9 ms per step for 423 modules on a loaded core (0.6.0: 0.3 ms), the same with 32 changing attributes (1.1 ms), 8 ms with 423, and 1.2 ms with a buffer of 64 MiB (the prototype: 5.6 ms).

The testers' corpus ran through `StepTrials` with two warm-ups per process, for 12 steps and with four restarts. Its three Lightning programs are covered by tests instead.

| Programs | Result |
|---|---|
| 73 correct ones | None is refused without a fault, and 8 need trials. One guarded assignment is refused at the restart directly after its first change. BigBird's step 1 differs from the plain loop's, apparently since its first call draws random numbers, which a warm-up now does. |
| 123 held-out models | None is refused, and 2 need trials. |
| 21 that depend on their history | 20 are refused without a fault, and a change in step 1 at the first restart. Only the counter with a threshold saves wrong steps, after a restart before that threshold. |

**Aliases.** A model reviewer found that a resume within two steps of a change lost an attribute that steps read through `vars(module)` or a closure, which 0.6.0 refused.
Its one trial now runs in the step after the change, and gives it the status `unread`. A process that has missed an untested change is refused even without a visible read.

**Two regressions that a model tester found.** A trial that followed its step was a warm-up, so guarded code after the submission never saw that step, and a `break` lost it. That trial now repeats the step without `is_warmup`, and the end of the loop submits a held step.
A trial also blamed the attribute for the program's noise, and for code that skips warm-ups. A difference now causes further trials after the step, whose spread is the noise. An effect below that noise is admitted.
