# A stopping node did not hand over jobs that started after the signal

**Found by** a model that tested the fix of planned stops, before its release.

**Symptom.** A node that waited for its analysis after SIGTERM accepted a large job, spread it over the cluster, and exited without a
handover. The job had `recoveries=1` and expanded over 40 million positions again. Its result was right.

**Cause.** `PlannedStop` listed the node's searches once, at the signal, and had completed before the wait for analyses began.

**Fix.** `PlannedStop` also waits for the analyses. At each poll, it asks the node's own drivers again, and adds the searches that have
become large. It stops adding once the analyses and the first handovers have ended, because a long queue could otherwise hold every
stop for 60 s. Refusing to start searches was rejected: small jobs would wait for the exit.

**Cost.** A stop can take one more handover.

**Tests.** `PlannedStopTest.JobThatStartsDuringTheAnalysisIsHandedOver` and `JobThatStartsDuringAHandoverIsHandedOver` fail without the fix.

**The last handover.** A job that started or grew during it was still recovered. The node now keeps adding searches that
have grown, but starts no new job during that handover, which bounds the stop as well. Such a job waits for the exit, and
its change of driver counts in `recoveries`. `JobThatArrivesDuringTheLastHandoverRepeatsNoWork` shows it.
