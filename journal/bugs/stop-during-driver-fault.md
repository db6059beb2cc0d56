# SIGTERM takes over 15 s while the driver stalls or its disk hangs

**Found by** a model that [restored weakened checks](test-weakened-checks.md). **Still open.**

**Symptom.** A member stops after 16 to 31 s. That is within the documented 60 s, but the tests allow 15 s.

**Cause.** The member stays until a replay has used its log, and the faulty node delays that replay, also after it has ceased to drive.
A hung disk ends the attempt only after 15 s. A starved node is asked for its entries twice more, for about 6 s each.

**Reverted: a shorter timeout during a stop.** The driver told the members that a stopping node waited. One whose work had stood still
for 5 s then counted its disk as hung after 6 s. That met the limit for a hung disk, but a model that tested it found a worse bug.
On three nodes, with one SIGTERM:

| fault | timeout of 15 s | timeout of 6 s |
| --- | --- | --- |
| All disks block for 11 s. | No recovery | Two recoveries, and the job stalls for 30 s |
| One disk blocks for that long. | No recovery | One recovery |

**Rejected.** Stopping without a handover meets the limit in both cases, but makes a planned stop repeat work. In the simulator, with a
hung driver and a member that is down for 10 s:

| nodes | repeated work, if the member waits | if it stops after 11 s |
| --- | --- | --- |
| 3 | 21% | 45% |
| 5 | 2% | 3% to 27% |
| 9 | 2% | 4% to 16% |

Excluding a starved node at once was not tried: it would replace the handovers that now succeed
with recoveries, and on an overloaded host it could exclude every member.

**Expected failures.** `PlannedStopTest.MemberStopsSoonWhileTheDiskOfTheDriverHangs`, `faults_stop-during-hang_sliding-step-100m` and
`faults_stop-during-stall_sliding-step-100m`.
