# A slow callback got all groups restarted as hung

**Found by.** The model tester `connectors` (program-2).

**Symptom.** A callback of 55 s in the Trainer's `on_epoch_end` or Lightning's `on_train_batch_end` killed the whole job repeatedly, and longer ones moved healthy batches.

**Cause.** The callbacks counted toward the job-wide limit of 40 s. torchtitan's validation had the fixed 600 s of `use_saved_state`.

**Options.** None was measured, so these are arguments.

| Option | Result |
|---|---|
| `extend_deadline` around every callback | One group that hangs in a logger would block the job for an hour, instead of being late after 3 s. |
| A public `extend_deadline` for callbacks | Unchanged programs would still be killed. |
| Exempt the callbacks only from the job-wide limit | Chosen. The Trainer's epoch hooks first got `extend_deadline`, which [hid a hang](hung-callbacks-were-undetected.md). |

**Fix.** `FrameworkLoop.track_callbacks` sets the heartbeats' `callback_seconds` to `evaluation_timeout` plus the step's finished callbacks, and afterwards to only the latter.
`_remove_hung_majority` subtracts it. It does not if as many groups are extended, since they may wait in a script's barrier for a hung main process.
Once one group leaves a slow callback, its busy time raises the limit for the others.

**Cost.** A hang of all groups inside a callback is detected after `evaluation_timeout` instead of 40 s. A callback that holds the GIL from its start for 40 s sends no heartbeat, and is still killed.
The simulator's members report no callbacks, so this rule has scripted scenarios but no invariant.

**Tests.** `tests/scenarios/test_slow_callbacks.py`, `tests/frameworks/test_slow_callbacks.py` and `tests/torchtitan_trainer/test_validation_timeout.py`.
