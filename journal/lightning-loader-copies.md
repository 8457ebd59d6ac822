# A loader's copies of a DataModule's state are tracked

**Found by.** The model tester `tester-checks`. These are the remainders of [a kept value](lightning-loader-kept-initial-state.md) and of [a detached dataset](lightning-load-detached-dataset.md).

**Symptom.** After a resume, a dataset kept the initial `offset` that it had copied, or a replaced dict behind a `Subset`, and trained on it without a warning.

**Cause.** Lightning builds the loader before the job loads its state. The check saw only the dataset's direct attributes.

| Option | Outcome |
|---|---|
| Call `train_dataloader()` again after the load. | Rejected by analysis. It fixes neither test, since both build the dataset in the constructor. A loader that skips `self.consumed` samples, or takes its seed from a saved epoch, would leave the job's sample order. |
| Save a digest of the loader's attributes, and refuse a difference. | Rejected. Read counters and cached shards differ between correct processes. |
| Assign the saved value to the copy. | Rejected. A setter may also rebuild a table, and half of a change [has read wrong samples before](loader-revert-read-other-samples.md). |
| Record which values follow an entry, and refuse one that nothing updates after a load. | Chosen. |

**Fix.** Each step saves the pairs of a loader's value and an entry that were equal at the start, and have changed to the same value. After a discontinuity, a value is refused before the next batch if it differs from its entry, and neither the repeated hooks nor a load of a batch have changed it.
The check of replaced objects now searches the dataset, the collator and the samplers. Correcting `load_state_dict` resumes the job with exact weights.

**Cost.** Each step reads the state once more, and searches the loader: 20 µs for a `Subset` of a `TensorDataset`, and 657 to 795 µs for a dataset with 64 lists of 64 numbers (`timeit`, three times 1,000 calls). Searching those lists' items too took 2.6 to 5.3 ms on loaded cores. A DataModule without `load_state_dict` pays nothing.

**Open.** A value that derives from an entry without being equal to it looks like an unrelated attribute. The first resume of a job of 0.6.0 has no pairs.

**Tests.** `tests/frameworks/test_lightning_datamodule_loads.py`, with an expected failure for a derived value.
