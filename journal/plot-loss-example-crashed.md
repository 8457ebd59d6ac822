# `examples/plot_loss.py` crashed after its job

The model tester `closing-clients` got `KeyError: 'batch_indexes'`, also in the code of 0.4.0. No test ran the example, so it
missed the history's `batch_runs` and the sample order's `read_part`. It now uses both.

Test: `tests/torch_adapter/test_examples.py`, which runs its job without kills.
