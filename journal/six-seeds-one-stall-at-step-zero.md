# Six failed seeds: one stall at step 0, and five wrong checks

Six simulator seeds failed. None lost a saved step. Seeds shift between commits, so each was replayed
on the code that had failed, with and without its fix.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 50000002308 | Step 0 needs a force with all groups present. | Two groups had acknowledged only an abandoned step 0 of epoch 1. `is_step_zero_refuted` counted only disks without any acknowledgement. | The service counts them as lacking. An earlier acknowledgement of the same state still supports the claim, since that disk has the data. |
| 50000002863 | Three updates have two copies instead of three. | An epoch with two holders wrote them. A rollback rewrote step 0 and was undone. The checker had noted the fork's saved step, 0, so it took that write for a repair of the parent's updates. | The checker examines every update that the current branch saved before the write. |
| 2806 | Three of four groups hang for over 60 s. | The limit is ten slowest computations, and an injected hang had lasted 6.1 s. | With hung batches, the timeout grows by what ten such hangs add to 40 s. |
| 1008 | Step 0 needs a second force. | Without the proposing log, both disks that lack step 0 may be old. The simulated operator knew that rule only for later steps. | The operator applies it to step 0. |
| 3373 | A recovery needs a force. | A truncated log had recovered its own epoch again, and the operator took it for the proposing log. | The epoch must be logged in its own term. |
| 4395 | A new job refuses a disk of the lost job. | No epoch had admitted that disk, so it reports no job id, and the refusal names its epoch number instead. | The operator emptied it after that refusal too, which hid [a bug](one-force-dropped-a-saved-step.md). The service now names the job. |

The first guess for 50000002863, a deletion of copies by the rollback, was wrong: the third copies never existed.
For 2806, ignoring one slow computation in the limit was rejected, because an evaluation looks the same.
