# Stopping a run

## Problem

- A stopped job wrote a last checkpoint, but only the next commit record would have named it, and
  there was none. A resume therefore replayed updates, and failed if the update code had changed.
- Loops that end on a metric or a time limit end in different steps. The last group waited forever.
  The launcher guessed the end from its own groups' exits, which raced with its status polls.
- A service that got SIGTERM with the members exited before they had drained.

## Options

These were compared by reasoning. Only the chosen ones were built, and nothing was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Naming the last checkpoint | Log the last commit again with the new checkpoint, and send it in `Release`. No format changes, and it survives the loss of the service's disk. | A new record type changes two disk formats. An empty extra step changes step numbers. |
| Ending the loops | Lower every group's final step at a held boundary. Spares and learners then finish by the existing path. | Draining all groups raises `MemberReleased`, which skips the code after the loop. |
| Keeping a stop | In the memory of all leaders, which repeat it in each session, and in the commit record of a [numbered run](next-run-inherits-stop.md). | A log record alone is lost with the service's disk. |
| A signalled service | Under a launcher it ignores the signal. Alone, it serves until no group has been draining for 2 s. | A restart by the launcher costs a recovery, during which members give up their drain after 2 s. |
| Forked children | Block SIGTERM across the fork, and restore the default action in the child. | A Python handler that checks its process id, as before, does not run if the signal arrives just before the child blocks on a lock. |
