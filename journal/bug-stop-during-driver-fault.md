# SIGTERM took over 15 s while the driver stalled or its disk hung

**Found by** a model that [restored weakened checks](bug-test-weakened-checks.md).

**Symptom.** A member stopped after 16 to 31 s. That is within the documented 60 s, but the tests allow 15 s.

**Cause.** The member stays until a replay has used its log, and the faulty node delays that replay, also after it has ceased to drive.
A hung disk ended the attempt only after 15 s. A starved node is asked for its entries twice more, for about 6 s each.

**Fix** for the hung disk. While a stopping node waits, the driver tells the members. One whose work has stood still for 5 s
then counts its disk as hung after 6 s. The stop still waits for the replay, which can take longer in a large search.

**Cost.** One more call in the wire protocol. A disk that blocks a search for 6 to 15 s during a stop now causes a recovery.

**Rejected.** Stopping without a handover meets the limit in both cases, but makes a planned stop repeat work. In the simulator, with a
hung driver and a member that is down for 10 s:

| nodes | repeated work, if the member waits | if it stops after 11 s |
| --- | --- | --- |
| 3 | 21% | 45% |
| 5 | 2% | 3% to 27% |
| 9 | 2% | 4% to 16% |

**Still open** for a stalled driver. Excluding a starved node at once was not tried: it would replace the handovers that now succeed
with recoveries, and on an overloaded host it could exclude every member. `faults_stop-during-stall_sliding-step-100m` is an expected failure.

**Tests.** `PlannedStopTest.MemberStopsSoonWhileTheDiskOfTheDriverHangs`, `BusyDiskCausesNoRecoveryWhileTheSearchAdvances` and
`faults_stop-during-hang_sliding-step-100m`.
