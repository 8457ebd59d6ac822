# A late verification released the next gradient

A model tester found this by reading. If a step was computed again while the verification of its first
computation still ran, that result released the second gradient, whose own state was unverified. The release
now compares the request ids.

Test: `tests/member/test_rank_machine.py`.
