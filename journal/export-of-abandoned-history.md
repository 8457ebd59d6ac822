# `export --data-dir` exported an abandoned history

The model tester `history-check` passed the directory of a machine that had missed `recover --force`. Its step 80 was exported
under the new job id, which had ended at step 50. `_find_head` compared commits of all generations. The records of an earlier
generation are now ignored; its stripes are still read, since checksums name them. Test: `tests/durability/test_export_proof.py`.
