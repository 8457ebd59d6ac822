# The link deadline only ever exchanged one end of a link

The model tester `tester-pool` cut group 0 of two groups off from all other machines. The pool exchanged three healthy machines of group 1, and the job saved no step in 400 s.

**Cause.** The [deadline](pool-position-deadline.md) broke a tie between a link's ends by the higher index, every time.

**Fix.** In a tie, the machines of both ends are suspects, and the existing rule tries each in turn. With 30 s for each end, one run resumed after 64 s. The second end therefore gets 15 s, since a replacement has then failed on the same link. One run then resumed after 49 s.

**Open.** The service knows failed links only by group. In a group of several machines, a healthy one may go first, and its replacement cannot reach the faulty sibling, which looks like a slow start. The tester measured 155 s, and once over 400 s on an overloaded host. Probes between launchers would identify the machine, but are a new mechanism.

**Tests.** `test_both_ends_of_a_tied_link_are_exchanged_in_turn` and its neighbours in `tests/pool/test_deadlines.py`. `test_unreachable_machine_of_a_larger_group_is_exchanged_within_a_minute` is an expected failure.
