# The state of a removal passed for that of its job

An analysis searches the puzzle without a piece under the job's ID, in the job's log and with the job's driver. Three readers did not tell such
a removal from the job's own search. A model that wrote none of the code found them by reading. Random faults had not, because the tests' removals
resembled their puzzles, and no test cancelled an analysis without its driver. `JammedPuzzleAnalysisTest` analyzes one position that is a Huarong Dao
without its first piece, and failed in each case.

| trigger | effect | fix |
| --- | --- | --- |
| The job is cancelled during a removal, while its driver is down. | It kept the removal's histogram, `lower_bound` and `best_known_solution` for good: 1, 7, 10, 9, 11, 21 instead of 1. | A node reports the counts of its analysis, and no snapshot of a removal. |
| A removal on several members exceeds `max_positions` in the depth of its first goal. No fault is needed. | The driver traced that goal without retained depths. If the earlier depths exceeded its memory, it started again forever. Otherwise only the validator kept the other puzzle's solution from being stored. | A removal never keeps a goal, also when it fails. |
| All nodes restart during a removal. | `positions_expanded` included the removal's: 29 instead of 2. | Each log entry names its search, and a recovery takes only that search's counters. |

**A wrong guess.** A node that holds only copies of the job's own search seemed to make the first removal count as a recovery. A sole member with confirmed
checkpoints did not reproduce that. The last fix would cover it too.
