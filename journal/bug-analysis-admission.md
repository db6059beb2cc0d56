# Analyses still failed for memory, or blocked small jobs

**Found by** models that tested 0.4.1 before its release.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Analyses that fit alone failed together. | A repeated analysis assumed that it ran alone, although small ones start beside it. | It is repeated whenever another has run beside it. | `AnalysisTaskTest.RunsAloneAgainIfLaterAnalysesUseItsMemory` |
| After that fix, an analysis that did not fit never ended while small ones kept arriving. | Each of its runs met another analysis. | From its third run on, no other starts beside it. | `AnalysisTaskTest.FailsForMemoryAlthoughSmallAnalysesKeepArriving` |
| Four analyses with `solution_only` kept a small job queued. | Their results have no position count, so they counted as small. | Such an analysis is large after one slice. | `AnalysisTaskTest.BecomesLargeWithoutAPositionCount` |
| So did four analyses of small trays. | Without one piece, each has millions of positions, but only the puzzle's own count decided. | Any analysis is large after ten slices. It then waits only beside five per thread: waiting beside one delayed analyses of a second. | `AnalysisTaskTest.BecomesLargeIfThePuzzleWithoutAPieceIs` |
| So did small analyses that waited for another's run. | Only a large analysis released its search slot. | A waiting one does too. | `AnalysisTaskTest.ReportsItsWaitForMemory` |
| A pack's analysis failed on the one small node. | Only successors passed an analysis to a larger node. | Every driver does. | `MemberLimitTest.AFirstDriverThatCannotHoldTheAnalysisPassesItToALargerNode` |

**Cost.** An analysis can run several times. One that fits on no node fails only after it has run alone, and small analyses wait for that run.

**Open.** Later searches can make an analysis start again without end: `known_bug_analysis_restarts`.
An analysis within a few MiB of the limit can fail alone, although a repeated one succeeds: `known_bug_analysis_memory_margin`.
