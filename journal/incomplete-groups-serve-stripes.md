# Incomplete groups serve their stripes

## Problem

After a power loss, three absent machines in three groups blocked the resume of a job of 8 groups, although each chunk had
two copies on running machines. Only groups with all their ranks were sources.

## Options

- Listing the members of incomplete groups as sources does not suffice. Their launchers wait in the rendezvous and start no
  member, and a program that does start blocks in `init_process_group` before it opens its Replica.
- A launcher that opens the directory as a read-only store holds a shared lock, which would delay or fail the member's start.
- Chosen: the launcher serves an index without a lock. A member may overwrite a file meanwhile, but every chunk is verified
  by its reader. Members without a launcher are offered by their leader, or by their own Hello.

Offers are leases of 8 s, so they need no state across terms. Learners get them only while the job is below its minimum or
rolls back, since members otherwise write a new checkpoint from memory. The job above now resumes after the cold start's 30 s.

# A blocked group caused a takeover loop

A dead rank 1 took a job below its minimum. Its leader still voted with a whole report, so each standby's rehearsal
succeeded: 20 takeovers in 90 s. Withholding that vote would have been simpler, but with a low `min_replicas` the proof needs
the report, and a lost service would not be replaced. The vote now says that the group is blocked, and counts toward the
proof but not toward the minimum. A leader whose disk hangs caused the same loop, and is reported in the same way.
