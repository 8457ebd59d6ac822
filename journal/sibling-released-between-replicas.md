# A rank's crash between two Replicas released its sibling (open)

The model tester `correction-check` killed rank 1 of a group after its first Replica, with `--restart-scope rank`. In two of three runs, rank 0's
second Replica was released while rank 1 repeated the first. That launcher exited with 0, and the other group still waited 30 s later.

No fix was attempted, and no test orders these events yet. The README's workaround was not tried.

A later attempt killed rank 1 after its first close in 44 runs of two groups of two ranks, with distinct and with shared stage names, and with
either rank's next Replica delayed by up to 1.8 s. All runs trained the second Replica on both ranks. The
[fix for a repeated close](restarted-rank-released-its-sibling.md) may cover this case, but without a failing order of events that is not shown, so the issue stays listed.
