# DiLoCo

## Problem

Jobs across sites cannot all-reduce every batch. A program could already submit the change of a model's copy as its gradient, but the
inner optimizer was refused in the loop, the warm-up check refused every restarted group, and a missing gradient was sent as zeros,
so that one fragment cost as much as the whole model.

## Fragments

| Option | Judgment |
|---|---|
| Send every tensor as sparse rows, with none for a missing gradient | Not built. It adds a round trip, and rows are never compressed and exist only for unsharded CPU tensors. |
| A layout per step | Not built. Buffers, plans and the repair of an all-reduce assume one layout. |
| **All fragments share arrays of the largest one's size** | Chosen. The core is unchanged, so compression, shards and devices work. A vector says which parameters the arrays hold. It costs one more copy of the fragment, and unequal fragments send padding. |

A test counts a member's received TCP bytes and the size of its update. With one fragment of four, both are a quarter, within 3%.
The first version of that test compared two samples in the middle of the job and was 13% off, probably because a faster peer had already sent
half of the next step.

## Which model the Replica gets

The program trains its own model, and the Replica gets a tree of empty modules with cloned tensors under the same names.
`copy.deepcopy` does not support a model under `fully_shard`. Swapping the storage of one model would defeat the checks for writes outside the update.

We meant to run the local steps inside `use_saved_state`, which allows a second optimizer. That block is refused during a joiner's
warm-up, so the Replica is told of the inner optimizers instead.

## Aborted steps

The batches of an aborted step are issued again. If the group kept its local weights, they would reach the other fragments twice. If it
reloaded the global weights, every abort would drop every group's progress on those fragments. So the wrapper waits for each outer step's
outcome, and keeps one host copy of the local state. Not waiting would need two. The ranks of a group all-reduce that outcome, since they
may see an abort at different times.

A NaN in a fragment that is not due would enter that copy, and get later batches rejected. It now rejects its own step.

We expected `on_saved` for every step that has a group's gradient. Of three runs with random pauses, two differed from the plain
implementation by up to 9e-5: a paused group's step was saved with its gradient, and the group then healed past it. Its inner state
is then one outer step older. With that rule in the plain implementation, all three are equal within 1e-9.

## Time

`benchmarks/diloco_versus_plain.py` ran 3 groups of one thread, 4.2M float32 parameters and `sync_every=32`, on loopback and a disk. The
plain implementation uses gloo and saves nothing. The machine had a load average of about 50 on other cores. Seconds per 32 local steps, run alternately:

| Fragments | Plain | epochfence | Ratio |
|---|---|---|---|
| 1 | 1.36, 1.45, 1.35 | 1.54, 1.33, 1.37 | 1.14, 0.92, 1.01 |
| 4 | 1.54, 2.03, 1.98 | 1.92, 2.00, 2.01 | 1.25, 0.99, 1.02 |

The noise between runs exceeds the median difference. Slow links were not measured. The paper's overlap of a fragment's all-reduce with later
local steps, and its mixing of local and global weights, are not built.
