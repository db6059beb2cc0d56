# The directory of a linked store is not created again

**Found by** a model that tested [linked stores](symlinked-store.md).

**Symptom.** `jobs.db` linked into a subdirectory of a disk that was then replaced by an empty one. The node stayed unready.

**Cause.** A node creates only its data directory again, not the directory of the link's target. It recovers once the operator creates that.

**Failed attempt.** A running node created that directory too, if its parent existed. A model that tested this unmounted the volume, or
renamed the directory, under running nodes. They confirmed jobs in the new directories, and those got 404 once the original stores were back.
The path alone does not tell a lost directory from one that will return, so that change was undone.

**Fix.** The descriptor of the old database does. A running node creates the directory if that file has no name left, or if its file system fails `stat`, as a
shut-down XFS does. After a move or an unmount, and at a start, the error still says to mount the volume or create the directory, because the store may return.
The former expected failure renamed the directory, and so required what the failed attempt had shown to be wrong.

**Tests.** `SqliteRecordStoreTest.RecreatesTheDeletedDirectoryOfALinkedStore` and `DoesNotRecreateTheDirectoryOfALinkedStore`. No test has a failed file system.
