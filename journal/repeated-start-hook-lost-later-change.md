# A repeated start hook lost a later change of its callback

**Found by.** The tester `tester-batch1` (its find 1), before the release. It was a regression of [0dcc8106](repeated-start-hook-saw-later-state.md).

**Symptom.** A callback changed its saved `scale` inside an epoch, and its start hook assigned that value to the dataset. After a resume, the rest of the epoch silently trained with the value of the epoch's start.

**Cause.** The repeated hook always got the state from before the epoch, although it was the code that restores the later value.

| Option | Outcome |
|---|---|
| Undo the commit. | Not chosen. An annealing hook would again apply its change twice. |
| Restore only the entries that the hook has changed. | Not built. A mixture of two states may be one that never existed, and may break a program that 0.6.0 resumed exactly. |
| Restore the earlier state only if the saved one has the digest that the hook left. | Chosen. The repetition is then exact, and any other callback gets the saved state, as in 0.6.0. |

**Cost.** A hook that reads a counter which the batches change is wrong again, as in 0.6.0. Its states cannot be told from those of this find.

**Open.** With a module attribute as the target, the uninterrupted job is refused before a wrong step. That is the check of module attributes, since such a job repeats no hook. `derived_attributes=` admits it.

**Tests.** The curriculum callbacks in `tests/frameworks/test_lightning_repeated_hooks.py`, with expected failures for the counter and the refusal.
