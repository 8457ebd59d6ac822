# Infinite summands ended rank 0

A model tester found by reading that `math.fsum` raises on an overflow, and on infinities of both signs. The
leader now passes the infinite or NaN sum to `apply_update`, as it did for one infinite summand.

Test: `tests/scenarios/test_leader_messages.py`.
