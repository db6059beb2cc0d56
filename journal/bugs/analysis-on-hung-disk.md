# An analysis stalled on a node with a hung disk

**Found by** a model that tested the core before the release.

**Symptom.** A spill to a hung disk blocked a node's only compute thread. A small job with `analyze` that this node accepted stayed `running` (P22, P52).

**Cause.** A hang ended only attempts, and a job has none after its search.

**Fix.** During a hang, the driver passes on each analysis that has not run for 5 s, with the outcome of its search.

**Cost.** The successor starts that analysis again. If the disks of all nodes hang, a waiting analysis changes its driver every 5 s.

**Test.** `RetirementTest.DriverWithAHungDiskPassesOnABlockedAnalysis`.
