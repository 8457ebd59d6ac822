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

## No snapshot for a restarted process

A trace of `full_size.py --fault process` still showed a snapshot, although the learner replayed from its inherited saved copy and never read it. The service saw only
step 0, the new process's initial state. A position now has the inherited step, and the service treats it like a state in memory. That left one checkpoint, and also
removed a third write, since the snapshot had become a retained checkpoint that the learner then copied.

The log's floor had protected only the learner's snapshot, which can be newer than its own step. It now also protects that step, unless a later update is deleted already.
The simulator's processes inherit a saved copy in 4 of 11 seeds.

## A repair starts at a step boundary

It started 0.5 s after the epoch change, in the middle of a step of 2.3 s. The write takes 2 s, so the next save waited for it, and the admitted group's first update took 0.43 to 0.55 s instead of 0.17 s.

| Version, one run each on tmpfs | Checkpoints | The two steps after the admission, over a normal one |
|---|---|---|
| Before | 2 | 0.18 s, 0.43 s |
| No snapshot | 1 | 0.13 s, 0.23 s |
| And the writer pauses during an update; not kept | 1 | 0.09 s, 0.25 s: the update was fast, but the next save waited 1 s |
| Instead, the repair waits for the first commit | 1 | 0.07 s, 0.00 s |

The wait is limited to the write's estimated duration and to 5 s, since a chunk has too few copies meanwhile.

## A lost machine still costs two

An empty learner needs a snapshot, and the lost disk needs a repair. With three groups, I considered three ways to drop one:

- The learner could store the snapshot and every replayed update, and so be a full holder at its admission. That is a new durability rule for jobs of three groups only.
- It could copy the last regular checkpoint, and replay 12 updates on average. That reads 10 GB to save writing 5 GB.
- It could copy the saved step from memory without a pin. That works only if the copy starts at a commit and ends within a step, which the service cannot know.

On tmpfs the snapshot cost the survivors about 0.1 s, so I built none of them.

## The measure hid delays

The benchmark subtracted a normal step from every step. Steps of two groups are faster on shared cores, and a job's first steps are slower, so a machine's fault once measured -0.48 s.
It now sums only the excesses, over the lower of the medians before and after the fault. That counts all noise as a loss.
