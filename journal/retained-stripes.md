# Copying retained stripes, and checking forked histories

## The copy

A shrunk job could not release its groups, since nothing moved their stripes of old checkpoints. The
alternatives below were rejected by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| Stage the whole stripe, as a heal does | Needs up to one more shard of memory in a job of three groups. |
| A second file writer | Would repeat the pacing, the syncs and the cleanup of the checkpoint writer. |
| A pin that fetches its next 16 MiB when the writer has released the last | Chosen. |

Three traps were found while writing it:

- A download counts a refused connection as a source without the data. The service deletes a checkpoint
  whose data is missing, so a partition could have deleted one. The copy now audits each source's answer.
- Deleting the old stripe when the new one is written is wrong: another holder may not have fetched from
  it yet. It is marked when the service publishes the new holders, and deleted only once no recovery can
  replay from that step.
- A deletion that was queued before a rollback names step indexes that the fork writes again. Entering
  a fork cancels the queued ones. Abandoned files go at the fork's first commit, not at its epoch, since a
  recovery may still return to the parent.

## Evidence of a grown job

The first version took the existence of a sibling's `job` file as evidence, and an own file as proof of
a bound disk. Its test started a new job: every member preallocates that file. The record is now read.

## The checker

Its tables were keyed by step, which a rollback repeats. Reading the history once per job id would need
readers that skip events in the middle of their state. Instead the readers key by epoch and step, and
each job id gets a view with its own and its inherited steps, on which the unchanged checks run. Shared
steps are checked once per job id, so the time grows with the number of rollbacks.
