# An analysis was endless, and `max_seconds` waited for other machines

**Found by** models: 14 of 22 jammed designs made `--analyze` endless, where 0.4.1 gave up at 500 million positions. The other two cases came from reading the code.

**Cause.** Without one piece, a design of a single position can have half of 25! positions and still be unsolvable, and no [cheap proof](../analysis.md#jammed-designs) decides that.
Beside that, a driver counted only its own tasks until a round ended, so one long task on another member postponed any time limit. And a member's trace lookup outlived its job.

| option for the default limit | verdict |
| --- | --- |
| Positions, as in 0.4.1 | Labels and matrices count billions in seconds, so analyses that end today would fail, while wide keys would still take hours. |
| Completing the job with a list of undecided pieces | `removable_pieces` would be incomplete for existing clients, and a stored result would depend on the machines' speed. |
| Search time | Chosen: a minute plus 16 times the job's own search, for each removal. The slowest [measured](../analysis.md#at-any-size) analysis that ended took 5 times. |

**Fix.** Beyond that time, the job fails, names the piece and keeps its counts and solution. `max_seconds` or `max_positions` replaces the limit. While a job with a time limit has no running task on its
driver, `RemoteTimeMonitor` asks the members every 500 ms, and counts the time if one has a task and none waits for a thread. Removing a job stops its lookups.

**Cost.** An analysis that needs longer now needs `max_seconds`. The design remains undecided.

**Tests.** `AnalysisTest.AnUndecidedRemovalEndsTheJobByDefault`, `AnalysisTest.MaxSecondsReplacesTheDefaultLimitOfARemoval` and `JobProgressTest.TheTimeLimitEndsALongTaskOfAnotherMember`.
The stop of a remote lookup has no test of its own.
