# A member's memory with a large gradient

The target is 2.5 shards beyond the state and the trainer's gradient. With a gradient as large as
the state, the peak was 5.1 shards. I recorded every live mapping by its call site: 4 groups, 128 MiB
of state and of gradient, a restart with an empty disk and a pause. Peak resident MiB, of which
306 are the interpreter, the state and the trainer's gradient:

| Member | Cause | Change | Before | After |
|---|---|---|---|---|
| New learner | Its warm-up gradient, beside two fetched updates | A warm-up gradient is validated, not stored | 961 | 707-750 |
| Paused group | Its old gradient and update, beside two fetched updates | A heal frees both | 1,090 | 822-832 |
| Healed group, afterwards | The fetcher's free buffer | Freed when the heal ends | 834 | 707 |
| Source | An upload held the last update while the next all-reduce started | Uploads do not own the buffer; overwritten chunks are fetched again | 942 | 820-826 |

The changes were measured together; the trace attributes each row. `memory_churn.py --seconds 90
--state-mib 128 --gradient-mib 128 --heal-mib-s 512 --compute-seconds 0.6` went from 5.14 to 4.11
shards, one run each. With `--gradient-mib 43`, as for Adam, it gives 2.68.

A wrong lead: reply callbacks seemed to hold the last update in fault-free steps. The holder was
my own sampling thread, whose `gc.get_objects()` referenced everything once a second.

## The floor

Between the apply of a step and its commit, a member needs the saved copy for a rollback, the update
for its checksum and stripes, and its own gradient for another all-reduce. That is one shard and two
gradients: 3 shards for plain SGD, 2 with momentum, 1.67 for Adam. The all-reduce adds at most 32 MiB.
A checkpoint that a later step overtakes adds `min(1, 3 / holders)` shards, which is a whole shard
when one of 4 groups is down, and negligible at 256.

| Way below the floor | Cost | Built |
|---|---|---|
| Reduce from the trainer's arrays and keep no gradient | An abort after the apply loses a further computation | No |
| Wait for the checkpoint instead of copying its chunks | Survivors stall for the slowest disk | No |

## The fixed cost

Resident MiB after each import: Python 8.7, NumPy 24.7, asyncio with ssl 32.1, uvloop, msgspec and
xxhash 35.6, ml_dtypes 38.2, other modules 40.8, epochfence 45.4. Of that, 20 are file pages that
processes share. Recent updates take up to 16 more, which leaves about 4 of the 65 for threads and
buffers. The watchdog has 24, of which 13 are private; without asyncio it would have 19. No import is
worth removing: the largest candidate of a member, `numpy.lib.recfunctions`, is 1.5.

## Toward 2 shards

The target became 2 shards for gradients of 1/7 to 1/3. I traced the live mappings again. The excess was
pins: with 3 or 4 holders a stripe is most of the shard, its writer synced after each MiB, and so the next
save copied nearly all of it. Half a shard also stayed resident for that copy.

Largest peak of four members in `memory_churn.py`, one run of 35 to 80 s each, on a loaded machine:

| Change, each on top of the last | 1/7 | 1/3 |
|---|---|---|
| None | 2.38 | 2.82 |
| The reserve is at most 1/2 shard less two updates; the rest is written ahead of the paced syncs | 1.87 | 2.58 |
| The same before the first update's size is known (a wrong guess at the remaining peak) | | 2.74 |
| A save waits for that write for half a computation; a learner frees a replayed update before the next fetch | 1.87 | 2.12 |
| An aborted attempt's buffer is unmapped at its release; 300 s | | 2.23; the other members 1.88-1.96 |

The peak of the second and third rows came from checkpoints that start just before a commit, as those for a
learner can. That of the fourth was a second update buffer. That of the last was a write that outlasted
the wait; the load average reached 64 in that run. A hard bound would make survivors wait for the slowest disk.

The chunks were in the page cache before too, so this removes a copy and does not just move one. They are
dirty for longer, though, and the kernel may write them back unpaced. `msync` syncs a range, with the device's
cache; `fdatasync` would write all of them at once.

The write-ahead may cost stall. On the peer workload the limit of 1/2 gave 1.91 shards. Median stalls of
four kills were 0.135, 0.135 and 0.27 s with it, and 0.058, 0.30 and 0.027 s without, in alternating runs
whose noise allows no conclusion. So the limit is 9/16, with which that job writes nothing ahead, and has
2.03 shards. Halving the recent updates to 1/16 shard then gave 1.99 and 2.02. With `--groups 4`, which does write
ahead, 12 kills in three alternating runs stalled for 0.079 s in the median and 0.136 s at most, against
0.074 and 0.121 s with the former reserve and no write-ahead. The machine was not idle.

## A ported DDP script

`examples/train_gpt.py` with 96 MiB of weights peaked at 1,454 to 1,755 MiB, and at 881 to 893 under DDP. The floor
is 384 above DDP: a saved copy of three times the weights and two gradients, less DDP's buckets. `smaps` showed
two freed allocations that stayed on the heap, which the adapter keeps from shrinking. Three runs each:

| Cause | Change | Group 0, MiB | The other groups |
|---|---|---|---|
| | None | 1,454-1,457 | 1,736-1,755 |
| The optimizer's first step allocates its moments, which then move into the state's arrays | `malloc_trim` after each 16 MiB that moves | 1,300-1,302 | |
| The copy of a replaced initial state | One mapping holds it | Has no copy | 1,437-1,455 with both |

So the first change saves 154 MiB, and the second about 145 of the peak. The copy still exists during the first
computation; afterwards, all of its 288 MiB are free.
