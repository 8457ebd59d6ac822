# The merge of binned operands overflowed

**Found by.** The model tester `review` (wrong-4), with AddressSanitizer.

**Cause.** The difference of two bins was an `int`. For a corrupt operand it overflowed, and `merge_wide` used it as an index. `merge_narrow` had the same overflow, and chose the wrong unit.

**Fix.** Both compute it in 64 bits.

**Test.** `test_operand_with_a_corrupt_lowest_bin_adds_nothing`. Without the fix, it crashed the interpreter for float64, and failed for float32.
