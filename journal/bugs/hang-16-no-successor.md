# A leaving driver handed over without a successor

**Found by** two models that tested 0.4.0.

**Symptom.** `cluster down` with a worker in the search took 60 s and 29,000 changes of driver. Without any stop, distant workers made all three nodes stragglers, and the job then passed between them for 60 s without progress.

**Cause.** A leaving driver resigned whenever any member stayed, although a worker cannot drive. Its successor was leaving too.

**Fix.** It resigns only if another node stays, or if it stops and another node is merely retired. A retired driver without a successor continues, and is not retired again in that attempt.

**Cost.** Such a driver delays every round.

**Tests.** `PlannedStopTest.AllNodesStopAtOnceAlthoughAWorkerStays` and `RetirementTest.SearchContinuesWhenAllNodesAreFarFromTheWorkers`.
