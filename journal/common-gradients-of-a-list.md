# Gradients after a list's last batch were scaled wrongly, or dropped

**Found by.** The model tester `tester-core`, in plain use of `accumulate=True`.

**Symptoms.** With a weight of 100 on each batch, an array that was passed to `submit_gradients` reached the update as a hundredth. A partial gradient after the last batch reached no update.
A sparse gradient without rows, whose empty indexes were float64, crashed every step.

**Causes.** The update divides each weighted tensor by the mean weight, but these had not been multiplied by one. Only `add_batch` read the parts. The sum kept the indexes as they were given.

**Fix.** A common tensor is added once per batch with that batch's weight, which keeps a reproducible sum independent of the lists. Late parts are common tensors. A weight after the last batch
is refused, since it belongs to no batch. The sum keeps the validated sparse gradient.

**Cost.** One pass over the weighted common tensors per distinct weight of the list. The PyTorch adapter has none.

**Tests.** The last three of `tests/member/test_accumulation.py`, which all failed without the fix.
