# An imported unfinished job reported a recovery

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** Without a fault, an unfinished job from a backup completed with `recoveries=1`.

**Cause.** Its record kept the driver and the generation of the other cluster. The coordinator replaced that driver like a lost
one, and `recoveries` is at least the generation.

**Fix.** An import gives each new unfinished job generation 0 and a driver, as a submission does.

**Regression.** A model that tested this found that a small first driver then failed an imported job with forced matrices: only a successor
passed such a job to a larger node. Every driver does now (`MemberLimitTest.AFirstDriverThatCannotHoldAForcedRepresentationPassesItToALargerNode`).
That handover [counted as a recovery](small-first-driver.md), and such a job can now also wait for a node of unknown memory.

**Cost.** Concurrent imports of one backup through two nodes can both start a search, until their records are merged.

**Tests.** `JobServiceTest.CompletesAnImportedJobWithAnyDriverAndGeneration` and `ImportsAnExportIntoASmallerCluster`.
`EndsAStoredJobWithAnyDriverAndGeneration` now writes its records directly, because an import no longer stores the last generation.
