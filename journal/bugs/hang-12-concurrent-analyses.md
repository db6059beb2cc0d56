# Analyses failed each other, and large jobs blocked small ones

**Found by** a model that tested 0.4.0.

**Symptom.** Eight `analyze` jobs that each fit in memory failed when they ran together. Four large analyses, or 80
large searches, kept a small job queued.

**Cause.** An analysis took any refused reservation as its own limit. It also kept its search slot, and only 64 waiting
searches gave up theirs.

**Fix.** An analysis that lacks memory beside other analyses or searches starts again and runs alone. Large analyses run one per thread,
and give up their slots. The limit of 64 applies only to the jobs of packs.

**Cost.** An analysis can run twice.

**Since then.** A large analysis is a sequence of [ordinary searches](../analysis.md), which spill and give up their threads, so
that fix and its admission phases are gone.

**Tests.** `AnalysisTest.LargeAnalysesLeaveTheirThreadsToALaterJob`, `AdmissionFaultTest` and
`SchedulerTest.LargeSearchesLeaveTheirThreadsToLaterJobs`.

## A queue of large jobs

**Found by** a model that tested that fix. A small job still waited for the first depths of all earlier large jobs, and
for their ends if those had filled the memory for searches.

**Cause.** The queue is ordered by priority and age, and only its search showed that a job is small.

**Fix.** While large jobs delay the queue, the driver computes a cheap forecast of each queued job. Two jobs of each of
two size classes may pass. Behind 80 large jobs, the small one took 0.5 s.

**Rejected.** Starting the newest job on trial: one that proves large keeps its memory, or must repeat its work.

**Cost.** Milliseconds per delayed job. A narrow search whose forecast exceeds 67 million positions still waits.

**Test.** `SmallJobTest.PassesLargeJobsThatFillTheMemoryForSearches`.
