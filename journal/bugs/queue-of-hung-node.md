# A node with a hung disk gave up its queue slowly

**Found by** a model that tested the core before the release.

**Symptom.** A node whose only thread hung in a spill drove 28 jobs of a pack. They took 80 to 105 s, while two nodes were idle (P22, P68).

**Cause.** The node [ended its attempts every 15 s](job-during-disk-hang.md). Only its four started jobs moved each time.

**Fix.** It ends a search that has started during the hang at the next check, within 1 s. Idle members still get 15 s, because an invitation can take longer than one check.

**Cost.** If the disks of all nodes hang, a small job has 1 s instead of 15 s to finish in memory before it waits for a disk.

**Regression.** That cost [stopped jobs that need no file](small-job-on-hung-disks.md), so the rule now applies only to a search that gets no thread.

**Limit.** The node stays healthy and accepts jobs. It passes on as many per second as it has search slots.

**Test.** `ReplayTest.DriverWithAHungDiskPassesOnItsQueueSoon`.
