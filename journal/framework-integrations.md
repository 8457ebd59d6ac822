# Running a framework's loop on a Replica

## Problem

transformers, Lightning and Accelerate assume that step N + 1 follows step N in the same process. They count steps
locally, and after the optimizer's step they run an epilogue that changes state: schedulers, early-stopping counters, the
best checkpoint. In a job, a step can repeat, jump after a heal or go back after a rollback, and state changes only in an
update.

## Options for the epilogue

Only the last one was built; the others failed on paper.

| Option | Outcome |
|---|---|
| Run it in `on_saved` | That comes after the next step's computation, so hooks are out of order, and it may not change state. An Accelerate script's epilogue is inline code and cannot be moved. |
| Wait for each step to be saved | Loses the overlap of the commit with the next computation, and does nothing for a group that joins. |
| Copy the state after each epilogue, and restore it when a step repeats | Misses buffers and `requires_grad`, and a joining group has no copy. |
| Run the epilogue of N inside step N + 1, and repeat it after any discontinuity | One mechanism for aborts, heals, promoted spares, resumes and rollbacks. It costs one forward pass, and an evaluation if N had one. Only logs, evaluations and files wait for the commit. |

**Correction.** The epilogue [now waits for the commit](framework-committed-callbacks.md) by default, and an abort restores a snapshot.

Lightning and Accelerate reach their epilogue only through a batch, so that batch is a dry run whose changes are undone.

## Other decisions

- **Epochs have a fixed number of steps.** Counting consumed batches would follow the data exactly, but every framework
  sizes its schedule from the epoch's length before the first step. The contributor count comes from the service's status,
  and is recorded as an input so that a resize does not change it.
- **No elected writer.** If it died between the commit and its write, the saved state would name a best checkpoint that does not
  exist. All groups try, under a lock with a timeout, and rename.
- **Accelerate's `num_processes` is the contributor count.** Scripts size a scheduler for the unsharded loader, or multiply by
  that number. With 1, the first kind would end at a fraction of its schedule with no error.
- **The clipping limit is in the update**, since two of the frameworks name it only inside a step.
- **Lightning's logged names map to 32 slots**, since a job's metric names are fixed and a module may log conditionally.

## What the comparison with plain runs found

The weights agreed to 3e-7 in each of these cases, so comparing weights alone would have missed them all.

- A joining `Trainer` reloaded its counters after `on_epoch_begin` and so lost the repeated epilogue. As the lowest group its
  proposal won: 1,728 tokens for 1,824, and after a resume a logged loss of 1.19 for 2.40.
- The group that wrote a checkpoint recorded the temporary directory as the best one.
- After a rollback, Lightning took the parent job's `last.ckpt` for a stranger's and wrote `last-v1.ckpt`.
- Lightning logs a step's last micro-batch, not the mean of them: 3.1734 against our 3.1759.

## Step time

The `Trainer` first took 1.09 times DDP's step (2 groups, 200 Mbit/s, load average 50 on 32 cores). I suspected its fused AdamW,
but a profile gave the update 14 ms of 520, and showed `DistributedDataParallel.forward`. Accelerate wraps even one process
once `LOCAL_RANK` is set, and the adapter cannot stream such a model's gradients. Without the wrapper the ratio is 0.92, with
4 groups on an idle machine; the change was not timed alone. A test now counts the streamed gradients.
