# A fixed global batch

**Problem.** A kill shrank a step and moved its batch to a later one, so the final weights depended on the faults. `--contributors`
kept the size only while a spare was left, and allowed neither accumulation nor a ramp.

**Decision.** The schedule has a batch count per step, a share per group and an explicit list for the first unsaved step. The contributor
limit is the case of lists of one, and its branches are gone from the elastic planner.

| Question | Options | Choice |
|---|---|---|
| How does a mean over groups become one over batches? | Scale each sum by groups / N, which makes a retained sum stale when the group count changes. Use the weight tensor, which changes the layout and costs a pass at each apply. Pass N to the all-reduce as its divisor. | The divisor. Weights, metrics and flags need no change, and the mean is rounded once. |
| Who decides that a sum is kept? | Each rank, or the leader. | The leader, from its last request id, so all ranks agree. |
| Which batch of a list has failed? | One message per batch, which is 512 per step. Bisection by deferring suspects, which reorders good batches after two kills in one step. Isolation. | The batches of a failed list are computed singly in the same step, and only then does the leader name each to the service. |
| How do speeds change the lists? | A revision, or an epoch change. | An epoch change at a held boundary. A revision is safe only while a member withholds a rejected gradient. |

**Wrong guesses.**

- Isolating a *hung* list in its step made the simulator miss P5 in 8 of 173 seeds, together with the next two points: two job-wide hangs
  take 80 s. A hung list now moves to later steps whole.
- A hung batch was retried in the row after the restart, where the service knows no usual computation time and needs 40 s instead of 3 s.
- A batch's quarantine ended the avoidance of its neighbors in that step.
- The probe that reveals the divisor to summed buffers depended on the group alone. Two batches of one group then gave divisor 1.
- Yielding a framework's step once per batch looked free, since an abort does the same. It repeats the previous step's hooks with zero
  gradients, in 20 of 60 fault-free steps, as a model reviewer found. The frameworks now refuse N above `min_replicas`.

After these fixes, 680 simulator seeds with a fixed batch passed.

**Tests.** `test_fixed_batch.py` in `tests/protocol`, `scenarios`, `torch_adapter` and `frameworks`, and `tests/member/test_accumulation.py`.
