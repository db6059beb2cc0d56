# `delete` exited with 0 while a disk still held the job

**Found by** a model that tested 0.5.0, from the exceptions that the docs named.

**Symptom.** The command succeeded although a worker that had been absent for over 5 s, a removed node or a `jobs.db.corrupt` file had the job's puzzle.

**Cause.** Only the machines of the current roster were asked, and a node looked only at its working store and its position files.

**Fix.** A node with a `*.corrupt` file does not confirm, and the [holder record](../absent-holders.md) names the absent machines.

**Cost.** After a salvage, a shrinking resize or the loss of a worker, the operator must erase those files before such a deletion succeeds.

**Tests.** `DeletionTest.NamesANodeUntilItsCorruptFilesAreRemoved`, `ResizeTest.DeletionOfAnEarlierJobNamesTheRemovedNodesUntilTheyAreForgotten`, `WorkerDeletionTest`, and two
in `tests/cli/deletion_test.py`. The simulator checks the disks of all workers after each deletion that names none.
