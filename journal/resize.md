# Resizing a running job

## Problem

The recovery's proofs count groups against the group count and `min_replicas`. While those were options of
the service, changing them could make two disjoint sets of groups each look like a proof.

## Options

| Option | Outcome |
|---|---|
| Restart the service with new options. | A service with the old options loses saved steps: after 3/2 becomes 5/3, groups 1 and 2 look like a proof while 0, 3 and 4 train. |
| Record the configuration, and let only the new quorum sync it. | After 5/3 becomes 2/2, groups 2 to 4 recover without having seen it. |
| Record it, and let the old and the new quorum sync one proposal. | Chosen. It is one epoch at a held boundary, so it aborts no attempt. |

The rules in `docs/protocol.md` come from a bounded model of terms, proposals and disks. Each has a file in
`tests/scenarios/resize/`, which failed when that rule was removed from the code.

## What the simulator added

The model has no data, and the simulator's first 15,000 seeds found no fork. They found these defects:

| Defect | Fix |
|---|---|
| A shrink adopted a step whose update only the removed groups held, and stalled for good. | An adopted step is saved before a resize. The old quorum is present anyway. |
| A run's end, or a drain during a shrink, declared disks free that held the only checkpoint. | Only an unneeded group is told that a resize removed it. |
| Surplus groups counted as writers of a last checkpoint, which then had one copy. | They do not count. |
| A standby ignored the votes of added groups that arrived before the vote that named the growth. | It sorts the votes. |
| A restored transfer named a source beyond the new group count, which crashed the service. | Sources are looked up among the reports. |
| A restarted service with stale options never released the removed groups. | It releases a surplus process that was a member. |

## What remains

Empty original groups and an empty service cannot tell a grown job from a first start. Requiring an explicit
creation would close that gap, but would add a step to every first start. Instead, one connection of an added
group prevents the new job, and a later one is refused with its data intact.
