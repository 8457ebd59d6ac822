# Collectives of the Trainer and of `accelerate.utils` returned one group's value

**Found by.** The model tester `connectors` (wrong-11), and the inventory (K140).

**Symptom.** A `compute_loss` that centered its targets with `self.accelerator.gather` reached the weights [0.266, -0.519] instead of [1.916, -0.671].
`accelerate.utils.reduce(value, "sum") / num_processes` gave half the mean, before the loop and in an evaluation. A training value that was gathered in an evaluation loop covered one group.

**Cause.** Each group is a world of one process for Accelerate. The Trainer guarded no collective. The Accelerator installed its guard only in `iter_epochs`, and allowed any call in an evaluation loop.

**Fix.** Both classes use one guard, in `frameworks/collectives.py`. The Trainer refuses a collective in its loop, except in an evaluation.
The Accelerator guards from its constructor on, and allows only `gather_for_metrics` and `pad_across_processes` in an evaluation loop. `local_collectives=True` accepts the group's own values, which TRL needs for its logs.

| Option for an evaluation loop | Outcome |
|---|---|
| Follow each tensor's origin. | It needs a dispatch mode around every evaluation, and misses a Python total. Not built. |
| Refuse every collective. | Nearly every script would set the declaration, which also turns the other checks off. Not built. |
| Allow only `gather_for_metrics`. | Chosen. Accelerate truncates its result to the evaluation loader's samples, so a training value is a misuse under DDP too. That misuse stays undetected. |

Reading the code also showed that a prepared stream on a device gets Accelerate's dispatcher, whose broadcasts the guard refuses. `dispatch_batches` is now false. That was not run on a device.

**Cost.** A correct evaluation that calls `gather` or `reduce`, and a Trainer's callback that gathers generated samples, need a change or the declaration.

**Tests.** `tests/frameworks/test_process_identity.py` and `test_collectives_take_only_values_of_all_samples`, which fail on 0.6.0.
