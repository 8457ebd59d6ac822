# A final export without one rank counted as written

The model tester `storage-check` moved files out of `final-step-N` and repeated the finished job's command. The launcher
read only rank 0's header, so it exited with 0 without rank 1, and took an emptied directory for another job's.

It now checks each rank's header and file size, renames an incomplete export to `abandoned-*`, and writes a new one. An
empty directory is filled. The tensors are not read. Test: `test_incomplete_final_export_is_written_again`.
