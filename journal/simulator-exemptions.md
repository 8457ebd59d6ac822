# What the simulator may exempt

At 1c7522d, 464 of 100,000 seeds ended as unrecoverable and 12 with a history loss, and none counted as a
failure. A review compared each exemption with the limits in docs/guarantees.md.

| Exemption | Why it was too wide | Now |
|---|---|---|
| Lost disks | Losses and small epochs counted for the whole seed, and one group counted twice. After one epoch of one group, no disk was lost again and one copy of old data sufficed. | They count until a checkpoint has repaired them, which must happen. |
| Few writers of a checkpoint | Any started checkpoint lowered the promise. | Only a run's last one does. |
| Unrecoverable | The service's status said whether a group held the step, and a missing chunk needed no cause. | No memory reaches the step, and the lost disks held all promised copies. |
| History loss | It began at a recovery, and excused every later violation, even a stall. | It begins with an epoch, and excuses a second value of a step, a reused number or a refusal. |
| Forced recovery | Any destroyed group permitted it. | `min_replicas` disks are empty, or P7 is exceeded. |
| Reused epoch number | Any `min_replicas` losses permitted it. | The lost disks had synced that epoch. |
| Corrupt acknowledgement | An intact one could survive beside it. | None does. |
| A step that is saved again | Only its value was checked. | Its acknowledgements, batches and copies are too. |
| A finite job | Skipped batches were not checked. | Its pending batches are exactly the unused ones. |

## Wrong guesses

Ending a repair at the first record of its checkpoint gave 6 false failures in 920 seeds. A snapshot can be
written twice, the record does not say which write is complete, and the next update may predate the loss.
The simulator now counts the copies in that case.

## Mutations

Each of 15 mutations of the product ran on up to 400 seeds.

| Promise | Mutations, with the first failing seed |
|---|---|
| P1 | Commit without one acknowledgement (0); recovery ignores acknowledgements (8); `try_commit` ignores a second result (none). |
| P2 | Verification ignored (69); a learner admitted one step behind (1). |
| P3 | The fence ignores epoch and attempt (193); a leader accepts an old term (10). |
| P4 | An epoch starts with open transfers (1). |
| P7 | Acknowledgement not synced (0); one update deleted early (0); a partial checkpoint counts (67); no repair after an epoch change (1), or when an epoch grows (1). |
| P8 | Returned batches dropped (1) or issued twice (14). |

Both repair mutations passed 400 seeds of 1c7522d. The old term passed until a check of the synced term was
added. The survivor fails the scripted `test_step_is_not_saved_by_a_majority_beside_another_result`.

## Still taken from the product

Version 0.5.0 exempts no history loss. The simulated operator still reads an epoch's claims to recognize a corrupt
acknowledgement, or a step that only one restarted group refutes.

## Bounds on the operator

Any destroyed disks beyond P7 permitted any forced recovery, any number of times, and an added group counted as a lost disk. Each kind of
stall now needs its own cause, an admitted disk is lost only by an injected fault, and a second force without a restart fails the seed. A superseded term's
refusal was never checked; it now fails once that term saves a step, which would end the process.

Seed 700180 was a documented stall: no running group knew that a resize had saved a step, so the previous configuration's quorum applied.

A model that reviewed these bounds found two new excuses. A restored disk counted as lost beside the one disk that may be old, and an
exclusive service needed a majority. Both are removed (`test_operator_excuses_*` in `tests/simulator/test_invariants.py`).

## False failures at d65e36f

| Seeds | What the simulator demanded | Now |
|---|---|---|
| 1026135, 1009210, 1012651 | A proof from a disk that only an epoch admitted whose start no running disk or log records. It equals an empty disk beside a dropped proposal. | That disk counts for earlier epochs only if the start is recorded. |
| 1027930 | A proof from three restarted groups of five, beside one absent group and one old disk. The product also distrusts one member of each proposal. One old disk does not require that, but it is the documented stall of a restarted bare majority, and the proof was not weakened. | An old disk outside a record's members does not vouch for those. |
| 1034123, 1029845, 1017756 | A step within 60 s, although four required forces each waited 15 s for the simulated operator. | The second to ninth force of one wait each add 15 s. |
| 1028820, 1050347 | An answer from a service that another one had displaced. | An operation follows the active service. After a takeover, a drain needs only its clean exit. |

The first two rows are cases in `tests/scenarios/test_required_stalls.py`.

The last two changes also passed real defects, and were withdrawn (`tests/simulator/test_mutations.py`). Forces extend no timeout, so a rare seed that
needs four of them fails again. An unanswered drain passes only if the next service reports the group as drained, which is what the command requires.
Of about 4,200 seeds, 2481 and 10000000290 then failed. In both, a group without a launcher crashes repeatedly beside lost groups, and each restart needs a force, which is a known issue.

## Seeds that fail for the simulator's reasons

At f39ee6f, two seeds report a stall that the simulator should have classed as unrecoverable. Its checks are unchanged.

| Seed | Cause |
|---|---|
| 1075245 | With `min_replicas=1`, the disks of single-group epochs were lost, so a forced recovery has no data. |
| 1079563 | The only group saved a flipped bit. A simulated member applies an update once, while a real one would have applied it twice. |
