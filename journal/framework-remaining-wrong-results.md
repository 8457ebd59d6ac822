# Wrong results that looked like correct programs

**Problem.** The known issues listed silent errors of the frameworks and the adapter. Their entries had concluded that no fix exists, mostly because the
wrong program makes the same calls as a correct one. That rules out only a correction. Both can be refused, if the correct one has an alternative.

| Error | Decision | Alternative for the correct program |
|---|---|---|
| `gather` of a training total covers one group. | Collectives are refused outside an evaluation's loop. | Each group has all samples, so its own total is the result. |
| A mean over the training loader is off by the group count. | The refusal also applies after the last step. | A second prepared loader |
| `mean_loss` omits the loss of `loss.backward()`. | It is refused in such a script. | `accelerator.backward` |
| A continued run lacks a best score. | A file records the unsaved change, and the continuation is refused. | `discard_epoch_end=True` |
| A repeated iteration logs another batch's value. | Only the saved loss and the learning rates are logged. | `batch_independent_metrics` |
| A late main process replaces a newer file. | Its files are staged, and a later writer deletes an earlier one's before its own rename. | None is needed. |
| A repeated hook appends a later step's value. | The append is held in a temporary file, and dropped if the hook has read the weights. | None is needed. |
| A start hook writes from a thread or a process. | Starting one is refused if the hook reads the weights. | `idempotent_start_hooks=True` |
| A container got a hook before the import. | A class that was instantiated before the import, and of which no instance is passed, is refused if any hook existed then. | Import first. |
| A restored backup keeps abandoned outputs in a directory that it does not list. | They are withdrawn at the first write there. | A copy of a job uses its own directory. |

**Fencing `open`.** A check before the write leaves a pause after it. Publishing the file on `close` would hide a log that stays open. Neither was built.
The new, empty file is published instead, and the script writes through the descriptor. A later step replaces that inode, so a late
write reaches an unlinked file. A crash can leave a partial file, as in a plain script.

**An outdated writer.** Dropping each of its files would lose the best model of a main process that was removed during a slow write. It therefore replaces
a file whose modification time precedes its read of `is_main_process`. Only that case depends on a clock, which must not jump forward during the pause.

**Failed attempts.**

- Filtering `log` until the epoch's body ends dropped `eval_loss` of step 5 on all three groups, and failed `test_faults.py` in all three precisions.
  An evaluation after the inner loop now ends the filter. The cost remains for a script that evaluates on an unprepared loader: it loses that point unless it declares the name.
- Redirecting every `torch.save` replaced the inode of a `NamedTemporaryFile`, whose handle then read 0 bytes. A file that is open in the process now keeps its inode.
- The first fence was the framework's output writer. Its `.epochfence-writes` directory crashed a rotation with `os.listdir` and `os.remove`, in every restart.
  The present one keeps no record: the service says whether a later step exists. A staging directory passed the tests, but one that a kill leaves would
  crash that rotation too, so the staged entry is a file. The cost is that a rollback does not withdraw these files, as before 0.6.0.
- Python 3.11.7 raised no audit event for a new thread, so `Thread.start` is wrapped.
- `tempfile.TemporaryFile` for the held append raised the audit event of a truncating write, and the hook was refused for writing `/tmp`.

**Not measured.** The step time of the Accelerate changes. They add one tensor hook per parameter and batch, and one request to the service for each file of the main process in the loop.

**Correction.** [A later decision](framework-declared-reads.md) replaces the two rows on hooks, and the end of the log filter after an evaluation.

**Limits.** [The guarantees](../docs/guarantees.md#safety) list what remains: writes and values whose origin no call shows, and code that only a lost process runs.

**Tests.** `test_accelerate_{logs,main_writes,run_ends}.py`, `test_hook_writes.py` and `test_overwritten_outputs.py` in `tests/frameworks`, and `tests/torch_adapter/test_containers.py`.
