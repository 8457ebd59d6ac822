# A stop before step 0 kept a job from starting

Simulator seed 100048 never admitted three groups that held the initial state.

**Cause.** A group had requested a stop, and a restarted one began the next run while the others were paused. Only a commit announces the end
of a run, so they were neither released nor admitted.

**Fix.** Without a commit, the next run waits until the groups of the stopped one have left. Its groups help to save step 0, as for any pending stop.

**Test.** `tests/scenarios/membership/stop-before-step-zero-with-silent-groups.txt`.
