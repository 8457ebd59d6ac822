# A removed Accelerate group was still the main process

**Found by.** The model tester `client-programs`.

**Symptom.** After a pause, it wrote step 5's weights over the best model of step 20.

**Cause.** `is_main_process` answered from the last step that the process had seen.

**Fix.** In the loop it asks the service. A removed group is not the main process. The others wait until the main process has asked too, so the next one
replaces it. A check of the status alone would have left that step with no writer.

**Cost.** One request per read, and a wait for the main process.

**Correction.** This entry first held that a write after the read passes through no call that could check it. It passes through the function that opens
the file, which [a later decision](framework-remaining-wrong-results.md) wraps. A loss after the read remains a limit: the end of the `if` block is not
observable, and holding the other groups until the main process's next call would serialize their computations.

**Test.** `test_paused_main_process_is_replaced`, and `tests/frameworks/test_accelerate_main_writes.py`.
