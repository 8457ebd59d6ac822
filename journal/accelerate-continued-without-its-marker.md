# An Accelerate run continued without the record of its last epoch's end

**Found by.** The inventory of known limits, written by a model (K141).

**Symptom.** A run ended inside an epoch, and the code after its inner loop changed a best score. On other disks, the continued run lacked the `unsaved-epoch-end-*` file, and was not refused.

**Cause.** The change follows the run's last commit, so only a local file recorded it, and a missing file meant no change.

**Fix.** The last step before `max_steps` saves the name of a file that records the absence of a change. A continuation without that file is refused, with the same remedy.

**What remains.** No step knows that a `break`, a trigger or a signal will end the run after it. Assuming a change after every such end would refuse each automatic resume from an upload, also of scripts that change nothing.
An exact fix must carry the mark from the member through the service into the upload's index, which was not built. That case is a known issue with an expected failure.

**Cost.** A job with registered objects that is extended on other disks needs `discard_epoch_end=True`, even if its script has changed nothing.

**Test.** `test_continuation_without_the_marker_files_is_refused`, which fails on 0.6.0.
