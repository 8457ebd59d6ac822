# `check` failed a correct job whose service file was missing

**Found by.** The model tester `operator-tools`.

**Symptom.** Without the file of the service that took a resize, the verdict was `failed`: "without an operator's command".

**Cause.** A missing term counted as a gap only for P3 and P4, while an absent command is judged under P5, P7 or P8.

**Fix.** That gap covers all five, so the verdict is `inconclusive`.

**Test.** `test_commands_in_a_missing_service_file_are_inconclusive`. Missing records of a restarted member can still
pass; see `tests/checker/test_known_verdicts.py`.
