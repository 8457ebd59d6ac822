# A resumed step repeats its warm-up

**Problem.** On a cluster, 256 x 8 with 8 absent groups and a computation of 5 s resumed in 67.8 s: 10.7 s of start, 40 s of copy, 1 s for the epoch, 10 s of two warm-ups, and 6 s for the step (K101).

| Option | Verdict |
|---|---|
| Warm up during the copy. | Rejected. The check repeats a step on the job's state, which has not arrived. On the initial state it would miss whatever depends on the state. |
| Skip the check if the same program has passed it. | Rejected. A counter or generator that a program first uses in a later step is only found by the check of a resume. |
| Let one group outside the epoch run the check. | Rejected. Steps would be saved before its verdict. |
| Always use the step as the second repetition. | Rejected. A noisy program would lose a computation in every resume, and a program whose warm-ups differ from its steps would look like one with undeclared state. |
| Use the step only if a warm-up of this program has matched a step. | **Chosen.** |

The check needs two computations of one process on equal inputs, so one warm-up is the least that it can cost.

A rank records `has_matching_warmups` when step 1 equals its warm-ups, or a learner's warm-up equals a member's step. The field is optional, and its absence selects two warm-ups, so the record's format stays 2.
The leader then has the group's own batch computed as a warm-up and as the step, and sends `Reduce` only once all ranks report equal results. A difference aborts the step, clears the record, and continues the same series with warm-ups.
A non-finite step starts the check again. Frameworks, audited steps, lists of batches and suspect batches keep two warm-ups, and so does a group with one empty disk, for which the others then wait.

**Result.** `speed/resume-waits-before-copy --compute-seconds 5 --steps 3` has 8 members on 3 loaded cores. One run each took 64.5 s before and 58.7 s after. The script waits for two steps, of which the first was computed by 59.5 s and 53.5 s.

**Cost.** The first step's all-reduce does not overlap its computation. A program that is about to be refused sees one aborted step whose `is_warmup` is false.

**Changed tests.** Three tests of `test_warmup_check.py` required that a refused process computes only warm-ups. They now require that only its second computation may be a step, and that nobody saves it.
`test_correct_program_resumes` and two tests of the PyTorch adapter count one warm-up less. With one warm-up instead of two, `test_attribute_admissions.py` gave the same verdicts, and one more trial in one test.

## Not built: waiting for transfers that are about to end

The cluster's first epoch had 145 of 248 groups. The others' copies were 1 to 2 s from their end, and they joined 22 s later. Waiting for them would gain about 7 s of the whole job's work per power loss, but add those 2 s to the time that P5 limits.

## A flaky test, found on the way

The `noise` source of `test_warmup_check.py` was one random number, so two of three repetitions agreed within 0.1% in about 1% of the processes, which then passed as deterministic. It now has three independent numbers.
