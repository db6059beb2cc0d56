# A goal behind a bottleneck made the search start again

**Found by** a model that tested [the first fix](hang-1-trace-behind-bottleneck.md).

**Symptom.** With `--memory 64MiB`, a goal behind a door, beside an independent 15-puzzle, counted a recovery without a fault.

**Cause.** The trace's outward search spread into the room behind the door, and the earlier depths did not fit in memory.

**Fix.** That room is large only because the search has never been there. Beyond 2^20 successors, the trace asks the members which anchors each class has in the retained depth. Each piece on another anchor needs a
move of its own, so a position with more such pieces than moves left is on no shortest path. The marks, and so the canonical solution, are the same.

**Rejected.** Retaining the last two depths helps only within two moves of the door. Computing the earlier depths on the driver's disk repeats the search on one thread.

**Cost.** None for a typical trace. Otherwise the members decode one retained depth, of at most 2^24 positions each.

**What remains.** A move with `carry` or `push` takes several pieces, and labels cannot list their positions, so those searches can still start again. So can one whose bucket of labels
exceeds a node. That needs a conversion to smaller buckets within a search, which was not tried. The earlier lot of `known_bug_representation_restart` no longer showed it, so it has a larger one.

**Tests.** `TraceTest` of `cli_solve`, `PathReconstructionTest.PrunedTraceFindsReferenceSolution` and `TraceLimitTest`, whose test of the new start now uses `carry`.
