# A service crash in a large growth stalled the job

The model tester `proofs-check` killed the service while it proposed a growth from three to seven groups. All groups ran, but the
job waited for `recover --force`. Version 0.4.0 resumed.

**Cause.** The proposal needed a proof in its own size, in which the four added groups counted as lost disks.

**Fix.** One member that has not entered a proposed resize shows that it has saved no step, so its successors needed the old
quorum. That member is now the proposal's proof and quorum. If the epoch has started, a member that has synced its proposal counts as if it
had entered it: it is the same disk, and has forgotten no later promise.

**Rejected.** Waiving a started epoch's quorum in the same way hides its successors from a recovery that knows an earlier commit of that size.

**Two more causes.** The next proposal replaced the started one on the added groups' disks, so a second crash made them empty. They now keep it until
they enter an epoch (`two-service-crashes-in-a-growth`). With a minority as its minimum, the epoch could start before they had synced it, and
now waits for them (`power-loss-before-added-groups-sync`). A disk with only the proposal of epoch 1 also counted as empty
(`recovery/first-proposal-is-no-empty-disk`).

**Tests.** `service-crash-after-a-growth-proposal`, `service-crash-before-a-growth-is-announced`, `member-refutes-a-started-growth` and
`proposed-proof` in `tests/scenarios/resize/`.
