# The disk of an incomplete group votes

## Problem

A group reported only once all its ranks had started. After a power loss, one dead machine therefore hid the intact disk of
its group's rank 0. Three groups of two machines stalled until a person forced a recovery, and so did a job of any size whose
service had lost its log. Regrouping does not help: it completes some groups by leaving others incomplete.

## Options

| Option | Outcome |
|---|---|
| Start rank 0's program alone. | Not built. Most programs block in `init_process_group` before they open their Replica. |
| Complete the groups one after another, and add up their reports. | Unsafe. A proof needs reports that hold at one instant. |
| Give the launcher an ordinary session with a flag. | Not built. Heals, checkpoints, drains and the status all treat a group that has reported as one that has processes, and each would need the flag. |
| Give the launcher a session of its own kind. | Chosen. Only the recovery, the proposal and the election know it. |

## Why the proofs hold

A voter does what a restarted leader does before it heals: it syncs a term, reports, confirms and syncs proposals, with the
same record files and the same functions in the service. A group has a voter or a leader and never both, and the voter holds
the directory's lock until the round starts. It omits what only the other ranks know, which is either evidence against a
claim, so that the step stays adopted, or concerns step 0. A disk without a commit therefore does not vote.

A launcher votes only in a stall, after 2 s, so a job that trains has no voters and an ordinary restart does not open the
directory twice.

## A hang at the start of the round

In a power cut of 70 machines, one rank 0 never started. Its launcher waited for the voter's tasks to end, and Python 3.11's
`asyncio.wait_for` drops a cancellation that coincides with its result. The voter now repeats the cancellation.
