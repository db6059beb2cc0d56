# A node does not start on a disk that its own search logs could free

**Found by** a model that tested the operator's procedures.

**Symptom.** A node was killed during a search, another program filled its disk, and the job was cancelled. Every start failed with `database or disk is full`, although `positions/` held 11 MB of that job.

**Cause.** Opening the store runs a checkpoint, which can extend the database. Only a running node removes the files of ended jobs.

**Fix.** After a storage error, `neroli node` asks the other nodes over HTTP about each job that has position files, removes those of ended
jobs under the lock of its data directory, and starts once more. `cluster up` does the same first if less than 1 MiB is free, because the pid
file needs a block. No search loses a file.

**Cost.** A failed start that has position files and reaches no majority ends a few seconds later.

**Second fix.** The start still failed if the files were those of unfinished jobs, or no majority answered. If a write of 4 MiB to the
store's own volume still fails, the node now removes single files until it succeeds: outputs first, then snapshots, then trace entries. Unlike the
failed attempt, that mostly costs no checkpoint. Over ssh, `up` removes all logs of a stopped node if the copy of the program would not fit.

**Failed attempt.** If the store did not open for lack of space, the node removed its search logs and tried once more. Without its store it cannot know which jobs have ended, so it removed all. A model found that one start of all nodes on a full volume then took a search from depth 101 to 0, even with `positions/` on another volume, where it freed nothing. It also missed a cleanly stopped node on XFS, where SQLite reports `SQLITE_CANTOPEN` for the log. The attempt was reverted: a refused start loses no work.

**Rejected without an attempt.** Starting without the checkpoint: it makes the transactions of a crashed process durable, and the scrub's
checksums require an empty log. The node would also have no space for the record that tells it that the job has ended. A reserve file: it
takes several MiB from every node, and the program that has filled the disk can take the space as soon as it is freed.

**Tests.** `tests/cli/full_disk_test.py`.
