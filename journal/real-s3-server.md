# A real S3 server in the tests

**Problem.** Only moto had answered S3 requests. It checks no signature, and its conditional writes were atomic only behind a lock in the fixture.

| Server | Result |
|---|---|
| SeaweedFS 4.18 | It needs eight ports. With gRPC ports other than its defaults, conditional writes hung for 30 s; its log lists the lock server without that port. |
| SeaweedFS 4.09 | It honors `If-None-Match` in sequence, but concurrent writers all pass it. |
| MinIO 2025-01-20 (chosen) | One port, ready within about a second. Exactly one of 16 concurrent writers succeeded for each of 200 keys. With its update check off, it sent no packet off loopback. |

Each test starts its own server behind a proxy that injects faults: refusals, hangs, status 409, lost responses, and ignored or racing conditions.

## What the real servers showed

**The probe accepted SeaweedFS 4.09,** on which two services could both write a version of the index. It created one object twice in sequence. Eight concurrent writers expose the race in 21 of 50 rounds.
A new index therefore needs 12 clean rounds, which that server passes with a probability of 0.15%. A refused store is probed again every few seconds and would pass in the end, so it then needs 48.
An existing index gets one round, since a recovery waits for it. Writers that fail count as no success, since a store may limit the writes to one key.

**The library panics** on a key id with a final newline, an endpoint without a scheme, or a bucket name with a space. Its exception is no `Exception`, so it passed every handler and would have ended the requesting thread without an answer.
Those settings are now checked first, and any other panic becomes a store error.

S3 answers one of two concurrent conditional writes with 409, and the library repeats a write after status 500, which then conflicts with its own object. Both count as a lost race, after which the service reads the index again. They needed no change.
