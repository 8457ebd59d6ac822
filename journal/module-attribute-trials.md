# Refusing a process that lacks a changed module attribute

**Problem.** `if step.index == 2: model.temperature = 0.5` was silently wrong after a resume. The repetitions of the warm-up check agree,
since the resumed step changes nothing. Restoring attributes had [failed](module-attributes-lost.md).

## Which evidence separates the programs

A correct program's attributes differ from the job's too. These options were assessed against a set of such programs, and only the last was built.

| Evidence | The correct program that it refuses |
|---|---|
| A digest differs. | Every cache, statistic and best score. |
| It differs, and the warm-up has not changed it. | A schedule that returns to the constructor's value, since the assignment of an equal value leaves no trace. |
| It differs, and the step reads it without assigning it. | A cache, whose step reads `max_cached_length`, and a logged best score. Reads also need a descriptor, which `torch.compile` would trace. |
| The same, but only if the loop has written it and a forward pass reads it. | Few, but Lightning's `training_step` is no forward pass, and finding the writer needs a permanent hook. |
| The step's result differs when it has the job's values (built). | See the last section. |

The last one needs no rule for reads or writes. The update carries the values that a contributor's steps have changed, and the state keeps them.
A process that has other ones after its repetitions computes a *trial* with them. The trial has the batch of the repetitions, so the process's own caches already fit it.
Of a tensor, the record has 8 changed elements. Zeros were considered instead, but they falsify a table that is filled up to a recorded length, whereas true elements cannot.

A file in the data directory would have needed no change of the update. It was rejected, since an empty disk, a group that missed the step and a rollback all lack the right file.

## What the trial must not do

- A length may guard a table of another shape, which no record holds. So only floats are tried in a module that has such a difference.
- A flag may guard a variable of the program, and the trial then raises. The process stores that and exits, and its restart skips the trials.
- A value that the trial assigns remains. Restoring a length after the trial has rebuilt its table would repeat the failure of the restoration.
- A framework's warm-up skips callbacks that may assign the value. The refusal then waits for the first real step, and a temporary `__setattr__` shows the assignment.
  Further trials, one per name, first find the attribute with the effect, since a best score beside it is never assigned.
- Lightning's `_current_fx_name` is ignored. After a rollback to step 0, a trial reset it inside a running hook, whose `self.log` then failed. One of 1,389 existing tests showed that.
- A trial changes the results of the group's other ranks, so they first finish three repetitions.

## Processes without a warm-up

A spare, and a group that continues after a pause, can miss the step of the change. A check at every such admission would slow all programs.
Instead the process exits if its first step does not assign such an attribute, and its restart is checked. The first draft did that for every difference.
A statistic that is logged every tenth step could then have restarted a slow learner forever, so only an attribute that was equal before, or was changing, counts.

A process that a rollback has overtaken is restarted too, not refused: before the change, a new process has exactly the job's value.

## Correct programs that the first version stopped

An independent test ran small programs through crashes and rollbacks, and found these.

| Program | Cause | Change |
|---|---|---|
| `if phase != last_phase` assigns the initial value, and every resume at that step is refused. | The assignment left no trace, and the guard skipped it in the trial. | Warm-ups record assignments. One that the last repetition skips makes the attribute derived. Counting every assignment would have admitted `scale *= 0.5 if index == 2 else 1`. |
| The same with a buffer restarts after a rollback. | The first sample of a tensor that two steps had written counted as a change. | It no longer does. Exempting a value from the very step that a rollback repeats was wrong, since that step may assign it after its forward pass. Such a rollback restarts the process. |
| A cache with the batch's key restarts in 4 of 7 admissions. | The record has another group's key. | A process requires no assignment of what it has filled in its first step or changed with a key. A missed second change of an integer is now undetected. |
| A cache that is refilled in place gives wrong weights. | A trial that gets another batch keeps the key that it assigns, but the tensor was restored. | Such a trial, whose result is discarded anyway, substitutes nothing. |

## A tensor in place of None

The same test showed wrong weights after `if step.index == 6: model.table = ...`, since no trial had a value of another kind.
After a rollback, the job's `None` is an exact substitute for a tensor of any size. After a resume, the trial needs all elements.
A tensor of ones would refuse a program that computes the same values whenever its table is `None`.
So the record's existing field holds a tensor of up to 256 bytes completely, and a larger one is an expected failure.

## Cost

`python benchmarks/attribute_scan.py`, three runs, a Llama model with 423 modules:

| Version | No change | One attribute changes per step | 32 change |
|---|---|---|---|
| A Python loop over the modules, one run under load | 0.90 ms | 1.14 ms | 1.77 ms |
| One list of ids for all unchanged modules | 0.23 to 0.30 ms | 0.44 to 0.49 ms | 1.40 to 1.63 ms |

The scan holds no reference to an activation, and does not read a tensor that consecutive steps write, which would wait for its device.

## No check can refuse a program's own variable

Take two programs that multiply their loss by a variable `factor`, which starts as 1.

```python
if step.index == 2:  # Program A keeps the change.
    factor = 0.5
```

```python
factor = 0.5 if step.index == 2 else 1.0  # Program B follows the manual.
```

Both save step 2, and all their processes end. The library sees a program through its calls, their arguments and the objects that it was given.

1. Up to step 2, both have the same factor in every step, and so the same calls and objects. Whatever the library has stored is equal.
2. In a new process, both have the factor 1 in every step from 3 on, warm-ups included. Their calls and objects are equal again, in any number of repetitions and restarts.
3. Only a warm-up of step 2 followed by one of step 3 tells them apart. But a check would have to visit every
   earlier index, since the change may be in any of them. That is the whole job again, and it shows the program states that it has left, which [lost data](undeclared-state-checks.md#the-check-on-the-current-state) before.

So a check that computes only steps from the saved one on admits both or refuses both. B must be admitted, and A then trains with 1 instead of 0.5.
`test_lost_variable_is_indistinguishable_from_a_correct_program` records both programs' submissions and shows that they are equal. Only reading the program's frames
or repeating its history separates them, and `epochfence verify` does the latter. This is a limit of the interface.

The same argument shows why an attribute is refused and not restored. A program that sets `model.temperature` only when a variable of its own changes, here back to 1 in step 3,
is correct in a new process and looks like the wrong one. Restoring would make it wrong silently. The refusal costs it one edit, the assignment in every step that the manual demands.

## A generator with a seed per group

In a running job it passes as noise, since two members differ on one batch. Only two new processes of one group on one state would agree, as at a resume.
That needs a restart of every noisy learner, and a job that keeps that state for the second process. It was not built, and is an expected failure.

**Tests.** `tests/torch_adapter/test_attribute_trials.py`, `tests/torch_adapter/test_attribute_admissions.py`, `tests/torch_adapter/test_attribute_jobs.py` and `tests/frameworks/test_undeclared_state.py`.
