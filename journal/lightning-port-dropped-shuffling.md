# The documented port of a Lightning script turned shuffling off

**Found by.** The model tester `tester-clients` (its find 2).

**Symptom.** A loader without `shuffle=True` on data sorted by class reached an accuracy of 0.25, and 0.97 under DDP.

**Cause.** Under DDP, Lightning gives every training loader a shuffling `DistributedSampler`. The strategy is not distributed during `setup_data`, so the sequential sampler stayed.

**Fix.** With `use_distributed_sampler` and several contributors in the job's first step, a sequential loader is shuffled. A custom batch sampler around a `SequentialSampler` is refused, since only a new instance could shuffle.
A job that has recorded the input `shuffle=False` keeps its order. That value is read like `world_size`, so a process that had to guess it before the service knew the job is restarted.
A job of 0.6.0 resumed in its order, also without the service's log.

**Not copied from DDP.** Lightning's wrapper also permutes the output of a program's own sampler, contrary to its docstring. Such a sampler keeps its order here.

**Cost.** That of `shuffle=True`.

**Tests.** The first four tests of `test_lightning_data.py`. The tests that compare a job with a sequential reference now pass `use_distributed_sampler=False`.
