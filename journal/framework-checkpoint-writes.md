# Framework checkpoints were empty, unsynced or shared by two jobs

**Found by.** The model tester `reports`.

**Symptom.** A power loss emptied the best checkpoint. `save_on_each_node` wrote no weights. Two jobs in one directory lost each other's files.
`save_state` failed on a mounted volume.

**Cause.** Files were renamed without a sync, from a temporary directory that was named by the group alone and was beside the target. A name was tested
long before it was written. A group with `LOCAL_RANK` above 0 recorded a write that it had skipped.

**Fix.** Files and directories are synced. Each write has its own locked temporary directory, inside the target if that exists. Lightning reserves
a name under its lock. `save_on_each_node` is turned off, since each group already writes what its machine lacks.

**Cost.** A checkpoint waits for its disk.

**Test.** `tests/frameworks/test_output.py`, `test_save_on_each_node_writes_weights_on_any_local_rank`.

## Symbolic links and read-only parents

**Found by.** The model tester `adapter-programs`.

**Symptom.** Accelerate's `save` replaced a link and left its target unchanged. `save_state` failed in a writable directory with a read-only parent.

**Cause.** The rename acts on the link, and a directory's lock and record were in its parent.

**Fix.** The link is resolved. Such a directory holds its own lock and record, as with `save_model`.

**Test.** `test_save_writes_the_target_of_a_symbolic_link`, `test_save_state_writes_nothing_into_a_read_only_parent`.
