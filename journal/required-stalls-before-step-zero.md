# The simulated operator refused required forces before step 0

Each stall has a pair of scenarios in `tests/scenarios/recovery/` with equal reports. In the first, continuing would lose saved steps.

**Seed 1876.** One of four groups never synced epoch 1, and another was lost. The operator took the empty disk as intact because it knew the epoch,
which every empty disk learns with the next proposal. It now requires the synced proposal or the entry.
Waiting for all syncs would not help: the silent group's proposal is dropped, and the job starts without it.
Scenarios: `empty-group-hides-the-first-steps`, `group-never-synced-the-first-epoch`.

**Seed 1000764.** Only one restarted disk refuted step 0, and an absent group had a missing chunk. The operator accepted that for later steps, from
an epoch record that cannot exist here. The service's stall reason also lacked `recover --force`, and now names it.
Scenarios: `absent-group-has-step-zero`, `absent-group-may-have-step-zero`.

**Seeds 1003745 and 1006729.** The same with two disks that look empty. Their scenarios end in `-beside-empty-disks`.

**Seed 1006224**, at a later step. The service crashed before any group had entered the forced epoch, so the next term again saw a restarted
bare majority. The operator allowed one force per restart of a member, and now also per restart of the service. Scenario: `service-crash-repeats-a-force`.

**Seed 1009415**, at a later step. The operator added the log's tie-break to an old disk's half vote, although the other two originals are a majority.
It now breaks only a tie of intact disks. `old-disk-breaks-no-tie` has the same reports and later steps.
