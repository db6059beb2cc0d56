# The first drain made stops slower, and let a starved member end the attempt

**Found by** CI and by a model that tested the [drain](../draining.md), before any release had it.

| symptom | cause | fix | rerun |
| --- | --- | --- | --- |
| Among four nodes with rounds of 3 s, a stop took 36 s instead of 3.9. | The drain had 35 s at every width, and a handover followed it. | The deadline is 4.4 s up to 16 members, and the measured round time decides beforehand. | 6.2 s |
| A member that ran for 30 ms of every 330 ended the attempt in 3 of 5 runs, and 4 to 11% of the work was replayed. | It was drained at its own pace, so the starvation check fired first. | A far slower member of a narrow search is handed over. | 0 of 5 |

**Cost.** A stop among few members with long rounds pauses the search, as in 0.5.0. In a wide search, a starved member can still end the attempt; that was not tried.

**Test.** `faults_large_rolling-restart_positions` showed the first. The second has no test of its own.
