# `--reproducible` depended on the number of groups with DDP

**Found by.** The model tester `adapter` (wrong-7), with three ranks per group.

**Cause.** DDP reorders its buckets after a process's first backward pass, which changes the order of its sums. Step 1 used each process's first computation.

**Fix.** The leader of a reproducible or audited job requests one warm-up before a process's first computation, unless the warm-up check has just run one.

**Rejected.** Fixing DDP's buckets by an empty backward pass would not work with `static_graph=True`, and would leave other programs whose first computation differs.

**Cost.** One batch time per process start.

**Test.** `test_reproducible_ddp_is_independent_of_the_lists`.
