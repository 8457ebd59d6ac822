# A malformed export header exhausted memory

**Found by.** The model tester `regressions`.

**Symptom.** A 90 MB header of empty lists raised `MemoryError` under a limit of 1 GiB.

**Cause.** The header was decoded into Python objects before its structure was checked.

**Fix.** It is decoded by type, which rejects or skips other values without building them.

**Test.** `test_malformed_header_is_refused_without_being_expanded`.
