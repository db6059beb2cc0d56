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
| An analysis started again without end while later searches arrived. | Only analyses waited for its third run. | New searches of that driver wait too, and other drivers do not add the node to theirs. | `MemberLimitTest.AnAnalysisEndsAlthoughLaterSearchesKeepArriving` |
| A large analysis never started while analyses of small puzzles kept arriving. | Those start at once, yet counted as occupying the threads. A free thread also went to whichever analysis asked first. | Large analyses form a queue by priority and age, and only those from that queue count. | `AnalysisTaskTest.LargeTaskStartsAlthoughSmallOnesOccupyAllThreads`, `LargeTasksStartByPriorityAndAge` |
| They could likewise delay an analysis that waits to run alone. | One that became large continued. | It joins the queue instead. | `AnalysisTaskTest.YieldsToAnExclusiveTaskWhenItBecomesLarge` |

**Cost.** An analysis can run several times. One that fits on no node fails only after it has run alone, and all new jobs of its node wait for that run.
An analysis from the queue shares its thread with up to five that started as small.

**Why each job ends.** The first of the queue waits only for analyses that already run, or must run alone. A third run
meets only searches that began before it or recover from a fault. The jobs that wait for it cannot lead to further third runs before they start.

**Open.** An analysis that must run alone waits for a moment without a search on its node, whatever the priorities, and other
analyses can start until then: `known_bug_analysis_priority`. A search has no way to leave one node without a recovery or a new share.
An analysis within a few MiB of the limit can fail alone, although a repeated one succeeds: `known_bug_analysis_memory_margin`.
Its limit follows the measured resident memory. Repeating every first failure was tried: equal jobs still differed at 66 and 68 MiB.
A fixed limit would have to refuse analyses that complete today.
