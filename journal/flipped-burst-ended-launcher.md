# Sixteen flipped bytes in one group ended the job

Row stall-5 (K58), found by a model tester with `leads/flipped-burst-ends-launcher`. Release 0.5.0 healed that fault.

**Cause.** [The guard](single-write-undone.md) told a write from a memory fault by the size of the change. Anything but a few isolated bits raised `unsaved change`, which ends a launcher with all its groups.

**Fix.** The number of affected groups decides. A rank reports a larger change as it reports a flipped bit, and heals. The service refuses the program if a second group reports one,
or if the next step would be saved without a *witness*: a process that computed the previous step, computes this one, and has reported nothing. A leader repeats its report in each session until a later step is saved,
so a restart of the service cannot hide a write. A process's second such change ends only its group.

| Option | Why not |
|---|---|
| Restart the group, and refuse a recurrence, as the row proposes | A write after `submit_gradients` in all groups does not recur, since the restart begins at the next step. It would be lost silently. |
| Raise the size limit to a cache line | It guesses, and would undo a write of a scalar in all groups or in a job of one group. |
| Restart once the job has saved a later step | A job at its minimum saves none. |

The model tester `tester-batch1` lost a write of both groups by killing one: the witnesses were stored as groups, so the new process counted. They are now processes (`tests/member/test_restarted_witness.py`).
It also showed that single writes of different groups in different steps are all undone. That stays, since a large job has bursts on different machines. A burst in a term's first step has no witness, and is refused.

**Cost.** One write through an alias or `parameter.data`, in exactly one of several groups, leaves the same bytes as a memory fault. It was refused, and is now undone with a warning, so the guarantees' exception is wider.
Three tests required that refusal, and now require it of two groups, of a sole group, and of a second write. A burst in a job of one group is still refused (expected failure).
The simulator does not send these reports, so the rule has tests with real processes, and no invariant.

Tests: `tests/launcher/test_flipped_bits.py`, `tests/member/test_multi_bit_corruption.py`, which also restores the audit's row A7, and `tests/member/test_state_writes.py`.
