# A coincidence counted as an outdated copy of a DataModule's state

**Found by.** The model tester `tester-batch6`. It was a regression of 0a16f91f.

**Symptom.** A dataset's flag for odd epochs, or its statistic, went from 0 to 1, as did the DataModule's `epoch`. The resume was refused.

**Cause.** `LoaderCopies` infers copies from equal changes, and ignored evidence against a pair.

**Fix.** A value is no copy once it has changed to something that no entry has, or if a hook changes its entry after the load and leaves the value alone. Both of the tester's cases then resumed to the fault-free weights.

**Cost.** The loader's values are read in every step. A real copy is missed if a start hook changes its entry and only a later hook assigns it.

**Open.** A coincidence without such evidence is still refused. The check stays, since it prevents silently wrong training.

**Tests.** The two `*_is_no_copy` in `tests/frameworks/test_lightning_datamodule_loads.py`. The second has the expected failure.
