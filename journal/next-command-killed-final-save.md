# The next command's launcher killed a final save

**Found by.** The model tester `launcher-check`.

**Symptom.** In a group of two machines, rank 0 was killed in its save and restarted beside the next command's rank 1.

**Cause.** The rendezvous took the new launcher for a replacement, and the next run had reset the old launcher's
finished state.

**Fix.** A launcher announces that its ranks have finished. Its peers then ignore the end of the round, and restart
nothing.

**Cost.** The announcement is not stored, so an outage of the service at that moment loses it.

**Test.** `test_next_command_of_another_rank_does_not_interrupt_the_final_save` in
`tests/launcher/test_consecutive_runs.py`.
