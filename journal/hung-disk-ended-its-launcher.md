# A disk that hung for 80 s ended its launcher

**Found by.** A model tester, who froze a group's file system.

**Symptom.** The launcher exited with code 8, and its group did not return once the disk worked again.

**Cause.** The killed member stayed in uninterruptible sleep, and kept its directory's lock. Each restart failed on that lock, and counted toward a crash loop.

**Fix.** A restart waits while a killed process of that rank exists and the directory is locked. Either condition alone would also wait for a process that a device holds, or for another launcher's member on a shared file system.

**Test.** `test_restart_waits_while_a_killed_rank_holds_its_directory`.
