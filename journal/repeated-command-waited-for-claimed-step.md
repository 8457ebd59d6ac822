# A repeated command waited for a claimed step that too few groups could save

**Found by.** The model tester `restore-check`.

**Symptom.** A job was killed between a step's acknowledgements and its commit, and an earlier command was repeated. Groups that
could not reproduce the step exited with 0. The remaining one waited forever.

**Cause.** Each group gave up the claimed step only after its own mismatch, which needs an epoch of `min_replicas` groups.

**Fix.** The service remembers the groups that reported `has_other_update`. Once too few others remain, it sends
`SkipClaimedStep` to those in an earlier stage. The claim stays for the later command.

**Test.** `tests/scenarios/test_claimed_stages.py`.
