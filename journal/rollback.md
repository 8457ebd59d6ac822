# Rolling back without a restart

## Problem

A finite but wrong gradient is saved like any other. Returning to an earlier step contradicts the promise that
the saved step never decreases, and a group that was away still has the later steps on its disk.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Order | Start the fork's epoch, and load afterwards. That abandons the parent even when the checkpoint is unreadable. | Load first, with the existing heal. Until the fork starts, the rollback is only in memory, so a new term returns to the parent. |
| Identity | Raise the generation, as a forced recovery does. A fork that only one service's log knows then outranks steps that the parent saved later. | An ordinary proposal in the parent's order, with a new job id. |
| List of restore points | The service's log, which may be lost. | Every group syncs it. |

Each rule has a file in `tests/scenarios/rollback/`, which failed when that rule was removed from the code.

## What the simulator added

| Defect | Fix |
|---|---|
| A fork saved steps on a checkpoint with one copy, because restore points are repaired later than the head. | The holders write it before the proposal. That adds one checkpoint write to each rollback; its duration is not measured. |
| The checkpoint that protects the head before a rollback became a restore point, and evicted the target. | No point is added during a rollback. |
| A learner's position in flight named the restore point, which its heal had already passed. | The rollback closes the learners' sessions. |
| A fork without its quorum was reported as still loading, so `recover --force` refused. | It is an unconfirmed epoch. |
