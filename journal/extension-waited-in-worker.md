# `extend_deadline` waited in a loader worker

**Found by.** The model tester `adapter-check`.

**Symptom.** 16 samples took 16 s.

**Cause.** The call waited for a heartbeat from an event loop whose thread a forked child lacks.

**Fix.** It returns if that thread is not alive.

**Cost.** None. The call extends no deadline in a worker.

**Test.** `test_extend_deadline_in_a_worker_does_not_wait_for_a_heartbeat` in
`tests/torch_adapter/test_stream_costs.py`.
