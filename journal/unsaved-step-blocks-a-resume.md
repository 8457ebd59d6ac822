# An unsaved step blocks a resume

The model tester `proofs-check` cut the power of seven groups while three neighbors in stripe order had not written an update.
Five groups returned, one of those three among them, and the job stalled. Version 0.4.0 resumed. The bug is open.

**Cause.** One restarted group does not refute a step, since [its disk may be an old copy](old-disk-dropped-a-saved-step.md).

**Why it stays.** Had the step been saved, and had that group and the service been restored to the preceding instant, every reachable
disk would have the same bytes. Any rule that resumes here loses a saved step there. The stall names the absent groups, and ends when they start,
on any disk, or with `recover --force`.

**Test.** The expected failure "incomplete update that only one restarted holder refutes" in `tests/scenarios/test_required_stalls.py`.
