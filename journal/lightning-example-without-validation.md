# The Lightning example failed after a short run

The model tester `rerun-check` ran it with `--steps 4`, which ends before the first validation. The example then formatted a
best score of `None`. It now prints the score only if there is one.
Test: `tests/frameworks/test_examples.py`.
