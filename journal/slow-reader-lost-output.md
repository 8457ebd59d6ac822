# A slow reader lost the members' last lines

**Found by.** Model testers, as a lead from the source.

**Symptom.** A reader of `run` that paused for 10 s got truncated output, with exit code 0.

**Cause.** The launcher exited while its copying threads were blocked.

**Fix.** It waits for those of the standard output, unless it was signalled. A blocked stderr delays no exit.

**Cost.** A reader that never reads keeps the launcher, as with other commands.

**Test.** `test_slow_reader_gets_every_line`.
