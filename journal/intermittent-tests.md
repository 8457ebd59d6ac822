# Tests that failed now and then

**Found by.** Three runs of the unchanged suite by a model, and the model tester `audit`.

**Aborts and warm ups.** After a removal was counted, `wait_for_groups` could still match the old epoch, so the
removed group used up the next injected NaN in a discarded computation. The test now waits for a later epoch first.

**Standby advice.** The service was killed just before the members, which could vote in between. The standby's
reason then changed between the page and `status`. The members are now killed first.
That alone did not end it: groups also vote at the job's start, and the page's sample could precede those votes.
The test now waits until they have expired.

**Burst of clients.** The test sent its first messages only after all 2,048 handshakes. Under load that took over 10
s, after which the service closes a silent connection, as documented; its log showed that. Each client now sends at
once.

**Service restart beside non finite gradients.** A slow restart outlasted the 4 s fault, so no group was removed.
The fault now lasts 3 s from the steps after the restart, which is what remained of it on an idle machine.

**Exports after a rollback.** The retention could drop step 0 before the test rolled back to it. The test now
retains 64 checkpoints.

**TensorBoard.** The test expected two batches in the first step after a kill, which may adopt an update with three.
It now checks the next step.

**Signals.** Under `nohup`, the launcher inherited an ignored SIGHUP, which it rightly keeps. The suite now installs
a handler instead, which is not inherited.

**Views of failure loops.** The step before the blocked computation could be saved between the crashes, which reset
their count; that test now waits for it. After only one link failure, the next epoch shows no stall for about a
second; that test now waits for the second failure.

**A signal to a member and its launcher.** The drain should wait for a paused step. If the previous step was not yet saved, it
ended at that boundary, before the launcher's signal, and so was a member's own drain. The test now waits for that commit.
The model tester `takeover-check` found it as strict, and showed the other order with 10 ms steps and signals 0.3 s apart. The group's other
launchers then exit, since nothing yet distinguishes that from a signal to the member alone.

**A crash of rank 0 after a stage.** The expected failure passed if the other group was released in the 30 ms before the kill. The test
now pauses the rank first. Its control omits the kill, since the default scope showed the same wait in some runs.

**`heal-mixed-failures`.** The service should be killed at 70% of group 4's copy, a second after the paused source's removal. Any learner
could reach that breakpoint, and the killed bystander, which restarts with its disk, sometimes did so a second early. The service then
died before an epoch without the paused source, which thus missed no step and needed no heal. The system was right, and no record was lost, as
first suspected. Increasing fractions now refer to one learner; the scenario's file is unchanged. Test:
`test_increasing_copy_fractions_refer_to_one_learner`. The model tester `fraction-check` found the scenario as strict. It showed that the
first rule also caught a fault that waits for a later heal, so the rule now excludes faults with another trigger. With syncs of 0.8 s,
but not 0.5 s, the service still dies before that epoch.

**A rollback during an update.** `roll_back_during_update` released its step once the rollback was requested. The service first
checkpoints the head, and could save that step meanwhile. With a checkpoint delayed by 0.3 s, a model made
`test_loggers_get_no_entry_of_a_callback_for_an_unsaved_step` fail. The helper now waits until the groups load the checkpoint.

**Drains of a busy group.** The flag `busy` could be set between the checks of a group's two ranks, so that only one blocked. With
rank 1 delayed by 0.3 s, a model made `test_drained_group_that_is_killed_after_the_end_of_the_job_is_no_failure` fail, since the launcher
ended a single rank, not a hung group. The first rank's check now decides for both.

**Bytes of a heal from a damaged saved copy.** Under load, one request was overdue and was duplicated, as designed, so eight chunks
were counted twice. The test's program now sends no duplicates, and the expected counts remain exact.

**A forced start.** The model tester `admission-check` saw the test match the previous service's log line, and send its command before the new
service listened. It now waits for the same text in the status.

**Rollbacks of framework scripts.** The retention depends on time, and the nine target steps took under half of its interval. After a slow start, none
of them was retained, so the rollback never began. Those steps now last long enough for each second checkpoint among them to be due.

**The clamp of a learner's window.** CI saw 129,024 instead of 200,000 in `test_clamp_is_restored_several_times_per_window`, and a loop saw one failure in 3,871 runs.
That value is 63/64 of the default receive buffer, so the kernel had recomputed the clamp between the product's `setsockopt` and the test's `getsockopt`, presumably for an arriving packet. No program can prevent that,
and the product restores the clamp after its next read. The test now requires that call after every read, and compares the kernel's value once no further packet can arrive. It fails without the call.

**Every thread stretched the token.** `test_error_does_not_grow_with_the_group_count[17-257]` failed in a run of CI. `lru_cache` lets concurrent callers compute the same missing value, so 99 connecting threads each ran scrypt.
On one core the test took 11 s, and 0.4 s with a lock around the first computation. The test is unchanged, and `test_concurrent_callers_share_one_computation` shows the cause. The next paragraph predates scrypt, so it has another cause.

**Open: `test_error_does_not_grow_with_the_group_count`.** With 37 members in one process, it takes 0.5 s, or over 10 s while about 250 threads
connect on one CPU. It exceeded its 60 s once, on a loaded machine. A longer switch interval or challenge timeout did not help. The test is unchanged.

**See also.** `missing-holders-shown-as-starting.md` and `gloo-abort-at-exit.md`, whose causes were not in the
tests.
