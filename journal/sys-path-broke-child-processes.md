# Entries of `sys.path` broke a member's child processes

**Found by** the model tester `tester-batch2`.

**Symptom.** A `pathlib.Path` in `sys.path` crashed every member, also in 0.6.0. A directory with a `types.py` killed the watchdog, and the new upload child too.

**Cause.** The watchdog, the aggregator and the upload child got `sys.path` as their PYTHONPATH, which precedes the standard library. The member had imported those modules before it changed its path.

**Fix.** `create_child_environment` omits entries that are no strings, puts the entries of its own import first, and moves those that would shadow the standard library to the end.
Putting the standard library first instead would have hidden a user's `sitecustomize` behind Debian's.

**Test.** `tests/uploads/test_import_path.py`.
