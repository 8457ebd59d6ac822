# Schedules, small state and metrics in the update

A learner replays updates without the loop. Version 0.3.0 stepped the scheduler inside the update, so a
`LambdaLR` with another function gave another checksum, and a scheduler that reads a loss had no input.
Assignments to `param_groups` were averaged, which can give a value that no group chose. Groups with 1, 9
and 90 tokens got the mean of their means, -0.533, where the token mean is -0.145.

| Option | Result |
|---|---|
| Average numbers, as 0.3.0 did | Cannot carry strings, lists or a `state_dict` whose keys change. |
| Send changes through the service | Not built. The update log would no longer suffice for a replay, and the service would handle each group's payload in each step. |
| Refuse contributors that differ | Not built. It makes a rolling restart impossible. |
| Reduce a byte string by its maximum | Chosen. |

The maximum is associative, so every topology gives one result, and it needs no second round. A header
orders the strings by change count and then by group. A contributor steps its schedulers, packs the
result and undoes it; only the update changes the state. The tensor has a fixed size, so the text is
compressed with the saved text as the dictionary: 1 KiB per step carries changes to up to 64 KiB of state.

A metric is seven float64 sums, from which the weighted mean, the sum and non-finite values follow. They are
scaled by 2⁻⁶⁰⁰, which is exact, because the outlier test would otherwise take a token count for the largest
value of a gradient. A weight multiplies the gradient before the all-reduce, and the mean weight divides it
afterwards. That costs two passes over the gradient, paid only by programs that pass a weight.

A `GradScaler` overflows on purpose. Rejecting that gradient would issue the batch again at the same scale and
end in its quarantine, so the contributor sends a flag instead and the update lowers the scale.
