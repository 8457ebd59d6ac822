# The schedule keeps a stream on few groups

**Problem.** A step's batches went to the groups in ascending runs. Unless the stream count S was a multiple of the step's batch count N, every group
got batches of every stream, and read the other groups' batches in between. With S = 16, N = 12 and 4 groups, each item was read 3.1 times.
Without a fixed global batch, N is the number of groups that are up, so one fault had the same effect.

A reader never skips more than its stream holds, so the reads per item are at most the pairs of a group and a stream, divided by S.

| Option | Outcome |
|---|---|
| Refuse an S that is no multiple of N. | Rejected. The cursors' table holds about 900 streams, so a job with N = 1,024 could have none. It also cannot cover a fault without a fixed global batch. |
| A cursor for every batch | Rejected. An update has 4 KiB for cursors, and Hugging Face's resume reads from the start of a file. |
| Give each stream one group. | Rejected. The lists would differ in length in most steps. |
| Permute each step's batches, and keep the lists' lengths. | Chosen. A loader declares S as an input, and the schedule records it. |

**The permutation.** A step covers N consecutive streams on a cycle of S. For S ≥ N, stream `s` takes slot `s % N`. The last `S % N` streams take the
free slots, which are again consecutive on a cycle, so the same function assigns them. For S < N, the batches are sorted by a multiplicative hash of
their stream, under which the streams that have one more batch in this step are spread evenly.

| Order | Range that was enumerated | Most pairs per stream |
|---|---|---|
| Slots, with one batch per group | All N ≤ S < 90 | 1.98 |
| Hash, with S groups | S < 50, and every third N below 3 S | 3.0 |
| Hash, with S / 2 groups | The same | 1.98 |
| Hash, with S / 4 groups | The same | 1.5 |

No order helps with fewer streams than groups. That is not refused, since torchtitan's configuration without a global batch size has one stream, and a
resize changes the group count. A process that reads over twice what it uses logs a warning.

A reader used to be closed after 8 idle rounds. Reopening it reads from a cursor that may be 16 batches and a shuffle window old, so the limit is now that distance.

**Not covered.** The explicit rows after an epoch change are in ascending order, and the slots of a group change with the group count. Each costs one seek per stream.

**Test.** `tests/protocol/test_stream_affinity.py`.
