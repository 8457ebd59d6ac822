# Each loop read a stream again from the start of its pass

**Found by.** The model tester `adapter-check`.

**Symptom.** 40 loops read 65,632 items to train on 3,200.

**Cause.** Each `iter_batches` call replaced the worker that held the stream's iterator.

**Fix.** The worker stays if a digest of its inputs is unchanged: the stream, `collate_fn`, `worker_init_fn`, and the
class attributes, closures and globals of their code outside installed packages. If one cannot be pickled, the worker is
replaced.

**Cost.** The stream is pickled into a hash once or twice per loop. A changed variable of an installed package does not
replace the worker.

**Test.** `test_worker_of_a_stream_restarts_only_after_a_change` in `tests/torch_adapter/test_stream_costs.py`.
