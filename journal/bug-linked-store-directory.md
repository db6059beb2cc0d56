# The directory of a linked store was not created again

**Found by** a model that tested [linked stores](bug-symlinked-store.md).

**Symptom.** `jobs.db` linked into a subdirectory of a disk that was then replaced by an empty one. The node stayed unready.

**Cause.** A node created only its data directory again, not the directory of the link's target.

**Fix.** A running node creates that directory too, if its parent exists. If the previous volume returns later,
[`jobs.db-location`](bug-unlinked-database.md) unmarks its outdated store.

**Rejected.** Creating it at a start, when its volume may not be mounted yet and all nodes would start empty. The node exits, and its error
now says to mount the volume or create the directory.

**Test.** `SqliteRecordStoreTest.RecreatesTheDirectoryOfALinkedStoreOnlyWhileItIsOpen`.
