# One full disk deleted the retained checkpoints on all disks

The model tester `storage-check` kept one of three disks full with another program, and restarted a second group. The
job then needed the full disk, and removed one restore point per epoch from the job's list until none was left.

Now only the full groups delete their stripes. A point leaves the list once as many holders have done so as a chunk has
copies. The stripes are copied again when the disk's suspension ends; until then the point has fewer copies. A restarted
service forgets who has deleted stripes, so a point whose other copies then go stays listed as incomplete.
Tests: `test_one_full_disk_deletes_only_its_own_stripes`, `test_evicted_stripe_is_copied_again_once_its_disk_is_no_longer_suspended`.
