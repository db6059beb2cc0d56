# An independent check of the cut, the seeds and the sealed lookahead

A model that wrote none of this code read it, and aimed faults where its mechanisms meet. Reading found [one way to wrong
counts](bugs/unverified-cut.md), which needs a wrong input first. No run with only crashes, partitions or disk faults gave a wrong result.

## Simulation

`simulate_cluster --aimed` waits for a depth near the conversion, the first goal or the end. Each of up to five faults then follows a cut, a
lookahead, a band move, a seed or a replay by 0 to 255 events. That samples the events; it does not visit each one. The seeds vary the metric, the rule keys, the job's options,
2 to 11 processes, workers, relays, spilling, narrowing, and which nodes send plain records. No other simulation had plain records.

With the fix, 5,300 seeds were exact and had no digest mismatch, with 12,250 resumptions of members from seeds. So were 500 ordinary seeds and 300 of `--diverged`.
The first failures were the check's own: a second stop of one process, a full disk on a sole node, and a timeout that was too short for a slowed node.

## Real processes

Default thresholds, one thread per node, unequal memory, and four overloaded cores. All results equalled the expected files.

| faults | puzzle | nodes | recoveries | repeated |
| --- | --- | --: | --: | --: |
| `kill-recovery` | `sliding-piece-2g` | 5 | 2 | 8.7% |
| `lose-minority`, with the hardest start | `sliding-piece-150m` | 5 and a worker | 1 | 5.9% |
| `kill-all` | `sliding-piece-2g` | 3 | 1 | 3.6% |
| `partition` | `sliding-step-2g` | 5 | 1 | 24.1% |
| Six kills, four of them after a pause | `sliding-piece-2g` | 4 | 6 | |
| `random`, 48 fault events | `sliding-piece-150m`, `sliding-slide-30m` | 5 and a worker | | |
| `rolling-restart` | `sliding-piece-2g` | 3 | 0 | 0% |

**Not fixed: a late conversion delays a stop.** In `rolling-restart --seed 15 --memory 200 1024 512`, the search keeps single positions while the smallest node is a member.
Once that node has left, it converts at depth 90 instead of 67, with 40 times the positions. That one step took 48 s, and the next node's SIGTERM took 53 s.
On busier cores, two stops reached their limit of 60 s, and 3% of the work was repeated. A stop could abandon the conversion, as a second recovery does.

## The changed tests

| test | judgment |
| --- | --- |
| `SnapshotScheduleTest` | As strict: exact times, over 30 s instead of 10. The case of width 1 is gone with its rule. |
| `SearchBytesTest` | Weaker, because it left the default untested. A second case has band moves: 0.61 bytes per position, against 0.41 without. Why they add so much in the simulator is still unknown. |
| `depth_termination.pml` | As strict. A marker carries fewer reports, as in the code, and every earlier counterexample remains. |
| Two updated planted bugs | Both are still detected. |
| `FallbackToPositionsSurvivesATotalPowerLoss` | Weaker. A new test requires a durable snapshot within two intervals of the fallback. |
| The narrowing search's lookahead | It now has a test and a planted bug. |
