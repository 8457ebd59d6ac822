# The holders write an export

**Problem.** One process fetched each rank in turn over the link of a member, whose all-reduce then delayed every group. In `benchmarks/upload_cost.py`, it cost up to 67% of the throughput.

| Option | Result |
|---|---|
| Upload the step, and let the exporter read it from the store | Rejected untried for periodic exports: the whole state still crosses the exporter's link. `export --checkpoint-url` does it on another machine. |
| Each holder writes its chunks into the safetensors files | Chosen. It shares the assignment and the pacing of uploads, and the files are byte for byte those of one writer. |

A holder opens only an existing file whose header names its state. A directory that is not shared therefore fails at once, and the exporter fetches as before, without an option.

Some mounts let one machine's write replace another's. The holders therefore verify in a second round, after all have written. A holder that was replaced may write late, which is harmless only because its bytes
are the same.

With a modelled network file system on saturated links, an export costs 3.6 to 4.2 s where one holder's share is 1.69 s, since the two rounds do not overlap. Checking only the edges between
two holders' ranges would halve that, but a mount that writes back a stale block can lose bytes anywhere in that block, whose size is unknown.

Another form was rejected by reasoning: read each chunk back beside the later writes, as an upload does, and check only the first and last nonzero byte of each written range in the second round. A stale block
contains another holder's bytes, so it covers a prefix or a suffix of the range, whatever its size. But a block that was read while the range's write was in flight can have both ends and lack the middle, and its
write-back can follow the first read. Only a read of every byte after every write excludes that, so the second round stays.

## Weights-only and transposed exports

Both were first left to the fetching exporter.

| Problem | Option | Result |
|---|---|---|
| The weights' checksum was one hash of all of them. | The exporter reads the finished file. | Rejected untried: all weights cross one link again, and the hash would cover whatever the file has. |
| | The holders return digests. | Rejected untried: it needs fields in three messages. |
| | A hash of the manifest's chunk digests (format 5) | Chosen. The exporter fetches only the first and last chunk of each rank's weights. |
| A chunk of a transposed tensor is scattered over the file. | Strided writes | Rejected untried: many machines would write a few bytes each to the same page. |
| | Store the memory order. | Rejected: other safetensors readers would get wrong tensors. |
| | Transpose in the file, in a later round. | Rejected: a late writer would undo it. |
| | Each block is written with the chunk in which it ends. | Chosen. Chunks that the next holder needs go through a staging file, and are verified when read, so late writes stay harmless. |

The weights are contiguous, so they are the first copy of only some stripes. A weights-only export therefore takes as long as a whole one on those holders' links. Spreading it over all three copies
would leave a failed holder's work without a holder that has all of it.
