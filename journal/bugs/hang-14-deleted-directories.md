# Deleted directories were not created again

**Found by** models that tested 0.4.0.

**Symptom.** After the deletion of `positions/`, jobs that had to spill failed on healthy nodes. After the deletion of the data directory, the node stayed unready.

**Cause.** Both directories were created only at the start.

**Fix.** Creating a position file creates its directory. Before the job store is opened again, the data directory is created, locked and bound to its node again.

**Cost.** One `access` call per position file.

**Tests.** `PosixFileSystemTest.CreatesItsDirectoryAgainAfterADeletion`; `DataDirectoryTest.IsLockedAndBoundAgainAfterItsDeletion`; `test_nodes_create_their_deleted_directories_again` in `tests/cli/store_damage_test.py`.
