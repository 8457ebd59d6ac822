# A drain or a cordon was confirmed before its copies were restored

**Found by** a model tester (loss-1, K123).

**Symptoms.** Three of eight groups were drained, their machines left, and the power failed: every step since the last
checkpoint was lost. A rolling maintenance by `cordon` destroyed the oldest retained checkpoint, while the status listed it as usual.
A drain of one of three groups left two copies without a warning.

**Cause.** `advance_departures` released a drained group as soon as the job could continue, when the repair checkpoint had only been requested.
`Cordons.answer_commands` answered once the machine had recorded its cordon. Nothing waited for the retained checkpoints, whose repair began after 60 s.
`_find_drain_error` checked only `min_replicas`.

**Fix.** [Verified copies](verified-copies.md) has the design. An unforced drain keeps its processes until the remaining holders have all copies,
and both commands wait until the status shows three. Below three holders, they need a spare or `--force`.

**Other departures.** A shrink already waited. It now uses the same ledger, which also ends its needless wait after a group was lost before step 0.
The pool's own moves and automatic cordons erase nothing: the launcher keeps serving the old stripes, and deletes only what the job's retention permits.
A signal cannot be refused or delayed, so it stays equal to a failure, and the status shows the missing copies.

**Cost.** No step does more work. With 2,048 holders, counting the copies for a status takes 0.7 ms, or 4.6 ms while several holders are missing.
A drain takes one checkpoint write and one copy of each retained checkpoint's stripes. In the reproduction, whose disks need 20 s
for a checkpoint, three consecutive drains took under 3 minutes in all, while the job trained on. A cordon without a spare also waits for the 60 s after which an absent holder is replaced.

**Tests.** `tests/scenarios/test_drain_copies.py` and `tests/launcher/test_departure_copies.py`. The simulator compares the reported copies with its disks at every commit and at every confirmed drain.

**Ports.** `service/drain-marks-job-finished.py` drains one of three groups, and `leads/stale-service-deletes-left-stripes.py` cordons one of three machines without a spare.
Each port only adds `"--force"` to that command.
