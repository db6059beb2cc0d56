# Fixed deadlines made a stop slow, or discarded its work

**Found by** models that ran the fault tests and the simulator.

| case | symptom | cause | fix | test of `PlannedStopTest` |
| --- | --- | --- | --- | --- |
| A task takes over 20 s. | The round was repeated, with a recovery. | `handover_timeout` ran from the signal. | It runs only while no member has a task or receives runs. | `TaskThatOutlastsTheHandoverTimeoutCountsNoRecovery` |
| The runs take over 60 s to send. | The process exited during their transfer. | A fixed timer | The 60 s count only time without a running attempt or a write. The process, the launcher and the packages allow 10 minutes. | `StopOutlastsItsTimeoutWhileItsRunsAreBeingSent` |
| A replay is running. | The stop took 20 to 40 s. | It had a round's timeout, although a replay resumes from its last step. | It is ended after 4 s, and evacuated. | `faults_large_random_auto`, again with its limit of 15 s |
| The driver stops after half of the nodes. | The stop took 60 s. | It kept asking for a successor, which could not write its record. | It gives up once its invitations have lacked a majority for 5 s. | `DriverStopsSoonWithoutAMajority` |

**Open.** A task counts as progress for 120 s, because it can also be waiting for a hung disk. A longer one is still repeated, and a stop still ends after 10 minutes.

**Cost.** A supervisor that kills after less than the handover needs now meets a longer round instead of a repeated one. `cluster down` waits 10 minutes instead of 75 s
for a process whose event thread hangs. A stop in a replay repeats a part of one replayed step more often. The only node, with a hung disk, waits up to 160 s for a blocked task.
