# Why three checks still inspect the program

**Problem.** The adapter searches the heap for custom schedulers, observes `LRScheduler` through a class patch, reads a step hook's closure for
a counter, and detects repeated assignments through object identity. The plan was to delete them once the warm-up check and `epochfence verify` existed.

**Experiment.** With the scheduler guard and the closure check disabled, a job of one group was resumed at step 5 and compared with a plain loop at step 10.

| Undeclared state | Result |
|---|---|
| A `LambdaLR` that changes the rate in every step | The warm-up check refuses it. |
| A `StepLR` with a period of 8 | It is silently wrong. |
| A step hook that scales a weight in every eighth call | It is silently wrong. |

A counter has no effect until its period ends, so no bounded number of warm-ups observes it. Inspection refuses both at their first step.

| Replacement | Assessment |
|---|---|
| `epochfence verify` | It finds both if it runs for a whole period, but a user must choose to run it. |
| Require a declaration for every loop that assigns `param_groups`, and for every hook that writes the state | It is sound, but refuses the most common correct programs: a rate computed from the step, and a moving average. |
| Refuse an optimizer with `initial_lr` and no saved scheduler | It misses `ReduceLROnPlateau`, a second scheduler and every custom one. |
| Refuse a resume whose first assignment equals that of step 1 | It misses a resume before the first decay, and refuses a cyclic schedule. |
| Refuse `use_saved_state()` in a step that has changed `state=` | It would replace the identity check, but refuses a loop that counts tokens and then evaluates. |
| Show the block an `int` subclass instead of an uncached integer | `torch.load` refuses a checkpoint that holds it. |

**Decision.** The checks stay, since each replacement either lets a refused program train wrongly or stops correct ones. They are confined to
`torch/checks/` and `torch/auxiliary/repeated_assignments.py`, only ever raise errors, and no saved byte depends on them. The scheduler search
now also recognizes a counter that starts at `0.0`.
