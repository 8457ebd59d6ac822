# A test suite that cannot fill the disk or hang

The suite kept 20 GiB of temporary directories. On a full disk, `Cluster` failed to log a process's exit, never
marked it as exited, and waited for it forever. pytest-timeout had already cancelled its timer after the first failure.

| Option | Result |
|---|---|
| `tmp_path_retention_policy = "failed"` alone | It keeps the directories of all 141 expected failures, and deletes those of tests whose history check fails in the teardown. |
| Moving the checker into the call phase | Not built: it covers one fixture, and several others also check in their teardown. |
| A `tmp_path` fixture that decides after the teardown | Chosen. It also measures each test, and deletes the large data files of failed ones. |
| One limit of 150 MiB | 23 tests exceed it, up to 1,156 MiB. Most are fault tests whose workload must not change, so their files have a higher limit. |
| Repeating failed tests | Rejected, since it would hide races such as the one below. |

## The intermittent test had two causes

`test_extended_deadline_covers_a_call_that_holds_the_gil` removed a healthy group as silent. The guess was that the
watchdog had not started yet. A test with a slow watchdog confirmed that, but still failed once the member waited for
it. The watchdog learned the service's address only from the next heartbeat, up to 100 ms after the connection, and a
small job reaches its third step sooner. The member now reports a new receiver before it executes a command. The wait
costs about 0.2 s per start, for the watchdog's imports.

## The heal's window clamp

Autotuning overwrites `TCP_WINDOW_CLAMP` inside a read, and a heal read a whole response in one call. Restoring the
clamp after each call was therefore not enough. A read now covers an eighth of the connection's window. On a fast link
that is megabytes, so the number of calls barely changes.
