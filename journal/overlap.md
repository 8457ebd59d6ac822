# Overlapping the all-reduce with the backward pass

**Problem.** A step took 2.14 times DDP's on 400 Mbit/s links: nothing overlapped, and bfloat16
travelled as float32.

**Order.** A fixed bucket order needs agreement, and one unused parameter blocks all later buckets.
Instead blocks have fixed boundaries and no order. A member starts the blocks that are ready, up to a
window, and also a ready block that a peer has started. Windows alone can deadlock, so a member whose
inputs are complete always runs the first unfinished block.

**The proof.** At first the last data block was withheld until the verification, which put up to 8 MiB
behind it. Now a separate block of three values is.

**Gradients that change after their hook.** Reentrant checkpointing of a shared layer runs a hook
twice. Searching the graph for checkpoints misses custom functions, and learning from the first step
misses dynamic graphs; neither was built. The adapter hashes each streamed gradient, compares at the
submission, and withdraws the parts if one differs. The attempt is then repeated with no new epoch,
and that tensor is never streamed again. The same withdrawal replaced a rule that mixed the parts of
two computations of one step.

**The GIL.** A native inner loop would help only the collective, while hashing and the commit round
also wait for the GIL. So the short switch interval that hashing already used now lasts for the
all-reduce too. docs/performance.md has the result.

**Gains.** The changes were measured together, not one by one. Over DDP's step, 2.14 became 1.024 in
bfloat16, 1.57 became 1.044 in float32, where only the overlap applies, 2.21 became 1.024 with a busy
host, and 1.62 became 1.135 at 5,000 Mbit/s; the earlier ratios are from another run. On loopback the peer
workload's step went only from 264, 270 and 266 ms to 254, 258 and 257 ms, on another host of the same
type (a later run took 265 ms), although its all-reduce takes 25 ms. The verification, the proof block, the update and the hash of
the new weights still follow the backward pass in series; serial-remainder.md covers that. Three
alternating runs of the bare all-reduce, before and after: 1.40 and 1.67 ms at 1 KiB, 25.1 and 24.9 ms at
16 MiB, 353 and 360 ms at 256 MiB.
