# A paused export blocked every rollback

The model tester `storage-check` sent SIGSTOP to an exporter. Rollbacks had just been made to wait for running exports,
and an open connection counted as one, so the wait had no bound.

An exporter now sends a heartbeat every 5 s, unless a write has exceeded its timeout plus the time for 5 MB/s. A rollback
stops waiting after 60 s without one, and that export may then fail. The wire protocol has one more message.
Tests: `test_rollback_waits_for_an_export_until_it_is_silent`, `test_heartbeats_stop_while_a_write_is_blocked`.
