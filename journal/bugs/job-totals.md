# A job forgot its time, its counts and its analysis with its driver

**Found by** a tester of 0.5.0, a model: after a stop of the driver in an analysis, `elapsed_seconds` fell, and the job exceeded its `max_seconds`.
The loss of a sole member left its work out of `positions_expanded`, a new driver counted mismatches from 0 again, and a restart of all nodes repeated an analyzed search.

**Cause.** These facts lived in the driver, or in the snapshots of one search. A sole member sends no round to anybody, and each removal of an analysis deletes the log of the search before it.

**Fix.** `JobTotals` holds them all. Two records merge by maxima, and a later search replaces the counts of an earlier one, so no order of messages matters and no quorum is needed.
Every invitation carries the record, and a node replies with what it knows beyond it. A sole member also sends it to two nodes after each eighth of its search time (0.25 to 2 s), and saves it every 2 s.
Every invited machine saves the record that begins a removal. The file is a segment file, so checksums, deletion and the removal of orphans apply unchanged. The record has the job's digest, because an
imported job can reuse an ID.

| option | verdict |
| --- | --- |
| Keep the totals in the job's record | Not built: a majority write every 2 s per job, for figures that may be approximate |
| A timer that sends and saves them on three nodes, for every job | Built first. With 150 ms per write, it kept the file thread busy, and simulated tests of spills and of slow disks failed. A search on several members logs its counts anyway. |

**Cost.** None for a job of under 1 s, or on several members. A sole member syncs one small file every 2 s, and each removal costs one such file per machine.

**What remains.** A search that is lost within its first second is not counted. A power loss omits up to 2 s of a sole member's work, and the time since the last snapshot of several members.

**Tests.** `AnalysisTotalsTest`, `SoleMemberTotalsTest`, `JobTotalsTest` and `FailurePolicyTest.NextDriverContinuesTheCountOfMismatchesUntilTheSearchAdvances`.
