# The directory of a linked store is not created again

**Found by** a model that tested [linked stores](bug-symlinked-store.md). The bug is open.

**Symptom.** `jobs.db` linked into a subdirectory of a disk that was then replaced by an empty one. The node stayed unready.

**Cause.** A node creates only its data directory again, not the directory of the link's target. It recovers once the operator creates that.

**Test.** `known_bug_linked_store_directory`, an expected failure.
