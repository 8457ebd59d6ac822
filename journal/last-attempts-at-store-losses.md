# Last attempts at five losses of the store and of new jobs

Two cases became narrower. None is closed, and each keeps its expected failure.

## An absent mount

An [earlier entry](stored-job-restarted-as-new.md) rejected `/etc/fstab` because it misses some mounts. It does cover the usual network mount that has failed at boot.
A `file://` store whose directory does not exist is now refused if `/etc/fstab` lists an unmounted directory above it, with no mounted one in between. An existing store is never refused, so creating the directory overrides the check.
The tests use tables in a temporary directory; no real mount was tried.

Without such an entry, the mount point is an empty directory like the parent of a new store, and the command is the same. Refusing every empty parent would refuse first starts that follow the docs of 0.6.0.

A tester then named the mount point itself as the URL. That directory exists while it is unmounted, so the job started anew in 3 of 3 runs. A root that is itself an absent mount point is now refused.
At first any entry in it overrode the check, and `tester-final` started a new job beside a marker file `NOT_MOUNTED`. Only `index` and `local` now do, so a job that has already uploaded to the local disk continues. The message proposes `local`.

**Tests.** `test_configured_mount_that_is_absent_is_no_empty_store`, `test_absent_mount_at_the_url_is_no_empty_store`, `test_marker_file_does_not_hide_an_absent_mount_at_the_url`, and `test_empty_mount_at_the_url_is_a_new_store`.

## Conditional writes that race

A new index now gets up to 48 rounds of the probe instead of 12, as long as they take under 5 s. The [measured server](real-s3-server.md) passed 58% of single rounds, so 48 independent rounds give 4 × 10⁻¹² instead of 0.15%.
That is a calculation; the server was not run again. A store that needs over 0.4 s per round keeps 12 rounds. A job's first start takes up to 5 s longer, less the time of 12 rounds.

No finite probe excludes a race. Exclusion without conditional writes is possible, if each writer announces a version and then lists the announcements. But the announcement of a crashed writer equals that of a slow one,
so it needs ballots as in Disk Paxos, which is a new format of the index. I did not build it for the last session of a release.

**Test.** `test_new_index_gets_more_probes_on_a_fast_store`.

## `--no-witness` beside undetected copies

The disks, the log and the store's silence equal those of a restart in an outage. I removed the timeout of 10 s from `find_missing_index`. The loss disappeared, but every such restart stalled,
and `test_restart_needs_the_store_unless_no_witness_is_set` failed on real processes. That restart is the documented purpose of the option in 0.6.0, and omitting the option already gives the stall. I reverted the change.
A new job id would not keep the steps either, and would rename every job that restarts in an outage.

## A grown job, and a pool without a store

In both cases, every process that runs has an empty disk and the arguments of a first start, and all machines that know the job are silent. A rule sees the same inputs as in a first start, so it either starts both or neither.
A wait only moves the delay that triggers the loss. Starting neither means a command for every new job, which breaks each start of 0.6.0, and a script that includes that command [has the same loss](new-job-after-a-growth.md).
Removing `--service-command-updated` would not help a replacement machine that gets the original command. The old disks stay intact in both cases, and a store prevents both.
