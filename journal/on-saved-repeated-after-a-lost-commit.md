# `on_saved` ran twice for one step

**Found by.** The model tester `closing-record`, in one randomized job.

**Symptom.** Surviving ranks got `on_saved` twice for one step, with equal checksums, batches and metrics, and a later epoch.

**Cause.** All ranks 0 had crashed, and a standby took over without the commit. The recovery adopted the acknowledged step, and
the next epoch saved it again.

**Wrong guess.** Two reviews left it open. The rank cannot omit the second `SaveState`, which also saves its copy and ends the step in its queue. DiLoCo and the frameworks record steps through `on_saved`,
so each of the four interfaces seemed to need a filter. But they need a second call only if they have computed the step again.

**Fix.** The Replica omits the call if the index, the checksum and the job id equal those of the previous one, and it has begun no computation of that step or an earlier one since. The history still records both saves.

**Tests.** `test_on_saved_is_called_once_if_a_later_epoch_saves_the_step_again` failed without the fix. The former expected failure counted the simulator's `SaveState` effects, which still repeat.
It now checks that such a repetition meets the filter's condition. No test joins both parts on real processes.

**Open.** A verification before `on_saved` would not prevent a flipped bit, which can also flip during the call. It would add one checksum to each step's critical path: 8 to 9 ms for 256 MiB on one core.
That case has an expected failure.
