# Jobs that need no file waited while all disks hung

**Found by** a model that tested the fix for [the queue of a hung node](queue-of-hung-node.md), which caused it.

**Symptom.** While the position disks of all nodes hung, jobs of 25 ms to 2 s stayed `queued`. They had completed before that fix (P60, P68).

**Cause.** `check_disk` ended every busy attempt each second, and all nodes declined the retry.

**Fix.** An attempt that starts during a hang ends after 15 checks of its own, or once its tasks have waited 0.5 s for a compute thread.

**Cost.** A search that itself blocks in a spill holds its slot for 15 s again.

**Second fix.** A job that needs no file still waited if it ran when the hang was detected, took over 15 s, or got no thread for 0.5 s. Now the end of a
large attempt [releases its threads](../sequential-spill.md#a-hung-disk), and a small search on one node is never ended while any compute thread completes work.

**Open lead.** In one rerun of the pack on a hung node, one of its 120 jobs stayed on that node for over 90 s. The cause is unknown, and 35 other reruns ended within 21 s.

**Tests.** `ReplayTest.JobsThatNeedNoFileCompleteWhileAllDisksHang`, `HungDiskTest.SmallJobThatRunsWhenAllDisksAreFoundHungCompletes`.
