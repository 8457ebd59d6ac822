# A Lightning callback kept abandoned counts after a rollback

**Found by.** The model tester `adapter-programs`.

**Symptom.** Counters that begin as `{}` ended with 78 batches instead of 60.

**Cause.** An empty state was neither saved nor loaded. A `load_state_dict` that updates a dict also keeps the keys of later steps.

**Fix.** Empty states are saved, and loaded after each discontinuity. The entries of `state_dict()` are then compared with the saved ones. If later ones remain,
the process exits, and its restart has a new callback. If a restart would have them too, the program is refused. Probing `load_state_dict` before any fault was rejected:
it would refuse programs to which the restart gives the right result.

**Failed attempts.** Both reset a callback's attributes to their initial values, and broke programs that had worked.

1. All attributes were replaced by copies. The model tester `hook-check` found that a callback's `param_groups` no longer changed the learning rate.
2. Only those were reset whose initial value changes `state_dict()`. The model tester `callback-check` found the same symptom in a plain resume with `ckpt_path`,
   if the state reads a clock or `param_groups`, and a list that a rollback disconnected from the program.

**Test.** `test_rollback_drops_the_later_keys_of_a_callback`, with expected failures for an updating load. For the failed attempts,
`test_rollback_keeps_the_containers_that_a_callback_shares` and `test_resume_with_ckpt_path_keeps_the_containers_that_a_callback_shares`.

**Cost of the empty state.** The model tester `late-fix-check` showed that `self.best = state.get("best")` then gives `None`, so the next
comparison raises and the group is restarted with a new callback. That is kept, since the alternative is the score of an abandoned step.

**Entries of a warm-up.** A restarted process computes warm-ups, which are undone steps too, so an entry from a hook before the optimizer's step ended every restart.
The exiting process now records that callback, and the next one's warm-ups skip its hooks. Deleting the entries in place was rejected as a third form of the failed attempts.
Skipping every callback that has a state was rejected too, since its hook may set what the forward pass needs. The tests are in `tests/frameworks/test_lightning_callback_states.py`.
