# A checksum that all groups acknowledged was replaced

The model tester `known` restarted a job with another `apply_update` and an empty service log. The last saved
step got another checksum, since any two agreeing groups could overrule a claim of several groups.

A claim now records that two reported acknowledgements agree, and then binds every epoch. The job stalls until
the program is restored or `recover --force` drops the step. A single surviving acknowledgement can still be
overruled, since it may have a flipped bit.

Tests: `tests/protocol/test_confirmed_claims.py`, `tests/scenarios/test_commit_messages.py`.
