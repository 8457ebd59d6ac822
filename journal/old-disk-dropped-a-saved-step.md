# One old disk dropped a saved step

**Partly overturned.** The case of two old disks now stalls without the proposing log: see [the later decision](restarted-disks-without-the-log.md).

The model tester `known` restored one of five machines after a power loss, and started two others late. The last saved step was
computed again.

**Cause.** One restarted group without the acknowledgement made the step optional, and it was dropped once its fetch had stalled for 5 s.

**Fix.** The claim remembers the first such group, and only a second one removes it. One suffices if its launcher has verified its
disk, or if two more disks are lost, since a third faulty disk is beyond P7. Keeping every claim would stall ordinary power losses,
which leave incomplete updates.

**Cost.** With one such group and a chunk's other holders absent, the job waits for them or for `recover --force`.

**Tests.** `old-disk-refutes-no-step` and `incomplete-update-after-two-lost-disks`, with six groups, where the proof does not hide the bug.

## Two old disks (open)

Seed 1001147 restored two of four disks to the step before the newest, and destroyed a third group and the service's log. The recovery dropped that step.
No rule can keep it. Let groups 1 to 3 hold a chunk of update s, with `min_replicas=3`:

1. All machines lose power after groups 0 and 1 have written update s, and before groups 2 and 3 have. Machine 1 and the service's disk never return.
   Three groups are healthy, so P5 requires a step. No reachable disk has the chunk, so step s must be computed again.
2. Disks 2 and 3 are copied at that instant. All groups write the update, and the service saves step s but announces it to nobody. The same faults
   follow, and both copies are restored.

Groups 0, 2 and 3 have equal disks in both, so the second computes step s again too. Waiting for a third refutation would stall the first forever.
The second has lost three groups' copies, which exceeds P7. `test_known_losses.py` has the expected failure.
