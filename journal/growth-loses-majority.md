# A growth lost the majority

The model tester `history-check` resized from 4 to 3 to 7 groups, and got a minimum of 3. Only the smallest majority was kept
as one. Test: `tests/cli/test_repeated_shrink.py`.
