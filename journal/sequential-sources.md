# Streams and samplers

The service issues batch indexes, and any group may get a failed group's index. An `IterableDataset` has no
random access, so 0.3.0 refused it. These options were compared by argument; only the last was built.

| Option | Problem |
|---|---|
| A part of the stream per group | A lost group's part is skipped, and a resize changes all parts. |
| The iterator's position in the state | Needs a `state_dict` that few sources have. Groups are at different positions, and a shuffle buffer exceeds the 64 KiB of small state. |
| One process serves batches | Another single point of failure, and all data crosses the links of the all-reduce. |
| Every rank reads everything, and counts | Chosen. Reading grows with the job's size, and a joiner starts from zero. |

Counting keeps the rule that a batch depends on its index alone, so quarantine, rollbacks and exports work
unchanged. Three details were needed:

- A source that draws while it is read must not share the step's generators, which are seeded per batch. The
  reader swaps in its own generator states.
- An index that is issued again lies behind the reader. A window of 16 steps, and at least 64 batches, avoids
  reading the pass again.
- A stream may divide itself among `DataLoader` workers, which changes its order, so it gets at most one.
  That was not enough. A shuffled `datasets` stream had another order in one worker than in none, and a stream
  that reads the worker's seed had another in each process. The reader now hides `get_worker_info()`.

Repeatability cannot be proven without reading the source twice. The loader compares the first 16 items of
two iterations and declares their digest as an input, which catches an unseeded shuffle or a split by rank.
