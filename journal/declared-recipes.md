# Containers, counters, context parallelism and undetectable cases

Model testers found programs that trained without an error, but not like a plain loop. This entry overturns the open cases of
`integer-buffer-mean.md`, `split-activation-shares-dropout-mask.md`, `flag-reset-in-evaluation-dropped.md` and `stored-checksums.md`.
The alternatives were rejected by reasoning, without a trial. No cost was measured.

| Problem | Choice | Rejected |
|---|---|---|
| A container optimizer's hooks never ran if its members were passed. | The update calls the container's `step`, and saves its members. Members are refused without a container that has hooks. They have no reference to it, so importing the adapter wraps torch's two registration methods. | Calling only its hooks ignores a custom `step`. A heap search would also find hooks from before the import, but such a search has crashed other threads. |
| A router's token counter held one group's counts. | The update has the largest and smallest digest of each integer buffer, and unequal ones are refused. A declared sum sends differences as 32-bit words, whose float64 sums are exact. | Always summing multiplies batch norm's counter by the group count. |
| A sum needs the mean's divisor, which `apply_update` does not receive. | Each group sends 64 pseudorandom bytes. The divisor is the least common denominator of their means. | The update's link has the count. Passing it would be simpler, but changes the core's callback interface. |
| Context-parallel ranks got different sequences. | The mesh's dimension names decide. Unknown or mixed names require `data_mesh`. | Requiring it for unnamed meshes refuses every plain `fully_shard(model)`. |
| The parts of a split activation shared a dropout mask. | The first step compares each dropout's generator state and input between ranks. Equal states with inputs that differ by over 5% are refused. Unlike choosing a seed from this evidence, a wrong guess changes no result. | Refusing all dropout refuses correct programs with replicated activations. |
| A removal in `use_saved_state()` was dropped. | A block is refused if it hides additions whose removal would leave no trace, unless it has `keep_additions=True`. | Refusing every addition refuses lists whose `clear()` is detected. |
| A flipped bit changed the position of a format 1 export. | The export loads, and its position needs `allow_unverified=True`. | Refusing the file loses weights that have a checksum. |

**Failed attempt.** Comparing every integer buffer refused a batch norm that only some groups had run. Its counter is now exempt.
Ignoring all unchanged buffers instead would accept a counter that each group raises by 0 or 1.
