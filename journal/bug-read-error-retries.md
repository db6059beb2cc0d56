# One member's read errors caused a recovery for each file

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** With EIO on every read of one member's position files, a job took over ten recoveries to trace its solution, and
its healthy driver resigned.

**Cause.** A failed lookup or copy removed the entries of one file, and counted against no node. The replay wrote them to the same disk
again, and that node went on accepting copies.

**Fix.** A node counts its read errors for each job. From the second on, it has a storage failure, as with a full disk: it
leaves the search at the next attempt, lists no entry of its files, and refuses copies. Such errors no longer make the driver resign.

**Cost.** One field in the wire protocol. Two passing read errors keep a node out of that job, and fail a job on a single node.
A disk that returns wrong bytes without an error still loses one file per attempt: after a power loss, all nodes can have several damaged files.

**Tests.** `RecoveryTest.ReadErrorsOfOneNodeCostAtMostTwoRecoveries` and `JobFailsWhenNoDiskIsReadable`.
