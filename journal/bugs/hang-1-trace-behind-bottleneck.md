# The trace of a goal behind a bottleneck never ended

**Found by** a model that tested 0.4.0.

**Symptom.** A goal 8 moves and 28 positions from the start was never reported. Cancelling did not stop the work, and two
such jobs occupied all compute threads of a small node.

**Cause.** The trace searches outward from the goal to the nearest retained depth. The distance between retained depths
comes from the neighbor counts of searched positions. Behind a door that has just opened, a position has far more
neighbors, and billions of positions lie within 8 moves. That search had no bound and no stop token.

**Fix.** The trace counts the successors of each outward search, charges its memory, and stops with its attempt. If the
search is unusually large and the earlier depths fit in memory, the driver computes them again and follows them one move
at a time. If they do not fit, and the outward search has cost as much as the job so far, the job starts again and
retains every depth.

**Rejected.** Better samples cannot see behind a bottleneck. Retaining every depth of every job would write up to 8 times
as much to the logs. The first version also charged local lookups like queries to other nodes, and so restarted searches
whose trace needed a second.

**Cost.** None for other puzzles. A new search repeats the work done so far, and counts as a recovery.

**Tests.** `TraceLimitTest` and `PathReconstructionTest.TracesAGoalBehindABottleneck`.
