# Snapshot plus replay, not a rolling heal

With a large gradient, a learner spends much of its link on updates. A rolling heal copies one
partition at a time at the current step and fetches only the copied partitions' part of each
update. With link rate L, update rate u and shard S, the ideal falls from `S / (L - u)` to
`(S / u) ln(L / (L - u))`.

`benchmarks/rolling_heal.py` builds both on the real chunk server and fetcher; one partition is
snapshot plus replay. 64 MiB, a gradient of 1/7, 1.5 s steps, 100 Mbit/s, one source with no
all-reduce, every step verified. Three alternating runs at a load average of 79 to 141:

| Design | Ideal | Seconds, BBR | Seconds, CUBIC | Update bytes / shard |
|---|---|---|---|---|
| Snapshot plus replay | 11.2 | 18.1, 17.3, 14.7 | 14.7, 13.8, 11.3 | 1.0 to 1.7 |
| Rolling, 16 partitions | 7.6 | 9.3, 9.6, 8.6 | 8.8, 8.2, 8.4 | 0.43 to 0.52 |

The rolling heal is 26% to 49% shorter here, and needs almost no spool. It is also less sensitive
to an idle link: each lost second adds updates of the whole state to a snapshot heal. With the
fetcher's earlier limit of 3 streams, at twice the size and step time, the order was not even
stable: 30.4, 28.2, 25.6 s against 24.2, 34.1, 23.1 s.

We keep snapshot plus replay:

- A rolling heal must update one tensor from its slice of the gradient alone. `apply_update` is one
  function of the whole state, whose gradient names need not match the state's; clipping by a global
  norm and shared step counters break the assumption.
- Its partitions belong to different steps, so no checkpoint can be its snapshot. Learners could not
  share chunks, and a cold start would need the other code anyway.
- It shortens only the learner's absence: at the reference size, from an ideal of 74 s to 54 s for
  one group in 256. That is 0.04% of
  goodput at a fault every 3 minutes. Survivors lose the same in both designs.

Reopen this if the interface gains a per-tensor update.
