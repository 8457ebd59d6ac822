# A lost mask, an infinite metric and a loop that ended early

**Found by.** The model tester `tester-core`; the last one by reading.

| Bug | Cause | Fix | Test, which failed without it |
|---|---|---|---|
| A `MaskedArray` in the state lost its mask at a resume. | The layout takes `np.asarray` of each tensor. | It is refused, and the error says to declare the mask. | `test_invalid_argument_is_named` |
| A metric from 1e30 on had an infinite mean. | That bound kept a metric from looking like an outlier of the gradient. | The bound is 1e100, which covers every float32, and is documented. A float64 beyond it still counts as infinite; its own slot would change the layout of updates. | `test_large_finite_metric_stays_finite` |
| A `StopIteration` from a callback ended `iter_steps` without an error. | `iter(callable, None)` takes it for the end. | It becomes a `RuntimeError`. | `test_stop_iteration_of_a_callback_does_not_end_the_loop` |
