# Three documented limits repeat work

**Found by** a model that compared the limits of the guarantees with the known issues. All are open, and no fix was attempted.

| symptom | cause | expected failure |
| --- | --- | --- |
| A search whose nodes are killed in its first second starts again at depth 0. | It has no checkpoint yet. | `known_bug_early_restart` |
| A search with `auto` starts again if the only node that can hold its matrices stays down. | The smaller nodes cannot hold the plan, so they cannot resume from its snapshots. | `PlannedStopTest.AutoFallsBackOnlyIfTheOnlyLargeNodeStaysDown` |
| A planned stop repeats an analysis that needs over 45 s more. | The successor receives only the search's outcome. | `PlannedStopTest.AnalysisThatOutlastsTheStopMovesWithoutItsSearch` |
