# Programs name their stages

Only a final step showed that a Replica's stage had ended. A restarted program therefore trained a stage that had ended by
`request_stop` or `break` in the later run, and its repeated `request_stop` ended that run.

`Replica(stage=...)` declares the stage, and `CommitRecord.stages` lists those that the job has entered. Groups store commits too,
so the list does not depend on the service's log. The service sends `EndStage` before it answers the report of a group in an ended
stage. The leader then lowers its final step to 0 before it reports a position, so the rules for a completed stage apply.

The first version lowered the final step only in the leader. After a kill of all processes, the ranks then took the later stage's
update for a faulty `apply_update`, and raised `ReplayMismatchError`. `Heal.has_stage_ended` now tells them.

Recording each stage's last step was considered and not built: after a rollback below that step, the stage would have steps left.

Open: the name is not required yet, and an epoch may mix two stages if one group leaves a stage while the others still train it.
