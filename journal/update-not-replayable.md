# Updates depended on unseeded generators and on the thread count

**Found by.** The model testers `clients` and `reports`.

**Symptom.** A killed job could not replay its steps if a hook used `np.random`, or if it flushed denormals and
resumed with fewer threads.

**Cause.** Only torch's generator was seeded. The flush flag belongs to one thread. A hook that was registered
after the Replica's creation also ran on all threads.

**Fix.** Updates with user code seed NumPy and `random`. Each update decides its thread count, and uses one if
denormals are flushed. Changing the flag after the loop began is refused.

**Cost.** Programs that flush denormals update on one thread.

**Test.** `test_hook_that_draws_random_numbers_is_replayed` and `test_replay_does_not_depend_on_the_thread_count`
in `tests/torch_adapter/test_update_writes.py`.
