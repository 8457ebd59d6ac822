# A transient fault refuses a group for good (open)

**Found by.** The model tester `tester-final`, from a lead of `tester-core4`. Release 0.6.0 has it too.

**Symptom.** One restarted process computed wrong gradients, and the warm-up check refused it. After the fault had ended, the group's later processes were refused too. No step was lost or wrong.

**Cause.** The check stores its verdict, so that a stalled job cannot admit a refused program. A hardware fault gives the same gradients as undeclared state.

**State.** No fix was attempted. A running job could compare the new process again, instead of trusting the verdict.

**Test.** The expected failure `test_group_rejoins_after_a_transient_fault_of_its_warmups`, whose control deletes the verdict.
