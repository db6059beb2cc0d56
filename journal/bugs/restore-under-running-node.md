# A restore under a running node lost most jobs

**Found by** a model that tested the operator's procedures.

**Symptom.** Every store was destroyed, and the nodes logged that a data directory should be restored. `tar` restored one at 4 MB/s while they ran. The cluster became healthy with about 4,200 of 10,000 jobs, also after a restart.

**Cause.** A second after the file had changed, the node salvaged the partial `jobs.db` and renamed it. `tar` wrote the rest into `jobs.db.2.corrupt`, which nothing reads. A partial log was likewise applied and truncated, and a start during the copy did the same.

**Fix.** The store is not opened while a process has its database or log open for writing, which a refused read lease shows. A salvage checks that again before it sets the files aside, and that their stamps are unchanged. The log and the manual now say to stop the nodes first.

**Rejected.** A period without changes as the only test: a copy over a network can stall for any time. It remains the fallback where the kernel grants no lease.

**Cost.** A node does not start or reload while another program has a store file open for writing, even an idle one.

**What remains.** A partial file can still be set aside if its copy begins during the salvage's final renames or, without leases, if it stalls for 5 s or the node starts during a stall. Repeating the restore adds the missing jobs.

**Tests.** `SqliteRecordStoreTest.WaitsUntilAnotherProgramHasRestoredAFile` and `AbortsASalvageDuringWhichTheDatabaseIsRestored`.
