# A paused main process still writes files with names of its own

**Found by.** The inventory of known limits, written by a model (K18). It stays open, and occurs only with `best_effort_main_process=True`.

**Cause.** After `is_main_process` has returned, the script's block runs in one process, and nothing marks the block's end.

**Designs that were considered.** None was built.

| Option | Why it fails |
|---|---|
| The other groups wait until the main process reaches its next batch, and repeat the block if it is replaced. | That supplies the missing file, but the paused process still continues its block. All groups would also wait for each of its writes. |
| Fence every write of the replaced process. | `os.open`, subprocesses and native code bypass the redirection of `open`, and the process may be paused between the check and the system call. |
| Refuse `is_main_process` in another thread. | With several groups, it is refused already unless it is declared. |

**Test.** The expected failure `test_main_process_that_is_paused_after_its_election_is_replaced`.
