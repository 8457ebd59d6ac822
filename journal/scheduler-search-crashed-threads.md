# The search for custom schedulers crashed other threads

**Found by.** A CI run.

**Symptom.** A member's event loop ended with a `SystemError` from `_PyTuple_Resize`.

**Cause.** The result of `gc.get_objects()` referenced a tuple that another thread was still building, and CPython
resizes only a tuple with one reference.

**Fix.** The search walks the subclasses of `object`, and asks `gc.get_referrers` for the candidates' instances.

**Cost.** None.

**Test.** `test_scheduler_search_references_no_tuple_that_another_thread_builds` in
`tests/torch_adapter/test_changes_outside_steps.py`.
