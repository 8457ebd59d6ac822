# The head's checkpoint before a rollback

## Problem

A rollback drops the head from every memory, so it first writes a checkpoint if a repair is due. It
used the rule of a run's last checkpoint, which accepts min(3, `min_replicas`) writers. The simulator
found a job of three holders, one of them partitioned, whose rollback was dropped during that write.
The next commits named a checkpoint with two copies, although no disk was lost.

## Options

| Option | Result |
|---|---|
| Wait for three writers | Not built: a job at its minimum could never roll back. |
| Skip the write with fewer writers | Not built: if the absent holders have lost their disks, a failed rollback loses the head. |
| Write it, and let no commit name it | Chosen. The named checkpoint keeps its copies, and a heal already tries the head's checkpoint when the named one fails. |

The first guess was a missing repair request. A repair would only have shortened the time with two copies.
