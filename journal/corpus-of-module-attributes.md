# The corpus of module attributes, on real jobs

**Method.** The model testers' corpus ran through a PyTorch `Replica` and a real service, with one group, one core and 12 steps, of which two evaluate. Each program ran once without a stop, and once with orderly stops after steps 3, 5, 6 and 9.
A resume used a new model and a new service in the same Python process. Every saved gradient was compared with a plain loop's, within 0.1%. The held-out models had only one run, with a stop after step 5. The three Lightning programs were not run.

| Programs | Result |
|---|---|
| 70 of the 73 correct ones | They train and resume with the plain loop's gradients. `periodic_diagnostic` and `K65_guarded_assignment` were refused after the stop in step 5, until [scalars got their trial](statistic-refused-before-its-first-read.md). |
| BigBird | Its gradients differ from the plain loop's from step 1 on, also without a stop, as in the [earlier run](stale-read-trials.md). |
| RWKV | Refused after its first evaluation, in which it rescales its parameters outside the update. |
| Quantization-aware training | Its first forward pass resizes persistent buffers, and raises a `RuntimeError`, as with 0.6.0. It trains if one forward pass precedes the Replica. |
| 124 held-out models | All resume with the plain loop's gradients. 87 others fail in the plain loop with generic sizes. |
| 20 of the 21 that depend on their history | Refused before any wrong step. The change in step 1 is refused at the first resume, and the others also without a stop. |
| The counter with a threshold | Refused without a stop. With the stops it never reaches its threshold, and saves four wrong steps, which is the [documented limit](../docs/undeclared-state.md#what-is-not-detected). |

Under Accelerate, Lightning and the `Trainer`, four further programs with a counter, a best score or a flag were killed after steps 2 and 5, or after step 6. All 24 jobs ended with the plain result.

**The reset of a `"sum"` buffer stays open.** A contribution has only the buffer's final value, so a reset looks like a negative increment. Counting the prologue of `accumulate=True` once would
fix only that kind of loop, and change the result of a prologue that adds. A refusal of negative totals would be a guess. Neither was built.
