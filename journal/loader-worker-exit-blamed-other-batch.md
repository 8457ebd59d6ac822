# The exit of a loader worker crashed its member in another batch

**Found by.** Model testers.

**Symptom.** A sample that killed the worker that prefetched it was never quarantined. A preemption's SIGTERM to all
processes crashed the member instead of draining it.

**Cause.** torch's SIGCHLD handler raises in the training thread at once, and the service blames the batch in progress.
The exception of a wrongly forecast batch was raised in another batch too.

**Fix.** Workers are registered with that handler only while the loader waits for them. After a failure that may belong
to another batch, the loader starts new workers and loads the requested batch alone. A second failure is raised.

**Rejected.** A worker that ignores SIGTERM would hang its parent's exit, where `multiprocessing` terminates and joins it.

**Cost.** A stream's new worker reads the current pass again.

**Test.** `tests/torch_adapter/test_loader_failures.py`.
