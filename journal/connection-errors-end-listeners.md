# An error on one connection ended the service or its acceptor

**Found by.** The model tester `launcher`.

**Symptom.** About 1,200 requests for `http://xn--a/` ended the service. `export --job-id` with a long non-ASCII
value left it running but accepting nothing.

**Cause.** aiohttp builds a request outside its own error handling. The exception reached the loop's handler at the
next full garbage collection, and that handler stops the service. A job id that was cut inside a character raised in
the acceptor's task group, which nobody watched.

**Fix.** Every listener contains the errors of each connection, and the HTTP handler closes a connection on any
error. Labels are decoded with replacement. The service exits if its acceptor ends.

**Test.** The last two tests of `tests/monitoring/test_untrusted_clients.py`.
