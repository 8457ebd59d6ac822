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

**See also.** `missing-holders-shown-as-starting.md` and `gloo-abort-at-exit.md`, whose causes were not in the
tests.
