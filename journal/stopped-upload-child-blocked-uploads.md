# A stopped upload child blocked all uploads

**Found by** the model tester `tester-batch2`, with SIGSTOP to the child of every member. The last step was never uploaded.

**Cause.** A member replaced its child only after an exit. The child has its own process group, so a SIGCONT to the member's group omits it.

**Fix.** The member sends SIGCONT before each attempt of a request. Killing the child after a timeout would also end the requests to a store that is only slow.

A child that hangs for another reason is replaced once a request has had no answer for 48 times its timeout, which is the longest time that a caller waits. That is 48 minutes for a chunk.
The old child ends with its last request, so no slow request is lost. A replacement after one timeout was rejected by analysis: an unreachable store would accumulate one child per minute and member.

**Tests.** `test_request_succeeds_after_a_signal_to_the_child` and `test_child_that_never_answers_is_replaced`.
