# A restart of all nodes gave a job two drivers

**Found by** a model, when an unrelated change redrew the one seed of a simulated test.

**Symptom.** After all nodes had restarted, two of them logged `reassigning 1 jobs whose driver is gone`, and the job counted two recoveries. 12 of 80 seeds with three restarts each showed it.

**Cause.** The first ready node reassigns jobs while the coordinator is live but not ready. After a restart, the coordinator is ready milliseconds later, and chose another driver.

**Fix.** A node reassigns jobs in place of the coordinator only once it has substituted for 1 s. None of the 80 seeds fails. A coordinator that becomes ready at that very moment
can still choose a second driver, which costs a recovery and no result.

**Cost.** A job whose driver is lost in the first second of a coordinator's unreadiness waits up to 1 s longer.

**Test.** `RecoveryTest.CountsARecoveryForEachCrashOrPowerLossOfAllNodes`, which now has 12 seeds.
