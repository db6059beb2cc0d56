# The directory of a linked store is not created again

**Found by** a model that tested [linked stores](symlinked-store.md). The bug is open.

**Symptom.** `jobs.db` linked into a subdirectory of a disk that was then replaced by an empty one. The node stayed unready.

**Cause.** A node creates only its data directory again, not the directory of the link's target. It recovers once the operator creates that.

**Failed attempt.** A running node created that directory too, if its parent existed. A model that tested this unmounted the volume, or
renamed the directory, under running nodes. They confirmed jobs in the new directories, and those got 404 once the original stores were back.
A node cannot tell a lost directory from one that will return, so the change is undone. Its error says to mount the volume or create the directory.

**Tests.** `known_bug_linked_store_directory`, an expected failure, and `SqliteRecordStoreTest.DoesNotRecreateTheDirectoryOfALinkedStore`.
