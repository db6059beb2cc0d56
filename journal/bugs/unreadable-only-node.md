# A search on an unreadable disk started again without end

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** With EIO on every read of the only node's position files, a large search started again at depth 0 every few seconds. So did
one whose reads returned wrong bytes. If the node was the only one large enough for the job, the job failed with a small node's error, and
the advice to add disk space.

**Cause.** A failed trace lookup could only exclude its node, which needs another node. The error of a job named the failure of its last driver.

**Fix.** Read errors in three attempts without progress become a storage failure. The job waits for 30 s, tries once more, and fails.
Its error names a node with read errors, if there is one. A wrong checksum counts too, unless an earlier process wrote the file, which a
power loss can have damaged.

**Failed attempts.**

- Each new depth reset the count. A search gains a depth or two before its trace fails again, so three nodes took dozens of attempts.
- Each failed lookup counted. One damaged file can fail several lookups of an attempt, even if other entries answer them.
- A wrong checksum also made its node a suspect, or made the driver resign. With corrupt reads on all nodes, the job then passed among them without end.

**Cost.** A single node searches up to its goal four times before the job fails. [Sporadic corruption](sporadic-corruption.md) also failed
its job, until a later fix.

**Tests.** `RecoveryTest.JobFailsWhenTheOnlyNodeCannotReadItsTrace`, `JobFailsWhenNoSpilledRunIsReadable`, `JobFailsWhenEverySpilledRunIsCorrupt` and
`FailureNamesTheReadErrorsOfTheOnlyLargeNode`. `JobSurvivesIfOnlyTheExistingFilesAreCorrupt` checks that damage which does not recur fails no job.
