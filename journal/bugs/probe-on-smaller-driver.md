# A probe ended an exhaustive search on a driver with less memory

**Found by** a model that read the planner of the bounded search before its first release.

**Symptom.** After a driver change, or a restart with less `--memory`, the next probe could throw a `RepresentationError`. The exhaustive search, which needs no tables, then
started again at depth 0 with single positions, or its driver left it.

**Cause.** The planner checked the memory only for untried levels. A probe that found none loaded the level of the last probe.

**Fix.** A probe whose current level exceeds its limits chooses again from level 0.

**Test.** `BoundPlannerTest.ProbeReplacesALevelThatExceedsTheMemoryOfANewDriver`.

**Limit.** A probe's tables get an eighth, and its beam a sixteenth, of the smallest member's memory for searches. With `--memory 64MiB`, `auto` therefore stayed
exhaustive on Korf's first fifteen puzzle and on the 12×12 course board. `--method bounded` solved both, and `auto` solved the first with 96 MiB. No test covers this.
