# A rank's crash between two Replicas released its sibling (open)

The model tester `correction-check` killed rank 1 of a group after its first Replica, with `--restart-scope rank`. In two of three runs, rank 0's
second Replica was released while rank 1 repeated the first. That launcher exited with 0, and the other group still waited 30 s later.

No fix was attempted, and no test orders these events yet. The README's workaround was not tried.
