# One old disk dropped a saved step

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
The reports equal those of a power loss before two groups had written it, with one absent machine. Waiting for a third refutation would stall that
ordinary case, and the seed has lost every copy of a chunk. `test_known_losses.py` has the expected failure.
