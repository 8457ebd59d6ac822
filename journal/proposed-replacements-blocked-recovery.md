# Proposed replacements blocked a recovery

**Found by** the pool's simulator, and recorded as K20. Two machines were lost, and the service proposed an epoch with their empty replacements. The service restarted, and the old machines returned. The proposal may have started, so their disks counted as replaced, and the job needed `recover --force`.

**Reproduction.** A sweep stopped the service, all machines, or nothing, at the time of that proposal or 10 ms later, for six job sizes and counts of lost machines. 14 of the 46 runs that reached a proposal stalled. In 12 of them, two of three disks were empty, so the proposal could never have started, and the window lasted as long as the stall.

| Option | Outcome |
|---|---|
| The pool fills fewer vacancies. | Rejected: `recover --force` and a witness need running replacements. |
| The service does not send a proposal that replaces disks until the connected groups could confirm it. | Built. It only delays messages, so no proof changes. 2 of the 46 runs still stall. |
| A group votes with its old and its proposed disk. | Not built, since every proof assumes one report per group. |

**What stays open.** If the proposal could have started, the old disks prove nothing about it. The window is now that of its syncs. `recover --force` continued without a lost step in the test.

**Tests.** `tests/simulator/test_pool_replacements.py`, with an expected failure for the open case.
