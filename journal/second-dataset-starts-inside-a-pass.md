# The loader of a second dataset starts inside a pass

**Found by.** The model tester `adapter-programs`.

**Symptom.** After 50 steps on one dataset, 100 steps on a second one of 100 batches had 603 of its 800 samples.

**Cause.** A batch depends on its index alone, and the indexes are the job's. The stage gets half of one permutation and half of the next.

**Open.** Only the program knows whether a new loader should restart or continue. These were considered:

| Option | Problem |
|---|---|
| Start a loader of another dataset object at batch 0 | A program that rebuilds its dataset for each loop, as for another transform, would train on the first batches every time. A job of 0.4.0 that resumes in such a stage would repeat samples. |
| Do so only for another length | A growing dataset would restart too. The offset and the earlier stage's pending indexes would be new state, on which `load_batch(index)` and exports would depend. |
| Refuse a later loader that starts inside a pass | Such stages are documented, and the index at which one starts depends on faults. |

**Failed attempt.** 8a82878 built the second option: the state had a position for each shuffled order, and the first step on another
loader mapped the job's unconsumed indexes to it. The second dataset's epoch then had all its samples. It was withdrawn, since the model
tester `loader-check` found four silent regressions:

- A growing dataset began a new pass in each loop, so 3,951 of 6,000 samples were distinct.
- After a rollback to before the stage, `--skip-batches` skipped other samples, and 20 of 24 excluded ones were trained.
- `load_batch` on an earlier loader differed after a kill.
- A job that continued from an export without the optimizer repeated samples.

Nor could it fix a stream or a dataset of equal length, which looks like the first one with another transform.

**Test.** An expected failure in `tests/torch_adapter/test_loaders_per_epoch.py`.

**Later decision, which closes the open case and its expected failure.** The third option was chosen. The error names the offset that aligns the loader, and `allow_partial_pass=True` accepts the position.
