# A DataModule's load detached its dataset

**Found by.** The model tester `tester-checks` (its find 8). It is a regression from 0.6.0.

**Symptom.** A dataset shared the DataModule's dict `curriculum`, and `load_state_dict` assigned a new one. Without a fault, five epochs trained on the levels 1, 2, 2, 2, 2 instead of 1 to 5.

**Cause.** The Replica undoes a step's change of `state=` at the submission, and loads it again in the update. Both loads called the program's hook, which Lightning calls only before it builds the loaders.

**Open.** The refusal sees only the dataset's public numbers, and the containers that are its direct attributes. The hook is still called without a fault if a batch changes the state and its step repeats, in a start hook's trial, around a speculative job's `on_saved`, and when `fit()` ends.

**Fix.** `DeferredLoads` keeps only the last load of a submission or of a wait for a commit. It is applied before the program's next code, and only if it differs from the DataModule's state.
After a real load, a dataset that holds a replaced object with other contents is refused. An in-place load then resumes the job.

**Rejected.** A first draft loaded directly inside updates, but an update that is repeated as a check returns to the previous state first. By analysis, copying the loaded values into the old objects would corrupt `self.current = self.levels[2]`. Restoring the old attributes would break a hook that also assigns the dataset's.

**Cost.** After a load has replaced a shared container, each step encodes it twice. That was not measured.

**Tests.** `test_lightning_datamodule_loads.py`.
