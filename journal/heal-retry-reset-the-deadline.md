# The retries of a heal reset its deadline

**Found by.** The simulator, with `--pool` and seed 285, as the only failure of seeds 0 to 299. No run with real processes has shown it.

**Symptom.** A machine that reached no other group kept its position beside a spare, while the other groups trained.

**Cause.** Its transfer failed every 5 s, and the next began 0.1 s later. A heal counted as idle only during a transfer, so each review in that gap restarted the deadline of 300 s.

**Fix.** A heal without data also counts as idle after a transfer, until shortly after that transfer's lease would have ended. A longer wait for a source still does not count. Tolerating short gaps in the deadline itself was rejected untried, since a slow heal also shows its progress only briefly.

**Test.** `test_heal_stays_idle_between_two_transfers` in `tests/pool/test_idle_spares.py`.
