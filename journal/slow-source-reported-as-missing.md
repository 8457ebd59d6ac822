# A slow source was reported as missing data

A model tester ran a recovery of 31 groups through rate-limiting proxies on saturated cores. It had 160 aborts with
"no source has", although the source had everything.

Two paths give that report falsely. A connection that the source closed, as it does when a handshake expires, counted
at once as an answer without data. And after 20 s of timeouts, the report did not say that a source was silent. A closed
connection now counts as a timeout, and the report names a silent source. The report no longer deletes a restore point.

The overload also sustained itself: each request was abandoned after 3 s and repeated on a new connection, so a source that
answered after 4 s never healed anyone. A download now doubles a source's timeout after each one, up to 12 s.
Test: `test_source_that_answers_after_the_first_timeout_heals_a_learner`.

A transfer is still aborted after 25 s without any answer from the only source, since a learner cannot tell that from a
partition. Behind a proxy that accepts connections for a dead source, missing data is reported 20 s later.
Test: `test_source_that_drops_connections_is_awaited_like_a_slow_one`.
