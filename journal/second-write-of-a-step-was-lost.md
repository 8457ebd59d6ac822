# A step's second write of a path was lost with the first writer

**Found by.** The model tester `tester-clients` (its find 5).

**Symptom.** An Accelerate script saved two candidates of one step as `best.pt`. The group that had written the first was killed, and the file kept that candidate, although `save` returned on both survivors.

**Cause.** Any record of another group with the same job and step counted as a duplicate.

**Fix.** A record has the index of the write within its step (record version 5; earlier records have index 0). A group skips a write only if the record has that index or a later one.
The index also fences a slow, paused or restarted writer, which could replace the step's second version with its first.

**Cost.** One counter per written path.

**Tests.** `test_second_write_of_a_step_survives_the_first_writer` and `test_paused_writer_does_not_replace_a_later_write_of_its_step`, which fail on 0.6.0.
