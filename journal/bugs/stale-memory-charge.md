# An idle node kept refusing a large job

**Found by** a model that wrote a test for another bug.

**Symptom.** After a search with a long solution on a node of 64 MiB, every read of that job got 503, in about a third of the runs under load.

**Cause.** Above 75% of `--memory`, the node charges resident memory that no reservation explains. That memory was then freed, but its pages
stayed resident at 74%. The node returned free pages only above 75% or at the end of compute work, so the charge never fell.

**Fix.** While a charge remains, the node returns free pages once a second.

**Test.** `MemoryMonitorTest.DropsItsChargeForFreedMemoryBelowThePressureThreshold`.
