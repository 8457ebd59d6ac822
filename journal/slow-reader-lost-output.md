# A slow reader lost the members' last lines

**Found by.** Model testers, as a lead from the source.

**Symptom.** A reader of `run` that paused for 10 s got truncated output, with exit code 0.

**Cause.** The launcher exited while its copying threads were blocked.

**Fix.** It waits for those whose pipes have no writer left, unless it was signalled.

**Cost.** A reader that never reads keeps the launcher, as with other commands.

**Test.** `test_slow_reader_gets_every_line`.
