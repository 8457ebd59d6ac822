# A job on copied directories continues under a new id

## Problem

If all directories of a job were copies, it resumed under its id. That is right after a move, but a restored backup then saves a second step N under that id. The reports of both cases are equal.
A model of the recovery also showed that fewer copies can drop a saved step, if they are exactly one step old.

## Options

| Option | Result |
|---|---|
| Require a force. | Rejected, since the documents promise that a moved job resumes. |
| Start a new generation, as a force does. | Rejected. A newer generation wins against every record of the originals, so their later steps would no longer stall the job as a conflict. |
| Assign a new id when the recovery completes. | Rejected. A moved job with no step left would have an id that no epoch records, and so could not upload. |
| Assign a new id in the first proposal. | Chosen. |

## Decision

If `min_replicas` or more reporting directories are copied files and no member is running, the next epoch has a new id, and the service records an incident. The proof is unchanged: every group must report,
and a later step on a disk, in a log or in the store stalls the job. Copies of which one is visibly older than the others now need a force too. Fewer copies refute no claimed step.

A directory whose only difference is its change time is exempt, since some container runtimes relabel a volume at each start. `cp -a` over the existing files has the same effect, so that restore keeps the id.

The new id broke two things that had relied on the old one. The final export kept the abandoned `final-step-N`, and a framework overwrote an abandoned output without keeping a copy. Both now compare lineages.

A run of CI found that the copy of a group outside the job counted too: seed 40000000029 gave an intact job with a minimum of one a new id. Such a group can form no epoch, so only the job's groups count now.
Only that seed shows it, in `test_reproducible_and_audited_seeds_keep_every_promise`. My two scripted scenarios also passed without the fix, so I discarded them.

`check_file_restore` in the simulator requires the new id, and `tests/scenarios/test_copied_disks.py` has the cases. A first form of that check failed in 4 of 40 seeds:
a simulated launcher outlives the power loss of its machine, and so vouches for the disks.
