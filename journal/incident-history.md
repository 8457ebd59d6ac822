# The incident history

The status had 32 epochs without clock times, and a restart erased them. Nobody could tell which host had
failed overnight, or what that had cost.

## Seconds lost

| Option | Result |
|---|---|
| From the removal to the next epoch (not built) | It would miss the detection, which is nearly all of a freeze's 0.92 s. |
| From commit to commit, minus the median step | Within 0.01 s of a member's view for kills, heals, freezes and stalls. Outages came out 0.06 to 0.09 s too high, with steps of 0.1 s. |
| The same, up to the second commit after an outage | Outages are within 0.015 s in five runs of six, and 0.05 s in the other. But one test recorded 0 s for a failover of 0.48 s. |
| The same, from the last commit that the groups report (kept) | Outages are within 0.046 s in six runs. |

The wrong guess was that the first commit ends an outage's effect. Members compute the next step while they
wait, so the second commit follows at once. With steps of 10 s the error would have been up to 10 s.
`benchmarks/seconds_lost.py` found this, since it compares the whole period and not only the longest gap.

A dead service cannot record its outage. The file holds the time and number of a recent commit, from which the
next term at first extrapolated. In the failed test, the step time fell from 68 to 28 ms for the 11 steps after
that commit, which hid the whole outage. Each report now has the age of its group's last commit, which also
serves an empty or old disk. The stored commit remains for a restart of all processes. During a stall its time
moves forward by the loss already charged, so a restart inside a stall counts no second twice.

## Storage

A table in the service's SQLite log would share the commit's connection and sync, and change that log's format.
A separate file of checksummed lines needs neither, and a corrupt line costs one record. The history decides
nothing, so a failed write is a warning and is retried.

Services pull each other's changes and merge them by id. A copy in one direction would lose the incidents of a
standby's term when the first service returns. Totals are the evicted sum plus the retained incidents; a
running counter cannot be merged without counting twice.

Half of the batches failing gave 86 incidents in 6.5 s, which would evict everything else in 13 minutes. A step
now records only its first rejected gradient. Refusals have a rate limit for the same reason.

## Cost

CPU time of single calls, with 2,048 unconnected groups and 10,000 incidents (2.5 MB):

| Work | Time |
|---|---|
| Per batch of effects, after its messages are sent | 0.2 to 0.4 µs |
| Twice a second, scanning all groups | 1.2 to 1.6 ms |
| The same, without the scan while steps are saved (kept; one scan in 10 s remains) | 0.012 ms |
| Extending an operator's status; launchers get the plain one | 0.9 to 1.3 ms |
| The first such status after an incident | 15 to 22 ms |
| Reading the file at a start | 60 to 65 ms |
