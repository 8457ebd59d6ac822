# Rotation bypassed a CheckpointIO plugin

**Found by.** The model tester `frameworks-check`.

**Symptom.** The plugin's second file per checkpoint was never deleted.

**Cause.** The strategy removed the path itself.

**Fix.** The plugin deletes it, under the path's lock. For a former best checkpoint, that happens once no rollback can restore it.

**Test.** `test_rotation_uses_the_checkpoint_plugin`, `test_expired_file_is_deleted_by_the_framework`.
