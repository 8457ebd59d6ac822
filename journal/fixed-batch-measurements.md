# The fixed global batch and the streams, measured end to end

**Problem.** Unit tests covered each part, but no job had measured a joiner's load at step 10,000, the reads per item, or the step in which a
group exits. `benchmarks/stream_jobs.py` and `benchmarks/fixed_batch.py` now do. The results are in docs/global-batch.md and docs/data.md.

| Finding | Cause | Decision |
|---|---|---|
| The checker reported P6 for every NumPy job with a `StreamLoader`, and for every job whose lists were rebalanced. | Both start an epoch of the same processes, by design. | It accepts such an epoch only if the record's inputs or shares differ. It does not read the service's stated cause. |
| The NumPy loader refused a `StatefulDataLoader` as unrepeatable. | Its digest was a pickle, and a tensor's pickle contains an address. | Tensors are compared by value. |
| With 16 streams and 12 batches per step, each item was read 3.08 times, without a warning. | The warning's limit was 4. | The limit is 2. |

The schedule now [keeps each stream on few groups](stream-affinity.md), for any stream count.

**Wrong measurements.** Timed by `on_saved`, the step of an exit seemed to take 0.45 s, which is less than a step without a fault, probably because the callback
of the step before was delayed. It is now timed by the submissions. Six joins of one group also triggered the service's backoff, and the job
ended before the last one, so the benchmark disables the backoff.

**Worse runs.** The documented step times are from a machine with a load average of 10. At 30 to 90, two runs gave the following.

| Gradient | All groups | One absent | Step of the exit (one run) | Reproducible | Audited |
|---|---|---|---|---|---|
| 1 MB | 0.85 to 0.89 s | 1.13 to 1.17 s | 1.14 to 1.17 s | 0.84 to 0.85 s | 0.93 to 0.96 s |
| 32 MB | 1.00 to 1.01 s | 1.23 to 1.38 s | 1.33 to 1.39 s | 0.99 to 1.29 s | 1.03 to 1.12 s |

**The step without a group seemed marginal with 32 MB.** Its limit had counted a batch as its sleep of 0.1 s. A batch also takes 3 ms to add to the sum, as it does
without a fault, so the benchmark now measures it. The steps after an exit took 0.989 to 0.996 of that limit in six runs. The step of the exit itself took 1.014, 1.058,
1.022, 1.021, 1.020 and 1.027. It computes the lost batches singly, and each of its three earlier submissions copies the sum and verifies the state for 8 to 11 ms.
Omitting those copies needs a leader that never reduces such a sum, and still a pass that finds values that are not finite. That would gain about 1% of one step per fault, and was not built.
