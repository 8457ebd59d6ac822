# A rank with a frozen shard reported step 0 after its loop

**Found by.** The model tester `final-record`.

**Symptom.** A finished command was repeated with two ranks per group, of which one held only frozen tensors. After
`iter_steps(20)`, `use_saved_state` yielded 20 on one rank and 0 on the other. The same happened in a warm-up step.

**Cause.** The leader compares checksums, so it ends the loop or starts a warm-up while that rank is still at its initial position.

**Fix.** The Replica remembers the step that `Finish` or a warm-up confirms, until it waits for the next command.
Waiting for that rank's heal could hang, since the service ends the transfer of a group that has the head's checksums.

**Test.** `tests/launcher/test_frozen_shards.py`.
