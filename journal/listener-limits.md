# Limits of a listener

## Problem

Listeners accepted without limit, so 1,100 idle connections used up a limit of 1,024 open files. A bound
must still admit 2,048 members at once, and until its handshake ends, a slow member looks like an
idle client.

## Which connections to close

The burst is 2,048 handshakes from one asyncio process, each retried at once, against a new service with
2,400 open files, so 600 handshakes at a time. The 32-core machine had a load average of 130 to 430, which
made the client slow: a useful case, but the times are only indicative. With 20,000 open files nothing is
evicted, and the burst took 1.6 to 2.3 s.

| Option | Result |
|---|---|
| Stop accepting at the limit | Not built. With 256 slots and the 5 s timeout, a member waits 20 s behind 1,100 idle clients. |
| Evict the oldest after 0.1 s | Livelock: clients failed 10 handshakes in a row. The retries evicted the survivors of the round before. |
| And 2 s for a host that has proved the token | No success in 9 rounds (19 s), since no first handshake ever completed. |
| And 2 s for any client that has sent its preamble | The same. I had assumed that the preamble follows the connect at once, but it is one loop iteration later, and an iteration took over a second. |
| And evict the newest half instead (chosen) | All connected in 1.6, 2.7 and 3.6 s, in at most 5 attempts. |

The older half keeps its whole timeout, so each round admits slow clients. The newer half turns over
quickly, so a fast client passes a flood. The share of the 2 s grace in that result was not measured.
A host that exceeds it and has never proved the token loses it. With 1,024 open files, the first
handshake behind 1,100 connections took 0.75 to 0.82 s if they were idle, and 2.7 s if they had sent a
preamble (3 runs each). Later ones took at most 10 ms, and the service had at most 276 open files when sampled.

## The time for a frame

A deadline for a whole frame would close a slow link during a large report, so the timeout counts only
silence. It equals `TCP_USER_TIMEOUT`, after which the sender would abort anyway. That is an hour for a
joined rank, whose connection cannot be resumed after a partition. It counts timer callbacks, so a paused
listener does not blame its clients. A token holder can still send a byte every 29 s, but could also
drain the job.

## A wrong port

Both an epochfence client and an HTTP server waited for the other side's first bytes. An unrequested 408
after a second of silence would also hit slow browsers. Instead the client sends the first 10 bytes of its
response early, for one more packet per connection. The service now also sees, and logs, the version of a
client that would have closed silently after the challenge.

## The dashboard's credential

It is an HMAC of the token, so it needs no storage, and standbys accept the same one. The token is refused
on that port: if it still worked, scrapers would keep sending it in cleartext.

## The burst test fails on a starved core

`test_burst_of_valid_clients_above_the_handshake_limit_is_admitted` failed in helpers' runs with several workers per core. Its one event loop
connects all clients before any sends its preamble, so the service evicts the idle half and admits about 300 per round: 5 to 7 of the
test's 10 rounds on one core. With a third of that core, a round takes longer than the 5 s handshake timeout, and none completes.
Members are separate processes and retry without a limit. The test and its limits are unchanged; it needs about one core.
