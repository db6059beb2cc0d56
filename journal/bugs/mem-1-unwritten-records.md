# A node whose writes failed kept every record

**Found by** a model that tested 0.4.0.

**Symptom.** A node with a full disk took 249 of 64 MiB while the others accepted 60,000 jobs.

**Cause.** The replica kept each record that it could not write, for the next retry. It had told the scheduler that the job had ended, and that had to become true.

**Fix.** Beyond 1 MiB, it keeps only the IDs of ended jobs. If the next catch-up does not bring such a record, no majority has it, and the job is reported to the scheduler as unfinished again. A testing model then showed the same growth with a store that is slow, so a node also declines offers while 1/16 of its memory waits to be written.

**Rejected.** Dropping every result: `SchedulerTest.ResultSurvivesSeveralFailedWritesAndItsDriver` then repeats a search. Dropping the records of unfinished jobs too. A change of driver that only this node has seen would then never reach the new driver. Those records take no further memory, because the scheduler holds them.

**Cost.** A result that no node can store is searched again if it is beyond that 1 MiB and its driver restarts.

**Tests.** `StoreFaultTest.NodeWhoseWritesFailKeepsFewResultsAndCatchesUp`, `SlowStoreQueuesABoundedPartOfTheOffers` and `JobWhoseCancellationEveryNodeHasDroppedIsSearchedAgain`.
