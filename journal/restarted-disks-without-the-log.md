# Restarted disks are no proof without the proposing log

**Problem.** Block-level copies of disks are not detected. Expected failures showed lost steps after one old disk beside empty ones, two old
disks beside an absent holder, and a cloned service disk. Earlier entries accepted them, because a legal execution sends the same reports.
That rules out resuming in both executions, but not stalling in both.

| Rule | Closes | Cost |
|---|---|---|
| Without the log that proposed the newest epoch, a recovery counts no restarted disk unless all are intact. | Any number of old disks beside absent or empty ones | A power loss that takes both the log and a group's disk or machine needs `recover --force`. |
| A claim from such a recovery has `is_log_missing`, and restarted disks refute it only as detected copies do. | Two old disks that drop the newest step, also after a force | An incomplete update waits for its absent holders. |
| Only the process that proposed an epoch breaks a tie. The process outlasts a term, so this stalls less than a rule on terms. | The fork on a cloned service disk | Losing half of the disks needs a force if the service has restarted since the last epoch change. |
| Every claim binds its checksum. This deletes the count of confirmations. | A step saved again by another `apply_update` | A corrupt acknowledgement that nobody refutes needs a force. |
| A rollback or generation that only the service's log has is a conflict. | A standby that repeats an abandoned rollback | That standby must be emptied. |

A log with the right `log_id` that lacks the newest epoch is an old copy, so it gets a new id when it adopts that epoch.

**Wrong guess.** Four tests were expected to need a change. About 40 scenarios did, since many lose the log only to hide a commit. They keep
their faults, and `force-unproven` now requires the stall, and that the force keeps every saved step.

**Rejected untried.** Listing the parent's terms in each fork would reveal an abandoned rollback only after the restored job has saved a step.
Discarding a standby's log automatically would destroy the only evidence against old disks.

## What remains

| Loss | Equal reports follow from | A refusal would stall |
|---|---|---|
| Old copies of all disks of the newest steps, with every group present | A total power loss | Every cold start |
| A snapshot with memory | A pause | Every takeover with running members |
| Originals that copies have replaced reach another service | The loss of the service's machine | Every takeover with running members |
| An old or superseded proposing log, beside old disks and absent or empty holders | A power loss after which a machine is absent or empty | Every such cold start |

The last refusal is possible. It was rejected because a large job has an absent machine after nearly every power loss, so P5 would never hold
for it, and a routine force protects nothing. `tests/scenarios/test_known_losses.py` keeps expected failures for these limits.

Staggered drains leave two copies because `min_replicas=2` permits that epoch: a refusal of the drain would not prevent the same epoch after a crash.
A stuck bit in an epoch of one group gives equal results on the only machine. Both are refused by a higher `--min-replicas`.

**Tests.** `test_undetected_copies.py`, `test_abandoned_standby_log.py` and `test_late_acknowledgements.py` in `tests/scenarios`.
