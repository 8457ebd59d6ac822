# Any user of the machine could control a job without a token

**Found by.** The model tester `regressions`.

**Symptom.** Another user's `export` and `drain` succeeded against the README's command, and the dashboard answered.

**Cause.** Without a token, listening on loopback was the only protection.

**Fix.** Both ends of such a connection ask the kernel who owns the other socket (sock_diag), and accept only their
own user and root. A closed socket is reported as root's, so one without an inode is refused. A loopback dashboard
asks other users for the credential.

**Rejected.** `/proc/net/tcp` takes a scan of all sockets per connection. A secret in the home directory cannot
serve a browser, and differs between containers of one pod.

**Failed attempt.** Root at first trusted any user's service, so that it could operate any job. The model tester
`progress-check` took the port of root's job while its service was down, and rolled that job back.

**Cost.** One netlink query per side and connection. A local scraper that runs as another user needs a token and the
credential.

**Test.** `tests/monitoring/test_untrusted_clients.py`.
