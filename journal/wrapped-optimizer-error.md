# The error for a wrapping optimizer blamed the loop

The model tester `regressions` wrapped AdamW in Lookahead, and was told that a second optimizer had stepped in
the loop. The inner state is not saved, so the refusal stays. The error now names the wrapper, and says how to
share that state.

Test: `tests/torch_adapter/test_values_outside_state.py`.
