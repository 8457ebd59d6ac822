# One old disk dropped a saved step

The model tester `known` restored one of five machines after a power loss, and started two others late. The last saved step was
computed again.

**Cause.** One restarted group without the acknowledgement made the step optional, and it was dropped once its fetch had stalled for 5 s.

**Fix.** The claim remembers the first such group, and only a second one removes it. One suffices if its launcher has verified its
disk, or if two more disks are lost, since a third faulty disk is beyond P7. Keeping every claim would stall ordinary power losses,
which leave incomplete updates.

**Cost.** With one such group and a chunk's other holders absent, the job waits for them or for `recover --force`.

**Tests.** `old-disk-refutes-no-step` and `incomplete-update-after-two-lost-disks`, with six groups, where the proof does not hide the bug.
