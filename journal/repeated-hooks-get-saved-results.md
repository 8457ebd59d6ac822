# Repeated hooks get entries, numbers and outputs of the saved step

**Found by.** The model testers `tester-checks` and `tester-batch1`. These are the remainders of the fixes for [the start hook](repeated-start-hook-lost-later-change.md) and for [`on_train_batch_end`](repeated-batch-end-saw-dry-run-loss.md).

**Symptom.** After a resume inside an epoch, `self.scale *= 0.5` was applied twice if the callback also counted batches, had over 1 KiB of state, or was changed by the module's hook. A hook that read a counter got its later value.

**Cause.** The job kept only whole states, of callbacks with a start hook of their own, and used them only if nothing had changed since.

| Option for the start hook | Outcome |
|---|---|
| Revert by key each entry that only the hook has changed, as a tester proposed. | Rejected by analysis. Under `if self.epoch != epoch: self.epoch = epoch; self.level = 0`, it would reset a level that the batches have raised. Release 0.6.0 resumes that program exactly. |
| Call the hook with the saved state, revert only the entries that it changes a second time, and call it again. | Chosen. A hook that is idempotent on the saved state behaves as before. |
| Refuse a hook whose result differs from the recorded one. | Rejected. It would refuse the resume of a callback that appends to a long history. |
| Save the numbers that the hook assigns to modules. | Also chosen, since no state is right both for a hook that reads a counter and for one that restores a later change. A step removes a number that other code has changed. |
| Find those numbers by comparing the attributes. | Rejected. It misses `beta = count / 100` in epoch 0, which assigns the initial value. `nn.Module.__setattr__` is wrapped during the hook instead. |

[A later change](epoch-start-results-are-saved.md) has removed the saved numbers again, since they broke correct programs. Strings were not saved, since a path may belong to one group.

**Fix for `on_train_batch_end`.** The first 8 numbers of `outputs` are metrics of the step. A first draft kept them among the saved values, but those differ between groups, so the status would have warned in every step.
`tester-batch6` found that an averaged length beside the dry run's tensors crashed every restart. An integer or a flag is now restored only if the dry run has the saved step's batch.
A step of one batch saves its index, and the dry run loads that batch if the loader has random access.

**Cost.** A resume may call the start hook twice. An edit of that hook applies only from the next epoch if the saved state has changed since the epoch began. Each Lightning step has 9 more metrics, beside over 100. Their time was not measured.

**Open.** A counter that reaches the dataset or a tensor has no saved result: the dataset's attributes [cannot be assigned safely](loader-revert-read-other-samples.md). Larger outputs have no bound, a stream cannot return to a batch, and a step of several batches has no single one.
A refusal would have to tell whether an assignment depends on them, which needs calls of the hook with invented arguments. Its logs and writes would get those too.

**Tests.** `tests/frameworks/test_lightning_repeated_hooks.py`, with two expected failures for these remainders.
