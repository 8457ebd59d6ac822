# Model check of early operands and of the repair of an interrupted all-reduce

## Problem

Two changes alter what an update can consist of, and a mistake in either gives a wrong update with equal checksums:
sending the operands of step s+1 before step s is saved, and finishing an all-reduce after a member has crashed.

## Options for the repair

1. **Joint adoption by the service.** Every rank reports its results and operands, the service decides whether they cover
   the update, and the new epoch names the reused gradients by id. It needs an adopted step without a checksum, ids with rules for
   restores and withdrawals, and reports that grow with groups, ranks and blocks.
2. **Finish the attempt inside the closing epoch.** Chosen. Survivors copy the missing results of the same attempt from each other,
   apply the update and acknowledge it. The existing rule then adopts it, since a survivor holds it. The service learns nothing new.

For the reuse of operands, gradient ids were replaced by digests: an owner keeps an operand only if the sender finds the same digest
in its current gradient. The new all-reduce is then an ordinary one whose transport omits bytes.

## Rules

1. Results are copied only within one epoch, attempt, step and phase.
2. A rank holds the update only with all results, those of the withheld block included. A group applies it only if all its ranks do.
3. A group applies no update after it has answered the closing directive.
4. An operand is reused only if its digest equals that of the sender's current gradient.
5. Before step s is saved, a member sends operands of s+1 but not its withheld block.
6. A gradient that early operands have overwritten is computed again if its step is repeated.

## Model

The exhaustive model of the commit path was extended. Each rank's all-reduce has two pieces: the bulk, which may be summed before any
verification, and the withheld block. A group obtains each piece from a running all-reduce, or copies it from any reachable peer at any time.
Ranks and groups therefore get different distances, and faults interleave with copies. Faults are those of the earlier model: crashes, lost disks,
partitions, service restarts, a second service, power loss, flipped weights and buffers, and false timeouts.

| Groups x ranks | Steps | Faults | Early operands | States without a violation |
|---|---|---|---|---|
| 3 x 1 | 1 | any 1 | no | 64,753 |
| 3 x 1 | 1 | any 2 of groups | no | 592,390 |
| 3 x 1, minimum 1 | 1 | 2 of crash, partition, flipped weight | no | 316,510 |
| 3 x 1 | 1 | 2 of crash, service restart | no | 962,969 |
| 4 x 1 | 1 | 2 crashes | no | 755,011 |
| 3 x 2 | 1 | any 1 of groups | no | 287,424 |
| 3 x 2 | 1 | 2 of crash, flipped weight | no | 4,713,946 |
| 3 x 1 | 2 | any 1; the same with minimum 1 | yes | 330,768; 158,585 |
| 3 x 1 | 2 | 2 of crash, timeout | yes | 471,436 |
| 3 x 1 | 2 | any 2 of groups | yes | 2,869,769 |
| 3 x 2 | 2 | any 1 | yes | 4,556,099 |

| Weakened rule | Shortest counterexample |
|---|---|
| 1: any attempt of the step | A crashes. C copies B's old sum, which contains A's gradient, into the new epoch's update of B and C. A wrong update is saved. |
| 1: any attempt of the epoch | A's weight flips, the bulk is summed, and A's verification fails. The next attempt copies that bulk and gets a valid withheld block. |
| 2: no withheld block | A's weight flips, the bulk is summed, and A crashes before its verification. The corrupt update is adopted. |
| 3 | B answers, copies the last piece and applies. The new epoch adopts nothing, so a survivor undoes an update. |
| 4: reuse by batch index | A's weight flips, it sends operands, restores and computes the same batch again. The old operands are summed. |
| 5: release before the commit | A weight flips during the speculative computation, which is never verified. |
| 6 | A applies and overwrites its gradient, a timeout starts the next attempt, and the operands of step 2 are summed into step 1. |

## Limits and wrong guesses

- The first run combined early operands with the earlier atomic all-reduce, and failed without any fault. There a slow group reads a finished
  peer's gradient. In reality a member finishes only after it has sent all its frames, so every case now uses the pieces.
- A mutation in which one complete rank suffices stalled the model through its own bookkeeping, and was dropped. The earlier `mixed_attempts` covers ranks.
- Rule 4 is modelled by its effect, with a digest that never collides. Slices, topologies, frames and the order of operations are not modelled.
