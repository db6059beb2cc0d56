# Five corrupt spill pages fail the job of a single node

**Found by** a model that tested the [fix for endless restarts](bug-unreadable-only-node.md), of which this is a cost. The bug is open.

**Symptom.** Spill pages were corrupted in five separate attempts. The job failed with `a position file is unreadable`.

**Cause.** Only progress beyond all earlier attempts resets the count of read errors. A single node starts again at depth 0 after each error, so it rarely gets that far before the next.

**Why the fix stays.** Without it, a search on an unreadable disk never ends. The failed job names the disk, and can be submitted again.

**Test.** `known_bug_sporadic_corruption`, an expected failure.
