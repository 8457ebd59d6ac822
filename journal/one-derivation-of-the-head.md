# One derivation of the job's head

## Problem

The recovery, the offline export and the store each derived the job's last saved step from raw records, with their own filters. Model testers found nine bugs in the differences.
The export let replaced directories refute a step, and the store compared steps by their numbers.

## Options

| Option | Result |
|---|---|
| Patch each filter. | Rejected. The export already lacked four rules of the recovery, and would miss the next one. |
| Run the service's state machine inside the export, as a standby's rehearsal does. | Rejected. `checkpoint` is below `quorum` in the import layers, and a proof's stall is of no use to an export. |
| Extract the pure part. | Chosen. |

## Decision

The package `recovery` has no state. `head.derive_head` maps reports and service logs to the newest epoch, the last commit, the open proposals and the claimed step. `claims` weighs each disk as evidence,
and `ancestry` decides whether a history has a commit. The service calls them with its reports. The export builds the same reports from directories. The store compares an upload with the same `JobHead`,
by the step's checksums and the ancestry that disks are compared by.

The proofs stay in the service. An export warns where a recovery would wait.

The export also reads any service log in its directories, from a temporary copy, since SQLite changes the files that it opens. The launcher's checks read only the members' directories,
because they ask what those can rebuild.

No step does more work. A service with a store compares its newest upload with its head in each advance, which takes a few comparisons of tuples.
