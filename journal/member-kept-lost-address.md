# A member kept an address that its machine had lost

Row stall-10, found by a model tester with `environment/member-address-changes`. The group reconnected from its new address, was admitted, and failed each all-reduce, since a rank chooses its listener's host once.

Every 2 s, a rank now binds a socket to that host. If the address is gone and the route to the service has another one, the rank fails with a `ConnectionError`, and its launcher restarts it.
An address that returns, or a machine without any route, ends nothing. Moving the listener instead would leave the aggregator and the program's process group on the old address.
The launcher's own listeners were not examined.

Test: `tests/member/test_address_change.py`.
