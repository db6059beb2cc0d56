# `generate --from` could choose a start that is not the hardest

**Found by** a model that read the code of the unreleased 0.4.1. A unit test then got 3 moves in place of 6.

**Cause.** `DesignOptimizer` searches a design's component, and then again from its goals. The second search can need more
memory, and its end at the memory limit was taken for the greatest distance.

**Fix.** A design is rejected unless both searches are complete.

**Cost.** None.

**Test.** `DesignOptimizerTest.ReportsNoMoveCountBelowTheHardestAtAMemoryLimit`.
