# The update log filled the service's disk

The model tester `storage-check` ran members and service on one small disk. SQLite could not extend its write-ahead log,
so the service exited at every start, and nobody directed the members to their reserves.

The service now preallocates 2 MiB, and releases 32 KiB for each write that fails, since the members would take a larger
part. It allocates only while four times the missing space is free, so a service that never sees 8 MiB has no reserve.
Test: `test_full_disk_takes_records_until_the_reserve_is_empty`.
