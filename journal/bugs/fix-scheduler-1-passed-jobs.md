# A small job stayed queued behind two jobs that had passed the queue

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** On one node of 64 MiB, a long job of high priority ran, and ten large jobs and two of 31 million positions waited.
A later job of 700,000 positions stayed `queued` as long as the long job ran.

**Cause.** Two jobs of each size class may pass the queue, and one class held every forecast from 0.5 to 67 million. The two
jobs of 31 million had passed, and waited for a share. The scheduler also considered only the least class with a queued job.

**Fix.** There are four classes, up to 0.5, 2, 8 and 67 million positions, and each passes whatever the others do.

**Rejected.** Not counting the searches that wait for a share: every queued job below 67 million would start and keep its
memory. Stopping such a search would repeat its work without a fault.

**Cost.** Up to eight searches pass the queue, instead of four.

**Test.** `SchedulerTest.SearchesThatHavePassedTheQueueDelayOnlyTheirSizeClass`.

**Still open.** Two waiting searches delay a narrow job of their own class: `known_bug_size_class_delay`.
