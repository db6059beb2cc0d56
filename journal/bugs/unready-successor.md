# A job passed back and forth between two drivers, beside an unready node

**Found by** a model that tested 0.4.1 before its release: after the disk of the one large node failed, an `auto` job changed its
driver 330 times a second and never ended. So did a job on equal nodes, two of which had had write errors earlier.

**Cause.** A driver that could not store its part handed over whenever any invited node reported no storage failure, but a handover
chooses only among ready nodes. A small driver also took the unready node's memory as a reason not to fall back to positions.

**Fix.** Both rules count only ready nodes. Otherwise the driver waits, and retries the disks after 30 s.

**Test.** `FailurePolicyTest.DriverWaitsIfTheOnlyNodeWithAWorkingDiskIsUnready`.
