# Checkpoints after a fault, and their cost

## Fewer checkpoints

A trace of a kill among three groups of 2.5 GB showed three whole writes on each survivor: a repair after the loss, another after the
admission, and a copy of the retained checkpoint for its new holders. A learner's snapshot can be a fourth.

With up to three holders, each stripe is the whole object. So the first repair added no copy, and is now left out while
every holder is known to have all chunks. The copy now only verifies the file that it has. The snapshot and the repair after the
admission remain: two writes, or one if a recent checkpoint serves the learner.

My first version decided at the epoch change whether a repair was already pending. It never applied, since the end of the lost group's
session requests one earlier. The service now tracks which groups have all chunks.

Larger jobs still write a repair and a snapshot, each 3/G of a shard. Using the repair as the snapshot would make the learner replay
the steps of its restart. By estimate, its longer absence costs more than the write, so I did not build it.

## Direct I/O

Three writers of 800 MiB each on one disk, two runs:

| Method | Seconds | CPU seconds |
|---|---|---|
| Page cache, a sync per chunk | 1.36, 1.43 | 0.82, 0.86 |
| Direct, a sync per chunk | 1.20, 1.35 | 0.06, 0.07 |
| Direct, one sync | 1.14, 1.22 | 0.03, 0.03 |

The syncs stay, since they bound what a commit's sync waits for. A direct write keeps its chunk pinned until the disk has it, and a save
that comes first must copy the pins, up to a shard. So chunks are written directly only while the page cache could still take the
remainder before the next save. A stripe of 2.5 GB with steps of 2 s never qualifies, except at step 0.

## Zeros

Step 1 waits for the checkpoint of step 0, and two thirds of Adam's initial state are zeros. Such chunks are now holes. That write
went from 7.4 s to 1.6 s on the shared disk, in single traces at different loads, of which a factor of three is the holes.
Computing step 1 before step 0 is saved would hide the rest, but changes when a program's first step may run.
