# The exit of a drained worker ended the attempt

**Found by** a model that stopped workers in turn during searches on busy cores.

**Symptom.** About one stop in 100 counted a recovery. Just after the release, the driver reported that the leaver's connection had failed.

**Cause.** A log of the link showed a direct frame with a deferred acknowledgement, still unacknowledged after 2.3 s. The release ignores such a frame, but the disconnect probes its link.
By reading, the acknowledgement had travelled with a link request, which a member with too many open links dropped whole. The driver has the most.

**Fix.** A refused link request still acknowledges. The query for a release also probes every link to a leaver that is not idle, and so awaits any other such frame.

**Cost.** At most one more round trip per stop.

**Tests.** `FrameBoundTest.RefusedLinkRequestStillAcknowledges` and `ProbeMakesADeferredAcknowledgementAwaited`. An aimed simulation did not reach the case.
