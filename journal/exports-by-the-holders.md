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

## Where the bytes and the time go

`benchmarks/upload_cost.py --transfer export` has 6 groups, 120 MiB of state and saturated links of 100 Mbit/s. Its file server records each request. These are six exports with one rank per link.

| Phase | Traffic of the export | Duration | The link's other direction |
|---|---|---|---|
| The command starts, and the checkpoint is written. | Only manifests and headers | 0.9 to 1.8 s | |
| From the first write request to the last | 120.0 MiB, of which each link sends 20 | 2.4 to 3.5 s | It idles while the all-reduce waits for the sending one. |
| The last writes end, and the next round starts. | At most four chunks per holder | 0.2 to 0.7 s | |
| From the first read request to the last | 120.0 MiB, of which each link receives 20 | 2.0 to 3.3 s | It idles likewise. |
| The last reads end, the directory is renamed, and the measured step ends. | At most four chunks per holder | 1.3 to 1.9 s | |

No byte is sent twice. A link needs 1.69 s for 20 MiB, and the all-reduce needs both directions, so two rounds that do not overlap have a limit of 3.38 s. The job lost 3.1 to 3.4 s. The target, the bytes'
share of the link plus 2 points, allows about 1.85 s. No pacing can reach that; only an overlap of reads and writes can.

| Option | Result |
|---|---|
| Read each chunk back beside the later writes, without a second round | An experiment lost 1.93, 1.76 and 1.90 s, or 3.9, 1.2 and 3.6 points above the share. That confirms the cause. It was rejected, since it misses a stale block that is written after the read. |
| The same, with marker bytes at both ends of a holder's range that are written between each chunk's write and its read, and checked in a second round | Rejected untried. It finds every stale block that was read atomically, but not one whose middle was read before its ends. |
| Skip the second round on file systems that are known to write exact byte ranges | Rejected untried. It guesses from the type of the mount, and no such mount was available for a test. |
| Slow the reads until they cost under 2 points | Rejected. The job loses the same seconds, and the export takes 85 s. |
| Ranks that share a link write in successive rounds, and each verifies in the round after its write | Chosen. Each rank has its own file, so every byte is still read after all writes to that file. The limit is 1 + 1/R times the share. |

Old and new code alternated three times on 32 AMD EPYC cores, with two transfers per job and four jobs at a time. Each cell has all six transfers.

| Ranks per link | Limit | Seconds lost before | After | Points above the share before | After |
|---|---|---|---|---|---|
| 1, whose rounds are unchanged | 3.38 s | 3.20, 3.24, 3.25, 3.35, 3.11, 3.37 | 3.03, 2.88, 3.03, 2.46, 3.29, 3.20 | 16, 16, 19, 22, 15, 20 | 14, 12, 15, 8, 17, 17 |
| 2 | 2.54 s | 3.40, 3.45, 3.22, 3.07, 3.41, 3.06 | 2.43, 2.41, 2.24, 1.87, 2.48, 2.26 | 22, 22, 22, 18, 21, 18 | 11, 10, 7, 2, 9, 7 |
| 8 | 1.90 s | 4.03, 3.59, 3.53, 3.85, 3.99, 4.00 | 1.73, 1.95, 1.92, 2.12, 2.11, 1.87 | 30, 26, 27, 35, 34, 34 | 0.4, 3.2, 2.1, 4.7, 4.9, 2.0 |
| An upload, which is unchanged | 1.69 s | 1.91, 1.68, 1.81, 2.04, 2.08, 1.78 | 1.78, 1.84, 1.56, 1.82, 1.56, 1.97 | 3.4, -0.1, 2.3, 6.5, 6.6, 1.5 | 1.4, 2.5, -2.2, 2.5, -2.3, 4.8 |

The limit assumes a link that is always busy. Losses below it are possible because a steady step takes 0.46 to 0.58 s, of which its bytes need 0.44 s. The unchanged rows show the noise.

**The cost.** With 8 ranks per link, an export on saturated links takes 7.9 to 10.8 s instead of 6.1 to 7.7 s. With links of 40 Gbit/s, 3 groups of 8 ranks on 12 cores and 640 MiB in a memory file system, the writes and
reads took 2.2, 2.4 and 1.9 s instead of 1.6, 1.9 and 1.6 s, and the job lost 0.6, 0.4 and 0.3 s instead of 0.3, 0.2 and 0.4 s. Only two ranks of a link work at a time, so that difference can be larger where
every rank has its own cores and the file system is faster than one process.

**What stands in the way.** With one rank per link, the export is at its limit of twice the share, and loses a mean of 16 points above the share, where the target is 2. Meeting that needs either a weaker verification or a file per holder, which readers
of `rank-N.safetensors` would not load. An export of an upload on another machine costs the job only that upload. The uploads met the target in 5 of these 12 transfers, with a mean of 2.2 points.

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
