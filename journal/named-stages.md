# Programs name their stages

**Problem.** Only a saved final step showed that a Replica had ended. A restarted program therefore trained a Replica that had ended by
`request_stop` or `break` in the later run, and its repeated `request_stop` ended that run. A group that left its loop alone joined the
others' epoch with its next Replica's update. [Inferring an identity](stopped-stage-trained-after-restart.md) from the call stack broke ordinary programs.

**Decision.** Programs declare the identity, and a second Replica without a name is refused. `CommitRecord.stages` lists the stages that the job
has entered. Groups store commits too, so the list survives the loss of the service's log. `quorum/stages.py` appends a stage before its first epoch.

| Option | Result |
|---|---|
| An optional name | Programs without one kept all wrong results. |
| Record the stage with the first step that it saves | The epoch is chosen before that, so it could mix two stages. A stage that stopped before its first step was never recorded. |
| Enter a stage as soon as one group opens it | A single `break` would end the stage of all groups, and a last Replica that only evaluates would prevent extending the training stage. A stage needs steps left, and waits for the other groups. |
| Lower an ended stage's final step to 0 | A lagging group would end on whichever step it was healing to, below the stage's end. The limit is `stage_start_step`, and becomes 0 only after a replay mismatch or a rollback below it. |
| Lower it only in the leader | The ranks took the later stage's update for a faulty `apply_update`, and raised `ReplayMismatchError`. `Heal.has_stage_ended` tells them. |
| Report only the leader's stage | With `--restart-scope rank`, a restarted rank would train its first stage beside a sibling in the second. Each rank declares its stages, and the earliest counts. |
| Report only the current name | A stage in which the job never saved a step would count as new after a rollback, and end its successors. A group reports its program's whole list. |
| Reopen a stage after a rollback into its steps | Groups that were not restarted are in the later Replica, and cannot return. |

**Cost.** A program that stops at a time limit must exit instead of opening its next stage. A step reads no new state, and a commit
grows by the names, which are absent in a job without stages.

**Tests.** `tests/scenarios/test_stages.py` and `tests/launcher/test_named_stages.py`. The simulator's `StageChecks` requires one stage per epoch, and no return to an earlier one.

## Only a declared stage may have another update

At first the inference from final steps stayed beside the names: a Replica whose final step was saved could end on a snapshot after a replay
mismatch, and the service tracked which groups could reproduce a claimed step. Two Replicas with one name and different updates therefore still
ended on an old step. That inference is deleted, with `SkipClaimedStep`. A job of 0.5.0 that was killed in a later stage pays for this: it has
no recorded names, so its first start must omit the earlier Replicas.

A crash between opening the next stage and its first loop still retrained the previous stage, since the job had not entered the next one. The
launcher now passes the stages that a program has left to its restart. A repeated command cannot know them, and resumes the previous stage.

## What remains inferred

`RunEnd` has a phase and a transition table. These parts of the plan to declare the end of a run were not built:

| Part | Reason |
|---|---|
| Separate log records for a run's start and end | The service's log may be lost, so the groups must store both facts. They already do in the amended commit, and a second record would repeat it. |
| No use of final steps in `is_in_earlier_stage` | Consecutive commands without names, and a program that reopens one stage, still repeat Replicas whose closes must not end the run. |
| No memory files, directory sample or 20 s and 90 s timers | They serve processes that start near the end of a run and cannot tell whether they belong to it or to the next. Stage names do not say that. Each command would have to declare a run id of its own. |

## Random kills

`tests/scenarios/test_stage_faults.py` kills groups and the service in a program of three stages. With a last stage of 30 steps, 2 of 600 seeds
left one group waiting: its admission backoff outlasted that stage, and the simulator has no launcher for which closing groups would wait.
That is the known case of a group that misses the end. With 210 steps, all 600 seeds passed. No seed violated an invariant.

## A lagging program declares its run

A Replica that opened after the others had closed theirs was taken for the first of a new command. It started a run, and waited there alone. A launcher's
memory file usually prevents that. Six ways of delaying one group under a launcher did not reproduce it, but members without a launcher did so
at once, with shared and with distinct stage names. The stored `left_run_number` cannot decide it, since a new command reads the same number.
The program knows whether its own previous Replica has left that run, so its `Hello` says so. Test: `tests/launcher/test_lagging_programs.py`.
