# A heal's snapshot is a checkpoint

## Problem

The design has three mechanisms that each keep a stripe of a saved step: pins for heals, background
checkpoints, and repair after a removal.

## Options

| Option | Verdict |
|---|---|
| Pins in memory on two groups, for the whole copy | With 8 groups, a 40 s copy and a failure every 10 s, four of seven sources die during one copy, so two neighbours usually do, and the heal restarts. Overlapping heals need a bound on pinned generations. |
| Repair by copying a removed group's stripes between peers | Network traffic and a second transfer protocol, for data that every member already has in memory. |
| One mechanism: write a checkpoint, and serve heals from it | Three copies; a restarted source still has its stripes; memory is pinned only until the write ends; a new checkpoint is the repair. Chosen. |

The cost is a write of 3/N of the shard per member for each removal, and one more for a rejoin that
comes too late to reuse it.

Each update's manifest names the state and the update before it. A learner walks back from the
newest commit, so neither the service nor its lost disk holds any history that a cold start needs.

## Non-finite gradients as epoch changes

Leaving a gradient out inside the collective would make the contributor set part of every commit
record, and the batch schedule a function of all commits. Treating it as an epoch change keeps
steady-state messages constant in size and the schedule a function of one record. It costs an epoch
per rejected gradient; survivors keep their gradients.
