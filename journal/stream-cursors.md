# Cursors of stateful streams

**Problem.** Every rank read the whole stream, and a joiner read it from its start, so a restarted group could stay behind for good.

**Decision.** Batch `b` is entry `b // S` of stream `b % S`. The schedule alone decides what is consumed, and a cursor only shortens a seek.
A wrong or missing cursor can therefore cost time, but no sample.

| Where the cursors live | Outcome |
|---|---|
| A state tensor of their own | Rejected. It changes the layout of stored jobs, and a loader is created after the Replica. |
| The JSON of the small state | Rejected. Proposals are compressed against its last 32 KiB, which the cursors would fill. |
| A side channel between members | Rejected. A resume on new machines would have none. |
| The unused end of the small state's array | Chosen. It is zero in stored jobs, and exports carry it. |

Every PyTorch update has 4 KiB of slots, since a layout cannot grow when a later loop creates a stream. The all-reduce keeps the largest
string of each piece, so every piece begins with the cursor's age and stream, and one contributor wins a whole slot.
Refreshing by step number was rejected on paper: with S = 2N, half of the streams occur only in odd steps and never get their turn.

**Wrong guess.** A trial resume was expected to reveal Hugging Face's shuffle buffer. In datasets 5.3.0, with 10,000 rows and a buffer of
1,000, resumes at rows 1 to 200 were exact, and those at 900, 1,100 and 2,345 differed in their first row. So that buffer is refused by its
type, and each cursor has a digest of the items that follow it. After a mismatch the stream is read from its start, which tells a lossy
resume from changed data. `buffer_size=1` was exact at all nine positions.

**Test.** `tests/torch_adapter/test_stateful_streams.py`.
