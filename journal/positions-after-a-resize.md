# A fixed index after a resize

A launcher divided the job's current members by `--launcher-count`. After a growth, its original command exited, or started
another launcher's ranks.

A file with the launcher's member count would not help a replacement with an empty disk. The job now records its earlier
sizes. A launcher takes the division that its directories match, or the only one that is possible, and is refused otherwise.
`--members-per-machine` states the count, and depends on no size.
