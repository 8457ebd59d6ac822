# Journal

Each entry records a problem, the options that were tried, and why one was chosen. It describes the code of its time, so paths and
figures may be outdated; the [manual](../README.md#documentation) describes the current product. Add each new entry to this index.

## Measurements

- [The state of the bug round for 0.7.0](bug-round-0.7.md)
- [Where the time of the main job goes](time-of-the-main-job.md)
- [The tail of the all-reduce](all-reduce-tail.md)

## Design decisions

### Protocol and recovery

- [A crash between the all-reduce and the acknowledgement](applied-steps.md)
- [A job on copied directories continues under a new id](copies-continue-under-a-new-id.md)
- [A proof holds at one instant](stale-evidence.md)
- [Aggregators](aggregators.md)
- [Bad batches](quarantine.md)
- [Control plane](control-plane.md)
- [Inputs as part of the job's identity](job-inputs.md)
- [Job identity](job-identity.md)
- [Large groups and reconnect storms](large-groups-and-reconnect-storms.md)
- [Late groups](late-groups.md)
- [One commit path](commit-path.md)
- [One derivation of the job's head](one-derivation-of-the-head.md)
- [One leader per group, always](group-leader.md)
- [Programs name their stages](named-stages.md)
- [Recovery and epoch changes](recovery.md)
- [Resizing a running job](resize.md)
- [Restarted disks are no proof without the proposing log](restarted-disks-without-the-log.md)
- [Rolling back without a restart](rollback.md)
- [Schedule revisions](schedule-revisions.md)
- [Standbys](standby.md)
- [Stopping a run](stopping.md)
- [The disk of an incomplete group votes](voters.md)
- [The reconnect storm with encryption](reconnect-storm.md)
- [The restart of a service of 1,000 groups](restart-of-1000-groups.md)
- [The service with thousands of groups](many-groups.md)
- [The time of a cold start](cold-start.md)
- [Three kinds of hang went undetected](undetected-hangs.md)
- [Where a round of 131,072 ranks goes](control-plane-rounds.md)

### All-reduce and transport

- [A crash repeats almost nothing](crash-repair.md)
- [All-reduce](all-reduce.md)
- [Frames that arrive after an abort](late-frames.md)
- [Where a crash's stall goes](crash-stall-phases.md)
- [Crashes of the two-level all-reduce](two-level-crash-stall.md)
- [Encrypting every connection](encryption.md)
- [Gradient compression](gradient-compression.md)
- [Keeping limited links full](all-reduce-pacing.md)
- [Limits of a listener](listener-limits.md)
- [Model check of early operands and of the repair of an interrupted all-reduce](repair-and-early-operands-model.md)
- [Native lanes](native-lanes.md)
- [One interface per local rank](several-interfaces.md)
- [Overlapping the all-reduce with the backward pass](overlap.md)
- [Quantizing a sum that one contribution dominates](requantization.md)
- [Row sums of `int2` have four bits](partial-sum-width.md)
- [Sparse gradients](sparse-gradients.md)
- [Sums that ignore their order](reproducible-sums.md)
- [The error of int4 and int2 did not cancel](compression-bias.md)
- [The median stall of a kill](kill-stall.md)
- [The next all-reduce starts before the commit](early-scatter.md)
- [The safetensors library, and the socket stacks](libraries-and-sockets.md)
- [The stall around an admission](admission-stall.md)
- [What follows the backward pass](serial-remainder.md)

### State, storage and heals

- [A full-size step is limited by memory traffic](memory-traffic.md)
- [A heal's snapshot is a checkpoint](snapshots-are-checkpoints.md)
- [A learner's streams and its heartbeats](receive-window.md)
- [A learner's threads and work grew with the job](learner-cost-grew-with-the-job.md)
- [A member's memory with a large gradient](member-memory.md)
- [A restart on an intact machine copies no snapshot](process-restarts.md)
- [An erasure code for the update log](erasure-code.md)
- [An unthrottled heal inside a running job](heal-in-a-job.md)
- [Checkpoints after a fault, and their cost](checkpoints-per-fault.md)
- [Checkpoints skip unchanged chunks](unchanged-checkpoint-chunks.md)
- [Copying retained stripes, and checking forked histories](retained-stripes.md)
- [Verified copies](verified-copies.md)
- [Costs per tensor and per learner](per-tensor-cost.md)
- [Flipped bits in exports and in the service's log](stored-checksums.md)
- [Hashing and copying beside a Python trainer](checksums-and-the-gil.md)
- [Where the step of a real model goes](real-model-steps.md)
- [Hashing inside Adam and the gradient copy](fused-hashes.md)
- [Heal time in a real job](heal-time.md)
- [Heals that restarted from zero](heal-restarts.md)
- [Incomplete groups serve their stripes](incomplete-groups-serve-stripes.md)
- [Loading an export into another sharding](resharding.md)
- [One group heals many, and three other costs of a heal](mass-heals.md)
- [Peak memory at full size](full-size-memory.md)
- [Scheduling chunks among sources and learners](chunk-transport.md)
- [Snapshot plus replay, not a rolling heal](rolling-heal.md)
- [The cost of durability per step](durability-cost.md)
- [The disk idled during the apply and the seal](early-stripe-write.md)
- [The holders write an export](exports-by-the-holders.md)
- [The update log reuses one file per update](update-log-slots.md)
- [Unreadable, deleted and full disks](disk-faults.md)
- [Uploads and the witness](uploads-and-the-witness.md)
- [Where a full-size step's time goes](full-size-step.md)

### Launcher, pool and monitoring

- [A launcher checks one postcondition before it exits](launcher-postcondition.md)
- [Duties of a lost machine](lost-machines.md)
- [Failure domains](failure-domains.md)
- [Logging to a full pipe](log-queue.md)
- [Machines are a pool](machine-pool.md)
- [An overloaded pool moved live machines](overloaded-pool-moved-machines.md)
- [A position has a deadline for progress](pool-position-deadline.md)
- [An exchanged machine never brought its vote back](exchanged-disk-never-returned.md)
- [A member's early signal ended the sibling launcher](early-signal-ended-sibling.md)
- [A partly drained machine kept a spare out of a stalled job](drained-group-blocked-a-spare.md)
- [The pool exchanged a partly drained machine too early, or never](drained-machine-was-exchanged-too-early.md)
- [The link deadline only ever exchanged one end of a link](link-deadline-exchanged-one-end.md)
- [The warm-up check hid the duration of the first computation](check-hid-the-first-computation.md)
- [A signal at the end of a stage ended the healthy sibling launcher](signal-at-stage-end-ended-sibling.md)
- [A machine that could not train kept its position](stuck-machine-kept-position.md)
- [The pool stopped the standby with the newest log](pool-stopped-newest-log.md)
- [A power loss after a takeover stalls a pool (open)](power-loss-after-a-takeover.md)
- [An outage during a signalled service's last upload stalled its successor](outage-during-the-last-upload.md)
- [A service that kept running ignored another service's uploads](running-service-beside-another-deployment.md)
- [A force stayed refused after an outage of the store](force-refused-after-store-outage.md)
- [A superseded service does not resume from its successor's seal](superseded-service-ignores-seal.md)
- [Last attempts at five losses of the store and of new jobs](last-attempts-at-store-losses.md)
- [Proposed replacements blocked a recovery](proposed-replacements-blocked-recovery.md)
- [The pool displaced working machines, and ignored a vacancy's domain](pool-displaced-working-machines.md)
- [The pool's planner was quadratic](pool-planner-was-quadratic.md)
- [Monitoring](monitoring.md)
- [One loop starts and stops a pool's groups](one-loop-in-the-pool-launcher.md)
- [Stragglers and a true goodput](stragglers-and-goodput.md)
- [The incident history](incident-history.md)
- [The launcher](launcher.md)
- [What the dashboard and `status` say](operator-views.md)

### Training interfaces

- [A fixed global batch](fixed-global-batch.md)
- [Any optimizer, and collectives in the update](optimizers-through-state-dict.md)
- [Callbacks on saved steps, and several batches in one framework step](framework-committed-callbacks.md)
- [Containers, counters, context parallelism and undetectable cases](declared-recipes.md)
- [Continuing from an export](batch-position.md)
- [Cursors of stateful streams](stream-cursors.md)
- [Detecting a program's undeclared state](undeclared-state-checks.md)
- [Refusing a process that lacks a changed module attribute](module-attribute-trials.md)
- [A changed attribute, mode, counter or generator was lost in a fault](stale-module-attributes.md)
- [A model that was saved before a `break` was one step old](break-saved-previous-model.md)
- [A `break` in a trial saved a wrong step or dropped it](previews-before-trials.md)
- [A `break` in a resume's warm-up ends the job one step early](break-in-resume-warmup.md)
- [A trial undid a guarded assignment](trial-undid-guarded-assignment.md)
- [A restart before a statistic's first read was refused](statistic-refused-before-its-first-read.md)
- [A stop in the step after an attribute's first change blocked the resume](kill-after-first-attribute-change.md)
- [A step hook's probe copied an unrelated global](probe-copied-unrelated-global.md)
- [A coincidence counted as an outdated copy of a DataModule's state](coincidence-counted-as-copy.md)
- [A transient fault refuses a group for good (open)](transient-fault-refuses-a-group.md)
- [Assignments in start hooks were refused](start-hook-assignments-were-refused.md)
- [Fixed shards that draw noise were refused](noisy-shards-were-refused.md)
- [The observing property crashed programs](observing-property-crashed-programs.md)
- [The record of attributes named unchanged layers](attribute-record-named-unchanged-layers.md)
- [Trials after stale reads](stale-read-trials.md)
- [The corpus of module attributes, on real jobs](corpus-of-module-attributes.md)
- [The reset of a summed buffer counted once per batch](summed-buffer-reset-counted-per-batch.md)
- [A hook or an optimizer saved steps that no replay could repeat](unreplayable-updates.md)
- [The probe of updates missed samplers, tensors' attributes, shared values and outside modules](probe-missed-variables.md)
- [A resume lost a parameter's gradient hook or attribute](parameter-hooks-lost.md)
- [DiLoCo](diloco.md)
- [Differences that only some outer steps of DiLoCo have](diloco-extra-differences.md)
- [Refusing the read instead of following the value](framework-declared-reads.md)
- [Running a framework's loop on a Replica](framework-integrations.md)
- [Schedules, small state and metrics in the update](proposals-and-metrics.md)
- [State on an accelerator](state-on-an-accelerator.md)
- [The schedule keeps a stream on few groups](stream-affinity.md)
- [Streams and samplers](sequential-sources.md)
- [The audit](audit.md)
- [The launcher fails a job whose program opens no Replica](unported-programs.md)
- [The PyTorch adapter](pytorch-adapter.md)
- [The torchtitan integration](torchtitan.md)
- [Why three checks still inspect the program](checks-that-inspect-the-program.md)

### Tests and measurements

- [A real S3 server in the tests](real-s3-server.md)
- [A test suite that cannot fill the disk or hang](bounded-test-suite.md)
- [Faults on separate machines](separate-machines.md)
- [Figures of earlier versions](figures-of-earlier-versions.md)
- [History checker and synthetic workload](history-checker.md)
- [Protocol tests without patched source text](protocol-tests.md)
- [Review of the tests that changed for 0.7](review-of-changed-tests-0.7.md)
- [Storage and heal figures on a loaded machine](storage-measurements.md)
- [The baseline](baseline.md)
- [The chaos runner](chaos-runner.md)
- [The documents listed bugs as limits](limits-review.md)
- [The duration of the test suite](test-duration.md)
- [The fixed global batch and the streams, measured end to end](fixed-batch-measurements.md)
- [The independent promise check](promise-check.md)
- [The reference deployment](reference-deployment.md)
- [The restored fault tests](restored-fault-tests.md)
- [What the simulator may exempt](simulator-exemptions.md)

## Bugs

### Frameworks

- [Accelerate initialized on device 0 in every group](accelerate-initialized-device-zero.md)
- [`LightningCLI` crashed in its second group](lightning-cli-configuration-existed.md)
- [Lightning's transfer hooks were refused as start hooks](lightning-transfer-hook-refused.md)
- [A schedule-free optimizer's first evaluation ended a framework's job](schedule-free-evaluation-refused.md)
- [A slow callback got all groups restarted as hung](slow-callback-hung-all-groups.md)
- [Hung callbacks stalled a job for an hour](hung-callbacks-were-undetected.md)
- [A DataModule's load detached its dataset](lightning-load-detached-dataset.md)
- [A loader kept its DataModule's initial state after a resume](lightning-loader-kept-initial-state.md)
- [A repeated start hook saw the later state of its callback](repeated-start-hook-saw-later-state.md)
- [Repeated hooks get entries, numbers and outputs of the saved step](repeated-hooks-get-saved-results.md)
- [A repeated start of an epoch trained with values of a later state (open)](epoch-start-results-are-saved.md)
- [Lightning refused the usual calls of a schedule-free optimizer](lightning-wrapper-bypassed-evaluation-mode.md)
- [A loader's copies of a DataModule's state are tracked](lightning-loader-copies.md)
- [An Accelerate evaluation inside a step drew its group's random numbers (open)](accelerate-evaluation-differed-between-groups.md)
- [torchtitan's groups validated on different samples](torchtitan-validation-position.md)
- [Framework bugs that stay open in 0.7.0](framework-bugs-that-stay-open.md)
- [A repeated start hook lost a later change of its callback](repeated-start-hook-lost-later-change.md)
- [A repeated `on_train_batch_end` assigned from a dry run's loss](repeated-batch-end-saw-dry-run-loss.md)
- [A loader did not follow its DataModule's saved state](lightning-loader-missed-datamodule-state.md)
- [A DataModule loaded a stale state in every step](lightning-datamodule-loaded-stale-state.md)
- [A held iterator refused the continuation of an Accelerate job](held-iterator-refused-continuation.md)
- [A moved Accelerate job overwrote its best model](moved-accelerate-job-missed-its-marker.md)
- [A reverted dataset returned other samples](loader-revert-read-other-samples.md)
- [`callback_metrics` lacked a logged name in its first step](lightning-callback-metric-missing.md)
- [`end_of_dataloader` was never true in training](accelerate-end-of-dataloader.md)
- [`gather` of a training total covers one group after an evaluation](accelerate-gather-of-training-totals.md)
- [`LightningModule.backward` could edit one group's gradient](lightning-backward-edited-local-gradient.md)
- [`loss.backward()` bypassed the refusal of gradient edits under Accelerate](accelerate-gradient-edit-after-tensor-backward.md)
- [`on_optimizer_step` saw the next `global_step`](trainer-optimizer-step-counter.md)
- [`sync_batchnorm=True` was ignored](lightning-sync-batchnorm-was-ignored.md)
- [`sync_gradients` was true in each micro-batch of the first step after `loss.backward()`](accelerate-sync-gradients-after-tensor-backward.md)
- [`trainer.train_dataloader.sampler` raised AttributeError](lightning-training-loader-attributes.md)
- [A `Trainer` callback that lowered the accumulation dropped samples](trainer-accumulation-change.md)
- [A continued Accelerate run lacks the changes after its last step](accelerate-changes-after-last-step.md)
- [A dataset's `set_epoch` was never called](framework-dataset-epoch.md)
- [A dry run changed Lightning's callback_metrics](lightning-dry-run-callback-metrics.md)
- [A framework's writer in `on_saved` took its step for an undone one](framework-write-in-on-saved.md)
- [A group without the best checkpoint returned the last weights](trainer-best-checkpoint-missing.md)
- [A hang of Accelerate's main process stalled the job for minutes](accelerate-hang-before-main-check.md)
- [A Lightning callback kept abandoned counts after a rollback](lightning-callback-kept-later-keys.md)
- [A Lightning strategy's `reduce` returned one group's value](lightning-collectives-were-local.md)
- [A paused main process still writes files with names of its own](paused-main-process-stays-open.md)
- [A prepared ChainedScheduler crashed](accelerate-chained-scheduler.md)
- [A removed Accelerate group was still the main process](accelerate-removed-main-process.md)
- [A repeated `training_step` writes later weights (open)](lightning-repeated-step-writes-later-weights.md)
- [A repeated epoch hook drew other random numbers](repeated-epoch-hook-drew-other-numbers.md)
- [A resized framework job could not resume without the service's log](framework-world-size-after-resize.md)
- [A restarted group's preparation stopped the training groups](framework-preparation-blocks-training.md)
- [A second backward() for one batch crashed](framework-second-backward.md)
- [A second prepared training loader gave all groups the same batches](accelerate-second-training-loader.md)
- [A second Trainer trained nothing](second-trainer-trained-nothing.md)
- [A second Trainer's save_model wrote nothing](second-trainer-skipped-its-write.md)
- [A signal or an exception counted as the end of training](framework-failure-finishes-job.md)
- [A spare failed a job that ended by break](accelerate-spare-failed-finished-job.md)
- [A step hook that read the framework's step could not be replayed](framework-counters-in-replay.md)
- [A step's later batches saw the collator of the next step](list-batches-saw-a-later-collator.md)
- [A step's second write of a path was lost with the first writer](second-write-of-a-step-was-lost.md)
- [A stop that waited for min_epochs ended every later run](lightning-deferred-stop-was-permanent.md)
- [A thread that logged ended the job](framework-logging-thread.md)
- [A Trainer callback that unfroze a parameter got advice that it could not follow](trainer-callback-unfroze-parameter.md)
- [A Trainer's evaluation between two micro-batches differed between groups](trainer-evaluation-differed-between-groups.md)
- [A validation between two micro-batches lost its write to a buffer](validation-buffer-write-was-lost.md)
- [Accelerate had no main process where a script needed one](accelerate-main-process.md)
- [Accelerate logged a dry run's loss](accelerate-dry-run-loss.md)
- [Accelerate's wait_for_everyone() was no barrier](accelerate-barrier.md)
- [After a takeover, each overwritten checkpoint stalled the job or stayed on disk](framework-status-after-takeover.md)
- [All groups exited with 0 when the best checkpoint was lost](trainer-lost-best-exited-with-zero.md)
- [An Accelerate epoch may have no applied step](accelerate-epoch-without-applied-step.md)
- [An Accelerate group that jumped to the last step omitted its epilogue](accelerate-jump-to-last-step.md)
- [An Accelerate run continued without the record of its last epoch's end](accelerate-continued-without-its-marker.md)
- [An Accelerate script decided on an epoch that had not ended](accelerate-decisions-after-a-jump.md)
- [An Accelerate script that sharded by `process_index` trained on one shard](accelerate-process-index-dropped-samples.md)
- [An evaluation on Accelerate's training loader had more batches than its length](accelerate-training-loader-length.md)
- [An output of a fixed name held the wrong step, or another job's](framework-overwritten-outputs.md)
- [An unfinished iteration disabled the refusal of `gather`](accelerate-gather-after-unfinished-iteration.md)
- [Callbacks saw the changes of the step in progress](callbacks-see-unsaved-changes.md)
- [Clipping applied to a group's own gradient, or to none](framework-local-clipping.md)
- [Collectives and metric objects covered one group](framework-local-collectives.md)
- [Collectives of the Trainer and of `accelerate.utils` returned one group's value](framework-collectives-were-local.md)
- [Framework checkpoints were empty, unsynced or shared by two jobs](framework-checkpoint-writes.md)
- [Framework jobs trained on incomplete data](framework-data-preparation.md)
- [Gathering an evaluation's objects inside an epoch was refused](accelerate-gather-after-evaluation.md)
- [Groups deleted, overwrote and forgot the best checkpoint](framework-stale-checkpoint-decisions.md)
- [Hooks after the optimizer's step saw no gradients](framework-gradients-after-step.md)
- [Lightning dropped `self.log` of `on_train_start`](lightning-train-start-log-dropped.md)
- [Lightning forgot the inputs of its decisions](lightning-unsaved-decisions.md)
- [Lightning's `trainer.train_dataloader` was empty](empty-lightning-training-loader.md)
- [Lightning's `training_step` got no container around its batch](lightning-loader-container-was-dropped.md)
- [Lightning's groups logged different validation results for one step](lightning-validation-differed-between-groups.md)
- [Logged means, counts and entries were wrong](framework-logged-values.md)
- [Outputs in many directories leaked disk space and descriptors](framework-output-leaks.md)
- [Printing process_index before gather() is refused](accelerate-process-index-read.md)
- [Repeated hooks changed the saved state twice, or not at all](framework-repeated-hooks.md)
- [Repeating a finished job withdrew its valid checkpoints](repeated-job-withdrew-checkpoints.md)
- [Rotation bypassed a CheckpointIO plugin](lightning-rotation-bypassed-plugin.md)
- [strategy.connect raised before fit](lightning-connect-without-trainer.md)
- [sys.exit(0) inside an Accelerate loop does not end the run](accelerate-exit-in-loop.md)
- [The callback states of `ckpt_path` survived a rollback to step 0](lightning-ckpt-path-outlived-rollback.md)
- [The documented port of a Lightning script turned shuffling off](lightning-port-dropped-shuffling.md)
- [The first of two Accelerate optimizers never trained](accelerate-calls-between-optimizers.md)
- [The Lightning example failed after a short run](lightning-example-without-validation.md)
- [The state of a DataModule or of `on_save_checkpoint` was lost in a resume](lightning-datamodule-state-was-lost.md)
- [The Trainer ignored split_batches](trainer-ignored-split-batches.md)
- [torchtitan neither logged nor validated an audited step](torchtitan-skipped-audited-steps.md)
- [torchtitan's `ntokens_seen` stayed 0](torchtitan-token-counter-stayed-zero.md)
- [Two ModelCheckpoint callbacks shared one file](lightning-shared-checkpoint-name.md)
- [Validation between micro-batches used unsaved buffers](framework-validation-on-unsaved-buffers.md)
- [Wrong results that looked like correct programs](framework-remaining-wrong-results.md)

### Exports

- [A continuing job gave up on the quarantined batches](export-with-quarantine-gave-up.md)
- [A damaged or archived export ended every launcher](damaged-export-ends-job.md)
- [A failure after the last step skipped the final export](late-failure-skipped-final-export.md)
- [A final export without one rank counted as written](incomplete-final-export.md)
- [A malformed export header exhausted memory](export-header-memory.md)
- [A paused export blocked every rollback](paused-export-blocked-rollback.md)
- [A paused export kept a shrink's removed groups running](silent-export-kept-removed-groups.md)
- [A resumed step repeats its warm-up](resume-step-repeats-its-warmup.md)
- [A resume waited 30 s before it started its copy](resume-waited-before-its-copy.md)
- [A rollback deleted the checkpoint of a running export](rollback-during-an-export.md)
- [A rollback waited for an export that a crashing group could not serve](rollback-waits-for-crashing-groups-export.md)
- [A run ended without its final export](final-export-missing.md)
- [A signal gave exit code 2 and "the job finished"](signal-exit-code-with-export.md)
- [A signal in a long step leaves no final export](drain-timeout-loses-final-export.md)
- [A truncated export counted toward `--keep`](truncated-export-counts-as-kept.md)
- [An emptied final export is not replaced](empty-final-export.md)
- [An export beside a rollback deleted the new history's checkpoint](rollback-export-deletes-checkpoint.md)
- [An export counted skipped batches as consumed](skipped-batches-counted-as-consumed.md)
- [An export failed during a resume or a shrink](export-during-resume-or-shrink.md)
- [An export had an older or an abandoned step](export-had-another-step.md)
- [An export ignored its timeout while sources were silent](export-timeout-with-silent-sources.md)
- [An export never learned of groups that reported after its grant](export-lacked-later-sources.md)
- [An export of 0.4.0 kept a layer frozen](old-export-kept-layers-frozen.md)
- [An export of a lost step delayed a rollback](export-of-a-lost-step-delays-a-rollback.md)
- [An export of an older checkpoint had no batch position](older-export-without-batch-position.md)
- [An offline export preceded a rollback that the resume completed](export-during-interrupted-rollback.md)
- [Exports of an abandoned history were taken for current ones](stale-exports-after-restore.md)
- [Files of two exports were loaded as one](mixed-export.md)
- [One exporter deleted another's finished export](exporters-delete-each-other.md)
- [The rows of an old two-dimensional export were joined in the wrong order](old-export-interleaved-rows.md)
- [`convert` did not sync its output](convert-not-synced.md)
- [`export --data-dir` exported an abandoned history](export-of-abandoned-history.md)
- [`export --data-dir` took an old copy for proof](export-trusts-old-disk.md)
- [`export --job-id` accepted any job of the lineage](export-job-id-ignores-rollback.md)
- [`final-step-60` held step 20](final-export-had-old-step.md)
- [convert dropped the generation settings](convert-drops-generation-settings.md)

### Rollbacks and resizes

- [A cancelled growth kept its heals](cancelled-growth-kept-its-heals.md)
- [A fixed index after a resize](positions-after-a-resize.md)
- [A growth confirmed an unfinished shrink](growth-confirmed-unfinished-shrink.md)
- [A growth lost the majority](growth-loses-majority.md)
- [A growth stops the run after the added groups have closed a Replica](growth-after-closes-stops-the-run.md)
- [A job that resumed on two groups could not shrink](shrink-to-two-refused.md)
- [A job whose newest step was lost refused a rollback](rollback-refused-after-forced-recovery.md)
- [A learner of an ended run hung after a rollback](ended-run-learner-hung-after-a-rollback.md)
- [A pending installation replaced the state of a finished or admitted group](dropped-rollback-ends-with-an-old-state.md)
- [A recovering or superseded service ended an added group](added-group-refused-by-stale-service.md)
- [A released directory waits for no growth](released-directory-waits-for-no-growth.md)
- [A repeated shrink with another minimum did not wait for the copies](repeated-shrink-does-not-wait.md)
- [A rollback after a resume computed steps in a later loop](rollback-after-resume-used-later-loop.md)
- [A rollback between two Replicas calls no `on_rollback`](rollback-between-replicas-unannounced.md)
- [A rollback into an earlier loop mixed two datasets](rollback-mixed-two-loops.md)
- [A rollback on a full disk lost the reserve](rollback-lost-reserve.md)
- [A rollback undid earlier skips and requeues](rollback-forgets-skips-and-requeues.md)
- [A service crash in a large growth stalled the job](service-crash-in-a-growth.md)
- [A shrink waits for a regular checkpoint after a loss before step 0](shrink-after-a-loss-before-step-zero.md)
- [A stop after a rollback ended no loop](stop-after-rollback-hangs.md)
- [A superseded service confirmed a resize](superseded-service-confirms-resize.md)
- [Added groups counted as lost disks](added-groups-counted-as-lost-disks.md)
- [After a growth, a service without its log and the added launchers waited for each other](added-launchers-and-a-lost-log.md)
- [After a rollback, a repeated stage ended another group's last loop](earlier-stage-ended-the-run-after-a-rollback.md)
- [One lost machine restarted a grown job](new-job-after-a-growth.md)
- [The head's checkpoint before a rollback](head-backup-before-a-rollback.md)
- [The next job at an address confirmed a shrink](shrink-confirmed-by-next-job.md)
- [A noisy program's required restart moved healthy batches](noisy-restart-moved-batches.md)
- [The restart after a rollback was a crash](rollback-restart-was-a-crash.md)
- [The status attributed a forced recovery's job id to a rollback](forced-recovery-described-as-rollback.md)
- [The status mixed two steps during a rollback](status-mixes-rollback-steps.md)
- [The status was seconds old after a large growth was dropped](status-stale-after-dropped-growth.md)

### Ends of runs, stages and drains

- [A change between two stages was discarded after a restart](stage-change-discarded-after-restart.md)
- [A crash between two Replicas was not restarted](crash-between-replicas.md)
- [A drain or a cordon was confirmed before its copies were restored](departure-confirmed-before-its-copies.md)
- [A drain stalled the job without --force](drain-below-the-minimum.md)
- [A draining group neither exits nor rejoins a job below its minimum (open)](draining-group-waits-in-a-stalled-job.md)
- [A drained group that stayed hung never exited](drained-hung-group-never-exited.md)
- [A drained group trained on in its next Replica](drained-group-opened-next-replica.md)
- [A drained launcher of the whole job stopped its service under training groups](drained-launcher-stopped-service.md)
- [A drained launcher stops its service during an outage of the other machines (open)](drained-launcher-exits-in-an-outage.md)
- [A drained or starting group prevented the restart between two Replicas](absent-group-prevented-restart-between-replicas.md)
- [A failed final save gave exit code 0](failed-final-save-exited-zero.md)
- [A failed program was restarted into the job's next command](restart-into-the-next-command.md)
- [A forked child's `sys.exit` hung the job](forked-child-closes-replica.md)
- [A frozen group returned after its drain](drained-group-restarted.md)
- [A healed group's next Replica inherited the end of the previous stage](next-replica-inherited-the-stage-end.md)
- [A hung base checkpoint blocked SIGTERM, drains, stops and shrinks](hung-base-checkpoint-blocked-drains.md)
- [Early and missing exits that stay open](exits-that-stay-open.md)
- [Hung disks blocked a run's first step and the operator's commands](checkpoint-write-deadline.md)
- [A hung learner of a staged program was not restarted](hung-learner-of-staged-program.md)
- [A late group exited with 0 without its code after the loop](late-group-exited-with-zero.md)
- [A launcher exited after a crash between two Replicas](launcher-exited-between-replicas.md)
- [A link outage ended a launcher](link-outage-ended-launcher.md)
- [A minute of a full disk ended the launcher](full-disk-ended-launcher.md)
- [A new run inherited the stop of the last one](next-run-inherits-stop.md)
- [A pending stop stalled the next run](pending-stop-stalled-the-next-run.md)
- [A process that started during an outage of the service exited](exit-without-service.md)
- [A program skipped its code after the loop, and `run` exited with 0](skipped-code-after-the-loop.md)
- [A program with Gloo collectives could abort at its exit](gloo-abort-at-exit.md)
- [A rank's crash between two Replicas released its sibling (open)](sibling-released-between-replicas.md)
- [A rank's next Replica got the release of its previous one](next-replica-got-the-previous-release.md)
- [A rank's stale Leave released the program's next Replica](stale-leave-released-next-replica.md)
- [A repeated Replica joined and ended a later run](repeated-stage-joined-later-run.md)
- [A repeated command waited for a claimed step that too few groups could save](repeated-command-waited-for-claimed-step.md)
- [A repeated earlier command did not save a claimed step](repeated-command-skipped-claimed-step.md)
- [A resize and an export ignored a change of the job](commands-ignored-a-changed-job.md)
- [A restart of the service forgot a drain](service-restart-forgets-a-drain.md)
- [A restarted program missed the stop of its last Replica](restarted-stages-ignored-the-stop.md)
- [A restarted program that repeated a finished stage stopped the next run](repeated-stage-stopped-next-run.md)
- [A restarted rank was released from a Replica that it had not run](restarted-rank-released-from-a-later-replica.md)
- [A restarted rank's earlier Replica released its healthy sibling](restarted-rank-released-its-sibling.md)
- [A restarted service hides the run's end that a standby has recorded](restarted-service-hides-the-run-end.md)
- [A resumed run ended below the last saved step](run-ends-below-saved-step.md)
- [A run ended without its last checkpoint](run-ended-without-checkpoint.md)
- [A second Replica with another update could not resume](second-stage-could-not-resume.md)
- [A rollback on suspended disks began without a checkpoint of the last saved step](rollback-skipped-checkpoint-on-suspended-disks.md)
- [A service restart undoes a confirmed drain](service-restart-undid-a-confirmed-drain.md)
- [A standby reported a resumed job as stopped](standby-reported-a-stop.md)
- [A staggered stop without a store lacked its checkpoint](staggered-stop-lacked-checkpoint.md)
- [A stop at the start of a resume left no seal](stop-during-resume-left-no-seal.md)
- [A stop before step 0 kept a job from starting](stop-before-step-zero.md)
- [A stopped Replica trained in the next run after a restart](stopped-stage-trained-after-restart.md)
- [A weight of two pipeline stages diverged](tied-weight-of-stages-diverges.md)
- [After an orderly stop of a stalled job, an unsaved step counted as saved](stop-left-acknowledged-step.md)
- [An earlier Replica's `request_stop` ends the next run](earlier-replica-stops-the-next-run.md)
- [An early launcher took the previous run's end for its own](early-launcher-adopted-previous-run.md)
- [An empty loop hid the next run from the launcher](empty-loop-hid-the-next-run.md)
- [An exception in a drained group's cleanup gave exit code 0](drained-cleanup-error-exited-zero.md)
- [An intact job resumed from its upload between two stages](stage-boundary-resumed-from-upload.md)
- [An orderly stop left no seal](stop-left-no-seal.md)
- [An orderly stop skipped its last upload](stop-skipped-last-upload.md)
- [A rollback into an earlier loop waited for the store](loop-restart-waited-for-the-store.md)
- [A stop during a loop's restart left the store unsealed](stop-during-loop-restart-was-not-uploaded.md)
- [SIGTERM to a service in an outage of the store stalled the job](shutdown-in-an-outage-stalled-the-job.md)
- [Another run's service took over a job](other-run-took-over-a-job.md)
- [Closing groups did not wait for a group in an earlier stage](earlier-stage-missed-the-last-step.md)
- [Consecutive commands deadlocked after the service's machine rebooted](repeated-command-kept-the-service.md)
- [Consecutive commands deadlocked on the service's launcher](next-command-kept-service-launcher.md)
- [Launchers and removed groups outlived their run](processes-outlive-their-run.md)
- [No standby took over between two Replicas](no-takeover-between-replicas.md)
- [Ranks waited for a sibling that crashed between two Replicas](ranks-hung-between-replicas.md)
- [The end of an iteration was taken for the end of the run](iteration-end-taken-for-run-end.md)
- [The eviction of one launcher ended the others of its group](peer-eviction-ends-launcher.md)
- [The exit of a loader worker crashed its member in another batch](loader-worker-exit-blamed-other-batch.md)
- [The next command's launcher killed a final save](next-command-killed-final-save.md)
- [The next run started before a stopping run had saved its claimed step](next-run-started-before-a-claimed-step.md)
- [The sibling of a drained rank waited until the end of the run](sibling-missed-a-drain.md)
- [The update log filled the service's disk](full-disk-stopped-service.md)
- [Without a launcher, a second Replica stalled two healthy groups of three](second-replica-counted-as-restarted.md)
- [`--launcher-count` was ignored without `--quorum`](launcher-count-ignored.md)
- [`drain` fails in a service restart, although the group leaves](drain-command-failed-in-a-service-restart.md)
- [`run` exited with 0 after one rank had crashed after its loop](rank-crash-after-the-loop-exited-with-0.md)

### PyTorch and data loading

- [A rollback restarted a noisy program twice](noisy-rollback-restarted-twice.md)
- [The clipping norm differed on Arm](clipping-norm-differed-on-arm.md)
- [The ranks of one warm-up got different inputs](ranks-repeated-different-inputs.md)
- [An evaluation's random draws made healthy groups fail the audit](evaluation-failed-the-audit.md)
- [`verify` reported a stream's cursors as undeclared state](verify-compared-stream-cursors.md)
- [`OrthoGrad` was refused unless its parameters were sorted](wrapper-state-order-refused.md)
- [An upload made forked workers block in obstore](store-client-hung-forked-workers.md)
- [Entries of `sys.path` broke a member's child processes](sys-path-broke-child-processes.md)
- [A stopped upload child blocked all uploads](stopped-upload-child-blocked-uploads.md)
- [Dropping Parquet streams hung healthy groups](stream-finalizers-hung-groups.md)
- [A rollback duplicated an entry of the Trainer's log history](rollback-duplicated-log-entry.md)
- [A `break` in a predicted trial dropped the last step](break-in-predicted-trial-dropped-step.md)
- [A `break` saved the metrics of a trial](break-saved-trial-metrics.md)
- [Streams with a fixed order and additive noise were refused](additive-noise-was-refused.md)
- [A "first" buffer was spliced from several batches](list-spliced-integer-buffer.md)
- [A DiLoCo loop ended after a stall, and kept local weights after `break`](diloco-loop-ended-early.md)
- [A GradScaler shrank DiLoCo's outer step](diloco-scaler-shrank-outer-step.md)
- [A GradScaler stalled the job](loss-scale-stalls.md)
- [A `BatchSampler` as `sampler` crashed the loader](unbatched-loader-getitems.md)
- [A bit that flipped in a stored gradient was saved](corrupt-gradient-saved.md)
- [A changed buffer with an infinity stalled the job](infinite-buffer-stalls.md)
- [A common seed made streams equal](common-seed-duplicated-streams.md)
- [Short streams with noise were refused](short-noisy-streams-were-refused.md)
- [TorchScript submodules and quantization observers crashed a job](torchscript-and-observers-crashed.md)
- [A TorchScript submodule's attributes escaped the checks](torchscript-attributes-were-unchecked.md)
- [An early trial refuses a `break` after a save (open)](early-trial-refuses-a-break.md)
- [Streams that differ only by a tag shared one order](tagged-streams-shared-one-order.md)
- [A continuing job trained on skipped batches](skipped-batches-return-in-a-chain.md)
- [A continuing job warmed up on a skipped batch](warm-up-on-a-skipped-batch.md)
- [A dataset that grew was trained on its first length](dataset-length-change-ignored.md)
- [A failure in the last steps skipped batches](gaps-in-the-last-batches.md)
- [A finished job left hundreds of good batches pending](rejected-batches-left-pending.md)
- [A forward pass in `no_sync` updated a module without gradients](no-sync-forward-updated-idle-module.md)
- [A late verification released the next gradient](late-verification-released-next-gradient.md)
- [A later stage could not unfreeze a layer](stage-could-not-unfreeze.md)
- [A learner ended its loop on a fork's step with the parent's job id](learner-ended-its-loop-with-the-parent-job-id.md)
- [A learner that alone evaluates was never admitted](evaluating-learner-never-admitted.md)
- [A list counted a weight of two pipeline stages twice in the norm](list-counted-tied-weight-twice.md)
- [A list lost the gradients that `no_sync` had deferred](list-lost-deferred-gradients.md)
- [A loaded best model got the buffers of the last step](loaded-model-lost-buffers.md)
- [A parameter that an optimizer lists twice kept a placeholder gradient](duplicate-parameter-kept-a-placeholder.md)
- [A replaced `collate_fn` was ignored](replaced-collate-fn-ignored.md)
- [A replaced optimizer was ignored](replaced-optimizer-ignored.md)
- [A reset inside `use_saved_state()` was dropped](flag-reset-in-evaluation-dropped.md)
- [A rollback overwrote the program's own tensor](assigned-buffer-overwritten.md)
- [A scheduler counted as saved because a saved object referred to it](referenced-scheduler-accepted.md)
- [A second Replica refused state that the program had not changed](stage-refused-unchanged-state.md)
- [A second evaluation was refused](second-evaluation-refused.md)
- [A second stage's new head and optimizer were discarded](stage-discarded-changes.md)
- [A step hook drew the same noise for all shards and seeds](equal-noise-on-all-shards.md)
- [A step hook that reads a loop variable saves steps that cannot be replayed (open)](step-hook-reads-loop-variable.md)
- [A step hook's own generator made saved steps unreachable](hook-generator-not-refused.md)
- [A stream that differed after 16 items repeated or skipped samples](stream-differs-after-first-items.md)
- [A stream without a worker ignores a change until its pass ends](stream-continues-old-iteration.md)
- [A stream's items were copied too late, and too deeply](stream-item-copies.md)
- [A stream's resume that goes wrong after its first items](stream-resume-goes-wrong-late.md)
- [A weight hid an outlier in an unweighted tensor](weight-hides-outlier.md)
- [A wrapper of two optimizers ignored its schedule](combined-optimizer-ignored-schedule.md)
- [A wrapper without `Optimizer.__init__` crashed the Replica's constructor](lookahead-crashed-replica.md)
- [All groups waited while a joiner read its stream](joiner-read-stream-in-epoch.md)
- [An optimizer with growing state cannot be passed to a second stage (open)](growing-optimizer-state-refuses-stage.md)
- [An override was lost if other groups replaced its aborted step](override-lost-with-aborted-step.md)
- [An undeclared scheduler restarted with its process](undeclared-scheduler.md)
- [An undone step left a Lightning module in eval mode](undone-step-interrupted-hooks.md)
- [An upgrade reshuffled a stream's current pass](upgrade-reshuffled-later-pass.md)
- [An upgraded job of 0.2.0 differed in one bias](upgrade-differed-in-a-bias.md)
- [Another `micro_batch_count` repeated or skipped samples](micro-batch-count-change.md)
- [Another order of modules lost optimizer state and blocked replays](parameter-order.md)
- [Assigning `data` detached a tensor from the saved state](tensor-data-assignment.md)
- [Assignments that 0.3.0 logged were applied to other options](logged-assignments-shifted.md)
- [Changes between loops and in evaluations were repeated or dropped](changes-between-loops.md)
- [Changes that a PyTorch loop makes beside its gradient](adapter-loop-changes.md)
- [Clipping after a list's last batch had no effect](list-ignored-clipping.md)
- [Clipping omitted trainable parameters outside the optimizer](clipping-omitted-unoptimized-parameters.md)
- [Debian's host name was advertised as a loopback address](advertised-loopback-alias.md)
- [DiLoCo discarded changes of the local model](diloco-discarded-local-changes.md)
- [DiLoCo lost its local state in aborts, in resumes and at its end](diloco-lost-local-state.md)
- [DiLoCo refused a second stage with a new outer optimizer](diloco-stage-was-refused.md)
- [DiLoCo's local file replaced the program's changes between two loops](diloco-file-replaced-later-changes.md)
- [A held DiLoCo iterator reverted the changes after its `break`](diloco-break-reverted-later-changes.md)
- [A moved DiLoCo job dropped its local state](diloco-move-dropped-local-state.md)
- [A later DiLoCo stage was refused after a non-persistent buffer had changed](diloco-stage-refused-changed-buffer.md)
- [DiLoCo's attribute trial blamed a cache for other batches](diloco-trial-blamed-cache.md)
- [Each epoch's loader kept its workers](loader-workers-leaked.md)
- [Each loop read a stream again from the start of its pass](stream-reread-per-loop.md)
- [Each stream item retained a copy of its corpus](stream-items-retained-corpus.md)
- [Integer buffers were averaged, and buffers hid outliers](integer-buffer-mean.md)
- [Lists bypassed three further rules of the plain loop](lists-bypassed-checks.md)
- [Loader workers and DataLoader subclasses did not behave as in torch](loader-iteration-ignored.md)
- [Master weights undid each synchronization of DiLoCo](diloco-master-weights-undid-sync.md)
- [Momentum from 0 ended the job without naming a remedy](late-momentum-refused.md)
- [On a device, a process's first random draw for a shard differed](device-shard-noise-depended-on-process.md)
- [On a device, correct dropout of a sharded DTensor was refused](device-dropout-was-refused.md)
- [Other micro-batches repeated and skipped a stream's samples](stream-window-depended-on-micro-batches.md)
- [Skipped batches defeated the check of a pass](skip-defeated-pass-check.md)
- [The error for a wrapping optimizer blamed the loop](wrapped-optimizer-error.md)
- [The forward hook on DDP broke pickles, stalled a group and missed passes](ddp-forward-hook.md)
- [The launcher killed a program that saved its model](work-after-the-loop-killed.md)
- [The library's threads drew from the program's generator](global-generator-race.md)
- [The loader of a second dataset starts inside a pass](second-dataset-starts-inside-a-pass.md)
- [The loader's seeds broke the partition of stateful streams](stream-seeds-broke-partition.md)
- [The norm counted a weight of two pipeline stages twice](shared-weight-counted-twice.md)
- [The parts of a split activation share a dropout mask](split-activation-shares-dropout-mask.md)
- [The search for custom schedulers crashed other threads](scheduler-search-crashed-threads.md)
- [The test for a changed sampler left a wrapped sampler at epoch 0](loader-reset-wrapped-sampler.md)
- [Unreduced gradients of unsharded parameters passed the check](unreduced-gradients-pass.md)
- [Unseeded groups kept different non-persistent buffers](random-non-persistent-buffer.md)
- [Writes to `param_groups` and moved optimizer state differed from a plain loop](optimizer-options-differ.md)
- [Zero and tiny weights, and weighted 8-bit floats](weight-range.md)
- [`--reproducible` depended on the number of groups with DDP](reproducible-ddp-depended-on-groups.md)
- [`count_consumed_samples` counted a batch sampler's batches](batch-sampler-sample-count.md)
- [`examples/plot_loss.py` crashed after its job](plot-loss-example-crashed.md)
- [`on_saved` could change a gradient that was already submitted](on-saved-overwrites-gradient.md)
- [`override_hyperparameters` was repeated or ignored](override-repeated-or-ignored.md)
- [`zero_grad()` before `accumulate` dropped all micro-batches but the last](zero-grad-before-accumulate-dropped-micro-batches.md)
- [`zero_grad(set_to_none=False)` had no effect](zero-gradients-were-dropped.md)
- [torch's current TF32 setting crashed every Replica](tf32-setting-crashed-replica.md)

### Disks, recovery and standbys

- [A copied empty disk verified old copies](copied-empty-disk-verified-old-copies.md)
- [A disk that the update log had filled stalled the job for good](full-disk-stall.md)
- [A failed resume was reported as a job without saved steps](resume-error-denied-saved-steps.md)
- [A forced recovery mixed two histories](forced-recovery-histories.md)
- [A forced recovery on an old log stalls (open)](forced-recovery-on-an-old-log.md)
- [A forced recovery shrank a job](forced-recovery-shrank-the-job.md)
- [A frozen group was not restarted after a service restart](frozen-group-after-service-restart.md)
- [A hard-linked backup kept the reserve from freeing a full disk](backup-pins-reserve.md)
- [A hard-linked backup shares the job's lock files (open)](linked-backup-shares-lock-files.md)
- [A job continued from old disks although its store had later steps](store-had-another-history.md)
- [A job from a restored backup wrote no checkpoint or model](restored-backup-wrote-no-outputs.md)
- [A kill during the last checkpoint finished the job without it](kill-during-last-checkpoint.md)
- [A launcher exited if its service was killed before it listened](service-killed-before-listening.md)
- [A machine that was replaced from a copy forked the job](copied-machine-forked-the-job.md)
- [A new session during the last checkpoint released the groups without it](new-session-skipped-last-checkpoint.md)
- [A pause of the service removed healthy groups, or hid a dead one](service-pause-as-evidence.md)
- [A rank could be admitted during a replay](admission-during-a-replay.md)
- [A recovery refused the groups that it waited for](recovery-refused-the-groups-it-awaited.md)
- [A replaced machine forked the job](replaced-machine-forked-the-job.md)
- [A restart after a forced recovery needs another force (open)](second-force-after-a-restart.md)
- [A restart of the service forgot a detected fork](restart-forgot-a-fork.md)
- [A restored backup returned the abandoned history's best checkpoint](restored-backup-adopted-abandoned-best.md)
- [A restored hard-link backup kept its job id](linked-backup-kept-its-id.md)
- [A resume changed a backup made with `cp -al`](hard-linked-backup.md)
- [A resumed job was killed in a first computation that had become slow](resumed-first-computation-killed.md)
- [A rollback to step 0 and `load_export` lost state](requires-grad-not-restored.md)
- [A run ends without its last checkpoint on a full disk without a reserve](last-checkpoint-on-a-full-disk-without-a-reserve.md)
- [A run with a changed `apply_update` saved steps that no program could replay](changed-update-lost-head-checkpoint.md)
- [A run without steps forgot its settings](run-without-steps-forgot-settings.md)
- [A run's last checkpoint did not use the reserve](last-checkpoint-ignored-reserve.md)
- [A running service changed a hard-linked backup](running-service-changed-backup.md)
- [A service restart made a healthy launcher give up](service-restart-revived-crash-count.md)
- [A service that received only small packets blocked a takeover](small-packets-blocked-a-takeover.md)
- [A service with a slow disk admitted no learner](slow-service-disk-admitted-nobody.md)
- [A slow writer corrupted a later checkpoint](reused-open-checkpoint.md)
- [A standby confirmed a requeue](requeue-confirmed-by-a-standby.md)
- [A running service resumed from a deleted upload](running-service-resumed-a-deleted-upload.md)
- [A running service stalled on the seal of another deployment](later-seal-stalled-a-running-service.md)
- [A stall's advice was to start groups that already ran](advice-to-start-running-groups.md)
- [A standby resumes from old disks beside a service with the current log](standby-overrode-a-current-log.md)
- [A standby takes over with a log that a restore has abandoned](standby-revives-an-abandoned-log.md)
- [A standby that failed to start was never retried](standby-never-retried.md)
- [A standby used the previous job's directory](standby-directory-of-previous-job.md)
- [A standby with an earlier job's log never takes over (open)](standby-with-an-earlier-jobs-log.md)
- [A stored job restarted as a new one](stored-job-restarted-as-new.md)
- [A superseded service deleted a cordoned machine's stripes](stale-retention-deleted-stripes.md)
- [A takeover lost the job's settings and run id](settings-lost-at-takeover.md)
- [A very fast restart copied a snapshot instead of replaying](fast-restart-copies-snapshot.md)
- [A waiting `resize` or `rollback` misses a takeover](operation-missed-a-takeover.md)
- [Abandoned Lightning checkpoints with a metric in their name were not rotated](abandoned-checkpoints-with-a-metric-remain.md)
- [All copies stayed on one machine](copies-stay-on-one-machine.md)
- [An admitted old disk dropped a saved step](admitted-old-disk-dropped-a-step.md)
- [An interrupted resume from an upload repeated its recovery forever](interrupted-upload-resume-looped.md)
- [An old disk completed proofs](old-disk-completed-proofs.md)
- [An old disk of one rank blocks a resume](old-rank-disk-blocks-a-resume.md)
- [An unsaved step blocks a resume](unsaved-step-blocks-a-resume.md)
- [An update log of 0.3.0 with a NaN in bfloat16 did not replay](old-log-with-nan-did-not-replay.md)
- [An upgrade revived restore points that 0.4.0 had deleted](upgrade-revived-restore-points.md)
- [Congestion removes healthy groups, and a long copy delays a step](congestion-and-long-copies.md)
- [Disks just above the minimum size stall the job](small-disk-stall.md)
- [Empty disks completed proofs](empty-disks-completed-proofs.md)
- [File-level restores lost steps](file-level-restores-lost-steps.md)
- [Five slow syncs deleted every restore point](slow-disk-deleted-restore-points.md)
- [Groups that were never admitted blocked a resume](unadmitted-groups-blocked-a-resume.md)
- [Intact restore points were deleted as missing](restore-points-deleted-as-missing.md)
- [Intact uploads could not be used](uploads-were-unreachable.md)
- [NFS with local locks, and a backup of a running job](nfs-local-locks-and-live-backups.md)
- [No standby could take over after a power loss](no-takeover-without-group-count.md)
- [One force dropped a saved step, and a replaced job's disk joined the new job](one-force-dropped-a-saved-step.md)
- [One full disk deleted the retained checkpoints on all disks](one-full-disk-deleted-all-copies.md)
- [One machine could hold all three copies of a chunk](copies-on-one-machine.md)
- [One of two groups' checkpoint is replaced with random weights](loaded-checkpoint-replaced.md)
- [One old disk dropped a saved step](old-disk-dropped-a-saved-step.md)
- [One retained checkpoint ignored the retention interval](single-retained-checkpoint.md)
- [One slow disk held a stage's first step for over twice its checkpoint time](overdue-base-checkpoint-repeated.md)
- [Recoveries waited for groups that they did not need](recoveries-waited-for-unneeded-groups.md)
- [Replacements forked a job at step 0](replacements-forked-step-zero.md)
- [The checkpoints of wiped disks blocked drains](lost-checkpoints-blocked-drains.md)
- [The default retention deletes the checkpoints of an upgraded job](upgrade-default-deleted-checkpoints.md)
- [The last checkpoint was unrecorded, or had two copies](last-checkpoint-incomplete.md)
- [The restore point of step 0 was not repaired](first-restore-point-not-repaired.md)
- [Two old disks refuted a step with a retained checkpoint](old-disks-refuted-a-retained-step.md)
- [Uploads ended for good](uploads-ended-for-good.md)
- [What a store adds when machines are restored from copies](what-a-store-adds-to-old-copies.md)
- [`check` failed a correct job whose service file was missing](checker-missing-service-file.md)
- [`chmod -R` marked the directories of a running job as copies](chmod-marked-running-directories-as-copies.md)
- [`export --allow-older` ignored retained checkpoints](allow-older-ignored-retained-checkpoints.md)
- [`recover` named the wrong disks](forced-recovery-named-wrong-disks.md)

### Other

- [A JAX array aliases the state](jax-array-aliases-the-state.md)
- [A disk that hung for 80 s ended its launcher](hung-disk-ended-its-launcher.md)
- [A rebooted launcher counted as a refusal](rebooted-launcher-counted-as-refused.md)
- [A running group that lacked a rank did not vote](incomplete-running-group-did-not-vote.md)
- [A group that lost a machine between two stages did not vote](incomplete-group-between-stages.md)
- [A spare started a position that was revoked](spare-started-revoked-position.md)
- [Errors of the status that stay open](status-errors-that-stay-open.md)
- [One group saves a stuck bit](single-group-saves-a-stuck-bit.md)
- [The disk of a cordoned machine did not vote](left-disk-did-not-vote.md)
- [A cordon was confirmed without a sync](cordon-confirmed-without-a-sync.md)
- [An epoch that the job never started froze its pool](unstarted-epoch-froze-the-pool.md)
- [A spare displaced a vote that the recovery needed](spare-displaced-a-needed-vote.md)
- [A disputed step kept spares idle](disputed-step-kept-spares-idle.md)
- [Two spares and one old disk drop a saved step](spares-counted-as-lost-disks.md)
- [The retries of a heal reset its deadline](heal-retry-reset-the-deadline.md)
- [A connected but faulty machine keeps its position](connected-faulty-machine-keeps-its-position.md)
- [One machine's failures ended the launchers of healthy machines](faulty-machine-ended-healthy-launchers.md)
- [A member's SIGTERM ended all launchers of its group](member-signal-ended-sibling-launchers.md)
- [The end of a stage ended the launchers of an incomplete group](stage-end-lost-incomplete-group.md)
- [A pool's launcher sometimes never exited](launcher-skipped-a-cancellation.md)
- [A drained launcher stopped its service in an outage](drained-launcher-stopped-its-service.md)
- [A drained launcher kept its service after a stop](drained-launcher-outlasted-a-stop.md)
- [Staggered signals to all members left launchers running](signals-to-all-members-left-launchers.md)
- [A drained program counted as one without a Replica](drained-program-counted-as-unported.md)
- [A drained machine kept its position](drained-machine-kept-its-position.md)
- [A cordon aborted a long step](cordon-aborted-long-step.md)
- [The launchers of one machine shared a device](pool-launchers-shared-a-device.md)
- [A frozen launcher delayed the next stage](frozen-launcher-delayed-next-stage.md)
- [Ranks tried a lost leader's address](ranks-tried-a-lost-leader.md)
- [A store's error omitted the cause of a failed connection](store-error-omitted-cause.md)
- [Big-endian gradients crashed with a weight or `--reproducible`](big-endian-gradients-crashed.md)
- [A late inventory counted as empty](late-inventory-counted-as-empty.md)
- [First copies shared the link with further copies](first-copies-shared-the-link.md)
- [Operands exceeded the frame limit](operands-exceeded-the-frame-limit.md)
- [A test of relayed repairs raced with a timeout](relay-test-raced-with-a-timeout.md)
- [A URL became a local directory](urls-as-paths.md)
- [A change next to `break` was dropped](change-at-break-dropped.md)
- [A checksum that all groups acknowledged was replaced](confirmed-checksum-replaced.md)
- [A cordon ignored the other groups of a machine](cordon-ignored-other-groups.md)
- [A failure without a traceback gave exit code 0](failure-without-traceback.md)
- [A fast learner lost its updates after a long copy](updates-lost-during-replay.md)
- [A new process discarded its first long copy](first-copy-was-discarded.md)
- [A state of many tensors never healed](large-manifest-never-healed.md)
- [The copy of a retained checkpoint's stripe delayed heartbeats](stripe-copy-delayed-heartbeats.md)
- [A frozen machine's rank joined its replacement](replaced-rank-joined-replacement.md)
- [A frozen rank restarted a collective replay at every step](frozen-rank-restarted-replay.md)
- [A full disk deleted older restore points of other disks](eviction-deletes-older-points.md)
- [A group that is lost just after a move stalls the job](group-lost-after-a-move-stalls-the-job.md)
- [A group that received only small packets hid a stall](small-packets-hid-a-stall.md)
- [A group that repeated a long computation was killed as hung](long-recomputation-killed.md)
- [A group that was paused in its data preparation blocked restarts](paused-preparation-blocked-restarts.md)
- [A group was late for a computation that had ended](late-by-a-stale-heartbeat.md)
- [A hang was charged to the host of rank 0](hang-charged-to-rank-zero.md)
- [A heal across an unreplayable step repeated without end](unreplayable-step-repeated-heal.md)
- [A heal lost changes of module attributes and non-persistent buffers](module-attributes-lost.md)
- [A heal to an abandoned initial state required a second force](heal-to-an-abandoned-initial-state.md)
- [A host that stalled the job had no faults](host-without-faults.md)
- [A hung learner was never restarted](hung-learner.md)
- [A job whose learners had no source was shown as starting](missing-holders-shown-as-starting.md)
- [A job-wide hang in calls that hold the GIL went undetected](hang-in-gil-holds.md)
- [A joiner's slow first computation stalled the job and killed the joiner](slow-first-computation.md)
- [A killed group was shown as finished](killed-group-shown-as-finished.md)
- [A learner that was slower than the job was never admitted](slow-learner-never-admitted.md)
- [A stalled job waited minutes for a learner's replay](stalled-job-waited-for-a-replay.md)
- [A restarted service let a stalled job wait for a replay](restarted-service-waited-for-a-replay.md)
- [Hangs and waits that stay open](hangs-that-stay-open.md)
- [A stalled job waits minutes for a learner's replay](stalled-job-waits-for-a-replay.md)
- [A link that lost large packets stalled a healthy majority](lost-directive-stalled-a-majority.md)
- [A live member missed `on_saved`](on-saved-skipped.md)
- [A logger of the rate was refused as a scheduler](rate-logger-refused.md)
- [A long range of bad batches](bad-ranges.md)
- [A lost mask, an infinite metric and a loop that ended early](small-wrong-results-of-the-replica.md)
- [A new job inherited a logged conflict](conflict-of-an-earlier-job.md)
- [A partition removed and readmitted groups in a cycle](partition-removal-cycle.md)
- [A power loss removed a new data directory](unsynced-parent-directories.md)
- [A process that `apply_update` forked read zero gradients](forked-update-read-zeros.md)
- [A range of 300 bad batches was never quarantined](bad-range-retried-forever.md)
- [A rank missed a step after a reset connection](rank-missed-a-step.md)
- [A rank with a frozen shard reported step 0 after its loop](frozen-rank-reported-step-zero.md)
- [A removed group's older state restores no step (open)](removed-group-is-no-source.md)
- [A replaced machine gives up if it starts an extended job early](replaced-machine-gives-up-on-extended-job.md)
- [An audit delays the first step after a takeover (open)](audit-delays-step-after-takeover.md)
- [A restart readmitted a group that had failed the audit](audit-verdict-lost-in-a-restart.md)
- [A restart trained beyond a `break` between two loops](restart-trained-beyond-a-break.md)
- [A restart trained past a refused change](restart-skips-refused-change.md)
- [A restarted program with several iterations fetched an update forever](missing-update-without-a-stall-reason.md)
- [A resume on shifted machines started a new job](shifted-machines-start-new-job.md)
- [A retried step removed a healthy group](retried-step-exceeds-the-progress-timeout.md)
- [A returning machine ended its replacement](returning-machine-evicted-replacement.md)
- [A slow first computation was killed while other groups waited for it](awaited-first-computation-killed.md)
- [A slow rank 0 ended an extended job](slow-leader-ended-extended-job.md)
- [A slow reader lost the members' last lines](slow-reader-lost-output.md)
- [A slow source was reported as missing data](slow-source-reported-as-missing.md)
- [A slow update removed healthy groups and quarantined a good batch](slow-update-taken-for-a-hang.md)
- [A stalled job did not replace deleted stripes](no-repair-during-a-stall.md)
- [A standby took over an upgraded job with default settings](upgraded-job-taken-over-with-defaults.md)
- [A thread's `Trainer.log` suppresses the loss entries](logging-thread-suppressed-losses.md)
- [A transfer had no logged end, and the checker excused it](transfer-without-logged-end.md)
- [A write of the loop was undone with only a warning](single-write-undone.md)
- [Sixteen flipped bytes in one group ended the job](flipped-burst-ended-launcher.md)
- [A member kept an address that its machine had lost](member-kept-lost-address.md)
- [A launcher as PID 1 left zombies](pid-1-left-zombies.md)
- [A jump of the clock counted as an outage](clock-jump-counted-as-outage.md)
- [A hung disk was blamed on healthy batches](hung-disk-blamed-batches.md)
- [A reproducible job moved a suspect batch](reproducible-job-moved-suspect.md)
- [A resume started without a slightly late group](resume-omitted-late-group.md)
- [A queued helper kept a released gradient alive](queued-helper-kept-gradient.md)
- [A negative duration crashed the service](negative-duration-crashed-service.md)
- [One signal drained a launcher's groups on different steps](signal-drained-groups-apart.md)
- [A launcher killed its drained programs in their cleanup](late-drain-killed-cleanup.md)
- [A launcher repeated a scheduler's signal](launcher-repeated-a-signal.md)
- [A slow restart did not store the last checkpoint](slow-restart-lost-last-checkpoint.md)
- [A short restored run kept abandoned exports](short-run-kept-abandoned-exports.md)
- [A restart overwrites an earlier stage's result](restart-overwrites-a-stage-result.md)
- [Bugs of stages and launchers that stay open](stage-bugs-that-stay-open.md)
- [The documents contradicted each other](documents-contradicted-each-other.md)
- [An admitted rank installed an older snapshot](admitted-rank-installed-an-older-snapshot.md)
- [An aggregator admitted a member of another run](aggregator-admitted-other-run.md)
- [An aggregator's fault removed the groups behind it](aggregator-fault-removed-children.md)
- [An early or crashing range of bad batches stalled the job](bad-range-stalled-the-job.md)
- [Repeated mass exits skipped healthy batches](mass-exits-skipped-healthy-batches.md)
- [Distant replacements left a gap at the final step](distant-replacements-left-final-gap.md)
- [A bad range near the final step left healthy batches pending, silently](bad-range-left-healthy-batches-pending.md)
- [Speculative crashes exhausted a small job's restarts](speculative-crashes-exhausted-restarts.md)
- [Late heartbeats were reported as a stall](late-heartbeats-reported-as-stall.md)
- [An epoch of one group saved a flipped bit](single-group-saves-flipped-bit.md)
- [An error on one connection ended the service or its acceptor](connection-errors-end-listeners.md)
- [An update that only an unreachable group held was adopted in every epoch](unreachable-update-readopted.md)
- [Another job at a listed address blocked commands and replacements](other-job-at-listed-address.md)
- [Another user's invitation ended a pool's launcher](invitation-ended-launcher.md)
- [Any user of the machine could control a job without a token](other-local-users.md)
- [Computations of 45 s restarted the job after every step](long-computations-restart-job.md)
- [Failing simulator seeds](failing-simulator-seeds.md)
- [Fast guesses of a token, and a credential in cleartext](weak-tokens-and-cleartext.md)
- [Faults of a process's environment](environment-faults.md)
- [Goodput counted the steps that a rollback abandoned](goodput-counts-abandoned-steps.md)
- [Gradients after a list's last batch were scaled wrongly, or dropped](common-gradients-of-a-list.md)
- [Hung batches delayed one step by over 60 s](two-hangs-in-one-step.md)
- [Infinite summands ended rank 0](infinite-summands-ended-leader.md)
- [Learners waited for a step that a forced recovery had dropped](learner-waited-for-a-dropped-step.md)
- [Long work between two `iter_steps` calls removed a healthy group](work-between-iterations-taken-for-a-hang.md)
- [Members behind a wrapper survived a kill of the launcher and its reapers](wrapped-members-survived-kill.md)
- [Only some ranks got a warm-up after an abort](warm-up-on-some-ranks.md)
- [Removed groups were released during a repair](release-during-a-repair.md)
- [Several addresses hid a shared machine](interfaces-hid-shared-machine.md)
- [Short iterations extended the reconfiguration hold](short-iterations-extended-the-hold.md)
- [Six failed seeds: one stall at step 0, and five wrong checks](six-seeds-one-stall-at-step-zero.md)
- [Tests that failed now and then](intermittent-tests.md)
- [The audit ignored unweighted gradients, and the arrays of a whole list](audit-ignored-some-gradients.md)
- [The checker failed two correct jobs in one directory](checker-fails-two-jobs.md)
- [The checker rejected a job that was given a store](checker-rejected-added-store.md)
- [The count of early gradient parts depended on scheduling](early-part-count-race.md)
- [The dashboard and the status showed misleading values](misleading-dashboard-values.md)
- [The merge of binned operands overflowed](binned-merge-overflowed.md)
- [The original disks do not resume after their replacements are discarded](discarded-replacements-count-as-lost.md)
- [The printed data directory did not resume the job](printed-directory-lacked-groups.md)
- [The root of a partial sum was the sum of the roots](root-of-partial-sum.md)
- [The selection of connected groups stalled a majority](greedy-selection-stalled-a-majority.md)
- [The simulated operator refused required forces before step 0](required-stalls-before-step-zero.md)
- [The status said "training" while no step could be saved](status-training-without-steps.md)
- [The test of torchtitan's configurations timed out once](torchtitan-configuration-test-timed-out.md)
- [The watchdog exited before it had reported its member's death](watchdog-exited-before-its-report.md)
- [Truncated histories passed the checker](truncated-histories-passed.md)
- [Two groups got one MASTER_PORT](shared-master-port.md)
- [Two reproductions of the end of a run now stall](bare-majority-in-reproductions.md)
- [Updates depended on unseeded generators and on the thread count](update-not-replayable.md)
- [`TokenDataset` trained on the headers of appended arrays](token-file-headers.md)
- [`extend_deadline` waited in a loader worker](extension-waited-in-worker.md)
- [`extend_deadline` was lost if its block held the GIL](extension-lost-under-gil.md)
- [`on_saved` ran twice for one step](on-saved-repeated-after-a-lost-commit.md)
- [`use_saved_state` yielded states that no step had saved](saved-state-is-not-saved.md)
