# The update log reuses one file per update

`write_update` is on the commit path of every step, for stripes from bytes to tens of MB. Aborted
attempts and repeated stripes of one step must all stay readable.

| Option | Syncs | Outcome |
|---|---|---|
| A new file per update | file and directory | Not built: two journal commits per step. |
| Append to a segment | 1, with a journal commit | Not built: needs scanning past damage, and segment reclamation. |
| Empty files created 32 at a time | 1, with a journal commit | p50 0.56 ms for 64 KiB, 30 ms for 6 MiB. |
| Overwrite a file that `retain` freed | 1, no metadata | p50 0.34 ms for 64 KiB, 5.1 ms for 6 MiB. |

The store uses the last two: it overwrites when it can (`heal_transport.py disk`, one run each).
The factor of 6 at 6 MiB turned out to be the page cache, not the journal; see
[durability-cost.md](durability-cost.md).

A reused file needs no erasing. Its header names the object by checksum and readers verify every
chunk, so a mixture of old and new bytes is only missing chunks.

Checkpoints sync every 4 MiB. Beside one, updates took p50 0.88 ms and p99 5.4 ms (64 KiB), and
5.1 and 34 ms (6 MiB).
