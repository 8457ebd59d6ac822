# A hook or an optimizer saved steps that no replay could repeat (loss-4, K1, K56)

**Found by.** Model testers.

**How it showed.** A step hook drew from its own generator, or read `epoch`, or an optimizer kept a deque. The job trained. After a kill, every resume failed with `ReplayMismatchError`.

**Cause.** A replay runs the update with the variables that a new process has before its loop. The old guard knew only integer counters, tensors and `torch.Generator`.

**Fix.** `UpdateVariables` records, before the first step, what the update's code can reach. While any of it differs, `StateWorker._probe_replay` first applies the update with the recorded values,
restores the saved copy, and refuses if the real checksum differs. Changes from the prototype:

- The search follows only the attributes that the reachable code names. The prototype reset every attribute of every reachable object, which would include the internals of a logger with its own threads.
  That also covers module attributes, classes, slots and environment variables, so the prototype's second rule, that an update may not read a dirty attribute, is not needed. That rule refused a hook that only logs, and missed an assignment between two loops.
- An iterator cannot be reset, so it makes every update a probe: the second application advances it.
- The ranks of a group vote on a probe, since a hook may run collectives.

**Cost.** Nothing without a hook or a custom optimizer, except one collective in a group's first step. With one, a comparison of the variables, and in a group of several ranks an all-reduce of one integer.
A probe costs a second update, two hashes of the state and a restore. A hook's output to files appears twice then. Test hooks that inject faults are such variables too, and now hide them with `hide_variables`.

**Not fixable.** No process can reset the files and clocks that an update reads.

**Test.** `tests/torch_adapter/test_hook_replay.py`, and the collective hook in `test_attribute_jobs.py`.
