# A restart of its driver failed an analysis

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** On nodes of 1 GiB, 64 MiB and 1 GiB, an `analyze` job failed whenever the small node succeeded its driver.

**Cause.** The analysis runs on the driver, and its lack of memory was taken for a limit of the puzzle.

**Fix.** A successor whose analysis lacks memory asks the ready nodes for their capacities, and sends the search's outcome
to the largest. The job fails only if no ready node has more memory.

**Cost.** One more request in the wire protocol. The analysis starts again.

**Test.** `MemberLimitTest.ASuccessorThatCannotHoldTheAnalysisPassesItToALargerNode`.
