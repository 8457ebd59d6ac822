# Verified copies

**Problem.** The service knew that a repair was needed, but not how many copies existed, so no command could wait for them and no status could show them.

**Design.** For each checkpoint that this term has written, `CopyLedger` keeps its placement and that of each later epoch's updates, and which of those holders have not failed since.
The count of the saved step is the minimum over the placements of the checkpoint that all members have synced. The retained checkpoints already had their verified holders.
The ledger replaced three counters by which a shrink tracked the same fact.

| Option | Result |
|---|---|
| Delay only the command's answer. | Rejected. Three concurrent drains can remove all holders of a retained chunk, whose processes would exit before anything was copied. |
| Delay only the release of the processes. | Not enough. A spare gets a position only after its machine has left, so the third copy of a job of three groups can be written only after the release. |
| Delay both, with the answer in the service. | Rejected. A new term forgets the command, and a repeated `drain` would then drain the replacement. |
| Delay the release in the service, and let the command then poll the status, as `resize` does. | Chosen. It survives restarts and takeovers, since a new term starts with no verified copy. |
| Delay the release after a signal too. | Rejected. The launcher kills its members after `--drain-timeout`, so programs would lose their cleanup, and the machine leaves anyway. |

`--force` waits for nothing, since it must also be the remedy for an incomplete checkpoint or a full disk, with which the copies never return.

A refusal of `cordon` for lack of a spare is repeated for 20 s. In a rolling maintenance, the next command otherwise races with the launcher of the previous machine.

**A wrong guess.** For a shrink, "as many copies as the epoch has holders" seemed equal to the old counters. The scenario `release-waits-for-a-repair` showed that it releases
the surplus groups while a remaining holder has lost its disk. A shrink therefore also requires that no holder of the ledger's placements has failed.
