# Truncated spill files restarted a search without end

**Found by** a model that read the [fix for unreadable disks](unreadable-only-node.md).

**Symptom.** In the simulation, a job whose reads were all short never ended. On a real node whose spill files were
truncated continually, five of nine attempts ended with a short read, and counted toward no limit.

**Cause.** A short read, or a deleted file, was corrupt data but no read error.

**Fix.** It is a read error, like a wrong checksum, unless an earlier process has written the file.

**Cost.** A node whose position files are deleted can now leave their jobs for 10 minutes, if another node can do its work.

**Test.** `RecoveryTest.JobFailsWhenEverySpillFileIsTruncated`.
