# TorchScript submodules and quantization observers crashed a job

**Found by.** The model tester `tester-clients3` (its finds 3 and 4). Release 0.6.0 crashed too.

**TorchScript.** The keys of a `ScriptModule`'s buffers are a list, from which the Replica and DiLoCo subtracted a set. Both now convert it.

**Observers.** After `prepare_qat`, the first forward pass resizes persistent buffers, and torch raised `Trying to resize storage that is not resizable`. The state's shapes are fixed when the Replica is created, so this stays unsupported.
The error is now a `ConfigurationError` that names the remedy, one forward pass before the Replica. Refusing empty buffers at the start was rejected, since an observer that never runs keeps them.

**Tests.** `test_model_with_a_torchscript_submodule_resumes` and `test_observer_that_resizes_its_buffers_is_refused_with_a_remedy`.
