# Continuing from an export

Problem: an export held only `batch_count`. After an epoch change the survivors keep their batches
for `--batch-lookahead` steps, so the removed group's batches are pending below the highest consumed
one. A job that continued at `batch_count` skipped those and repeated as many others. In a chain it
was worse: the second job's count started at 0, so a third job repeated the whole first job's share.

Only the chosen design was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| The loader maps the job's indexes to the unconsumed ones | The second job's export does not know the mapping, so a chain needs every earlier export, which `--export-keep` deletes. NumPy programs need their own mapping. A member that restarts and loads a newer export maps differently from its peers, and nothing detects it. |
| The mapping as a tensor of the state | Exports carry it, but its length is part of the layout, and `load_export` and the exporter need a reserved name. |
| Export only at steps with no pending batch | A stopped job has no choice of step, and steady churn leaves none. |
| Chosen: the first schedule starts at the position | `Schedule` already has a pool of returned batches and a next index. Batch indexes are then global across jobs, the position is as durable as the epoch record, and exports, the loader and the per-batch seeds need no change. |

The position travels in `Hello`, and the most common one wins, like the initial state. The history
checker takes it from the recorded `Hello` and not from the first epoch, so that it still detects a
first schedule that skips batches.

Not solved: members' disks keep only the last epoch's schedule, so an older checkpoint that
`--allow-older` exports has no position. `batch_position` then raises an error instead of guessing.

Checked end to end with the PyTorch adapter: three jobs in a chain, the first two ending with
pending batches (positions `9:5,8` and `20:14,17,20`), saw each of 1,000 samples exactly once.
