# Printing process_index before gather() is refused

**Found by.** The model tester `client-programs`.

**Symptom.** A correct program of 0.4.0 exited with 8, and the changelog had no upgrade step.

**Cause.** The read marks later values as a possible part of the samples.

**Fix.** The changelog has the step. The refusal stays: a script may print the same integer that it slices by, and a slice cannot be observed.

**Test.** `test_collectives_take_only_values_of_all_samples`.
