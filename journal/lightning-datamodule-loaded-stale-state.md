# A DataModule loaded a stale state in every step

**Found by.** The model tester `tester-frameworks` (its find 1), as a regression of [saving that state](lightning-datamodule-state-was-lost.md).

**Symptom.** A count of samples that a DataModule derived from `global_step` was wrong from step 1. A state with `torch.get_rng_state()` exceeded the 4 KiB that a step may change, and no option helped.

**Cause.** The Replica reads and loads a state at several values of the counters and generators, so the live state always seemed to differ from the saved one.

**Fix.** Both hooks see counters of 0, as Lightning's own `load_state_dict` call does, and default generators with seed 0. The job restores those itself.
Storing the counters with the state was rejected, since every step would then change the entry. `stateless_datamodule=True` is the remedy for a state that cannot be saved, and gives the behavior of 0.6.0.

**Cost.** 0.24 ms per call of a hook on a loaded CPU, several times per step, only for a DataModule with `load_state_dict`. It was not measured on a device.

**Test.** `test_datamodule_state_may_follow_the_counters_and_generators`.
