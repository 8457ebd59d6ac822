# What follows the backward pass

**Problem.** With the all-reduce overlapped, a step still took 1.024 times DDP's in bfloat16, 1.044 in
float32, 1.135 with 134M parameters and 1.13 for the transformer. In a trace, the gradient hooks took
34, 65 and 157 ms of the training thread in the first three cases. The second gradient hash took 4-10 ms,
the verification 9-14 ms (hidden behind the all-reduce's tail of 50-100 ms), and the hash of the new
weights 6-8 ms. The optimizer was the largest serial part.

## Options

**Copies on a side thread, Adam reading the mean in place, and native sums** were timed only together, in one
run: 0.988, 1.061, 1.123 and 1.125, so only bfloat16 clearly gained. The sums alone, on 8 operands
of 128 Ki values: float32 121 to 99 us, bfloat16 304 to 84, float16 2,444 to 302.

**torch's optimizer in 1 MiB blocks: reverted.** On 8 threads it was 2 to 5 times slower (251 against about
50 ms in float32, 805 against 390 with 134M parameters), since every operation hands over the GIL. On one
thread it gained 10-20%.

**A native Adam step: kept.** It makes one pass and releases the GIL once per MiB. It repeats each of torch's
roundings, so old update logs replay; switching to `fused=True` would not guarantee that. A probe in each
process falls back to torch if the bytes differ. One difference is known: a bfloat16 NaN always has the
encoding of torch's vector loop, where torch's scalar loop has another, so an old log whose state became NaN
may not replay. Alone, one run each:

| | bfloat16 | float32 | 134M | Transformer |
|---|---|---|---|---|
| CPU time on one thread, ms | 35 to 17 | 54 to 21 | | |
| One traced update in the job, ms | 66 to 28 | 174 to 43 | 513 to 168 | 42 to 14 |
| Over DDP | 0.988 to 0.967 | 1.061 to 0.946 | 1.123 to 0.904 | 1.125 to 1.078 |

In float32, 8 members move 28 bytes per parameter, 3.8 GB in 43 ms. That is 87 GB/s, above the 70 GB/s at
which this host hashes. The gain offsets the cost of verification and does not remove it: DDP with a fused
optimizer, which was not timed, would gain too.

**No heap trimming: kept.** The transformer's excess was first blamed on shared cores, but pinning left 1.125.
The training thread's counters showed 2,000 to 64,000 page faults a step (up to 251 ms of system time), against
DDP's 0 to 22,000 (74 ms), and each step waits for the slowest group. The probable cause is that the optimizer's
state is outside the heap, so nothing keeps glibc from trimming the freed activations. With `mallopt` alone there are
0 to 5,000 faults. The heap now stays at its peak, also during a heal. The alternating timing of this change was
void: on a contended host, steps took 2.45 to 5.13 s before and 3.36 to 3.63 s after.

## Result

Alternating runs, in seconds:

| | 3c83804 | 16d00a8 | DDP |
|---|---|---|---|
| bfloat16, 400 Mbit/s | 4.815, 4.906, 4.855 | 2.156, 2.146, 2.147 | 2.204, 2.204, 2.197 |
| float32, 800 Mbit/s | 3.548, 3.581, 3.543 | 2.245, 2.215, 2.218 | 2.249, 2.283, 2.220 |

The transformer gave 1.001 and 0.821; DDP's own step varied by 18% between those runs.

## The peer workload misses 235 ms

It takes 254 ms. In a trace, the computation took 201 ms and the benchmark's own update 28, which leaves 6.
The parameters are hashed after the update (16 ms) and after the computation (10 ms), and the all-reduce's tail takes 5.
Each hash reads 8 x 85 MiB on one host, at least 10 ms at 70 GB/s, so the roofline is about 249 ms. Neither hash can
overlap the computation, whose writes they detect. The goodput targets are missed for the same reason.
