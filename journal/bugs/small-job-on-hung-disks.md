# Jobs that need no file waited while all disks hung

**Found by** a model that tested the fix for [the queue of a hung node](queue-of-hung-node.md), which caused it.

**Symptom.** While the position disks of all nodes hung, jobs of 25 ms to 2 s stayed `queued`. They had completed before that fix (P60, P68).

**Cause.** `check_disk` ended every busy attempt each second, and all nodes declined the retry.

**Fix.** An attempt that starts during a hang ends after 15 checks of its own, or once its tasks have waited 0.5 s for a compute thread.

**Cost.** A search that itself blocks in a spill holds its slot for 15 s again.

**Limit.** If all disks hang, a job that needs no file still waits for a disk if it runs when the hang is detected, takes over 15 s, or gets no thread for 0.5 s.

**Open lead.** In one rerun of the pack on a hung node, one of its 120 jobs stayed on that node for over 90 s. The cause is unknown, and 35 other reruns ended within 21 s.

**Test.** `ReplayTest.JobsThatNeedNoFileCompleteWhileAllDisksHang`. The limit has no expected failure. A model saw 17 to 41 of 90 small jobs stay
`queued` while every operation on all position disks hung, but a test that blocked only the writes did not reproduce that.
