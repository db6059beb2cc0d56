# One member's read errors caused a recovery for each file

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** With EIO on every read of one member's position files, a job took over ten recoveries to trace its solution, and
its healthy driver resigned.

**Cause.** A failed lookup or copy removed the entries of one file, and counted against no node. The replay wrote them to the same disk
again, and that node went on accepting copies.

**Fix.** A node reports two read errors of a job within 10 minutes in its reply to an invitation. If another ready node can do the
work, the driver repeats the invitation, and that node leaves the search, lists no entry of its files, and refuses copies.
The driver decides anew in each attempt. Such errors no longer make it resign.

**Failed attempt.** The second read error first counted as a storage failure, for the rest of the job. A model found that four transient errors then
failed the job of a single node, and that two on each of three nodes paused it for 30 s.

**Cost.** Three fields in the wire protocol, and one more invitation per attempt while a node is left out.

**Later fixes.** [Lasting errors of the only node](unreadable-only-node.md), and [errors during a replay](replay-read-error.md).

**Tests.** `RecoveryTest.ReadErrorsOfOneNodeCostAtMostTwoRecoveries`, `TransientReadErrorsOnEveryNodeNeitherFailNorPauseTheJob` and
`JobFailsWhenNoDiskIsReadable`.
