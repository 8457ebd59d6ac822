# Truncated histories passed the checker

**Problem.** Without a fault log, the checker took every torn file or restart for a power loss, and nothing marked the end of a history. Files that
were all cut at one time, as by an unfinished copy, passed. Two expected failures showed it.

| Option | Result |
|---|---|
| An end record in each file | Rejected untried: it needs a new format, and no history of a released version could pass. |
| Require that the last step ends a run, and explain no missing record without a fault log | Chosen. It needs no new record. |

**Cost.** The complete history of a killed job looks the same, so it needs `--interrupted`. The stored histories of all five releases are of that kind.

**Limit.** Files that are cut exactly at the end of an earlier run are a complete history of that run, and pass.
