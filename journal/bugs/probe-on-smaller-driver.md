# A probe ended an exhaustive search on a driver with less memory

**Found by** a model that read the planner of the bounded search before its first release.

**Symptom.** After a driver change, or a restart with less `--memory`, the next probe could throw a `RepresentationError`. The exhaustive search, which needs no tables, then
started again at depth 0 with single positions, or its driver left it.

**Cause.** The planner checked the memory only for untried levels. A probe that found none loaded the level of the last probe.

**Fix.** A probe whose current level exceeds its limits chooses again from level 0.

**Test.** `BoundPlannerTest.ProbeReplacesALevelThatExceedsTheMemoryOfANewDriver`.

**A second fault.** A probe's tables got an eighth, and its beam a sixteenth, of the memory for searches, and the beam's estimate assumed 64 shards at any width. With `--memory 64MiB`, `auto` therefore stayed
exhaustive on a fifteen puzzle. A probe now has the limits of `--method bounded` up to 32 MiB (`BoundPlannerTest.ProbeFitsInLittleMemory`). The 12×12 course board needs larger tables with either method.
