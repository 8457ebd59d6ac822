# Peak memory at full size

Three groups of 2.5 GB peaked at 3.7 shards, and at 4.1 once the all-reduce kept its operands. `/proc/self/smaps` and
`mallinfo2` at each step showed where, in MiB of a shard of 2,400:

| Cause | MiB | Change |
|---|---|---|
| An ended all-reduce referenced its outputs, so a second update buffer was mapped | 802 | It releases them. |
| The heap grew in step 2 although 818 MiB were free: aligned allocations did not fit the old holes | 656 | It is trimmed after a step in which it grew by 128 MiB. |

Both together gave 3.47 shards instead of 4.06. The rest is the state and its saved copy (2), the program's gradient, its retained
copy and the update (1), the all-reduce's operands (0.22), the block sums (0.06), and Python with torch (0.17).

I first blamed the heap on the first step's deferred gradients and on Adam's first moments, which were both allocated
there. They now use mappings and their slots. The peak did not move (4.08 before; 4.07 and 4.17 after), because later gradients fragment the heap by themselves.

Not built: making `parameter.grad` a view of the retained copy would save a third, but a write to it would then corrupt a running all-reduce.
