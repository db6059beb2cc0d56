# Independent check of the analysis, the rule keys and the floors

The checker was a model that had written none of this code. It wrote its own solver in Python from the specification of the rules, with a generator
that mixes all metrics, pockets, gates, masks, stops, thin walls, `interchangeable`, several goals and empty goal cells. It found no wrong answer.

## Findings

| finding | cause | outcome |
| --- | --- | --- |
| With 60 jobs that waited for more memory, the driver kept 336 KB reserved. | Backtraces of the live reservations showed logs of 16 KB each. The driver had removed its own log, but the other member kept its one, and sent the driver new copies of its checkpoints. | The driver tells every live node to discard the job. A node with a later invitation keeps it. This only removes logs, like a lost disk, so `spec/` is unchanged. A node that misses the call keeps its log until the job ends. |
| `solve --strict` did not end in the time allowed on a pack with a jammed design of 30 positions. | It implied `--analyze`, and so searched each design without each piece, although it needs only `component_id`. | Duplicates have equal counts, so only solvable puzzles with equal counts get a second job that analyzes them. A job option for the ID alone would also spare those the removals; it would be a new field of the API and of the stored record. |
| `--analyze` on 2,200 small random puzzles ran for 10 minutes and took 38 GB, until it was killed. | Six of them, with 3 to 1,128 positions, exceeded 3 s each. Without one piece they are huge, and no bound decides. | Open, but [within `--memory`](late-changes-check.md#memory-of-an-analysis). Release 0.4.1 was slow on such a design too, but gave up at 500 million positions. |

## Comparisons

| subject | against | cases |
| --- | --- | --- |
| All six fields, `with`, the hardest start, removable pieces, solution counts and first moves | The Python solver | 2,200 rule puzzles and 156 boards of pushed tiles under `auto` and `--method bounded`, 1,117 as matrices and 324 as labels; before and after the fast generators |
| `hints --within` 0 to 2: rows, distances, and the legality and gain of moves | The Python solver | 2,050 |
| Rule puzzles of 2,000 to 500,000 positions | The scalar generator | 226, of which 102 also as matrices and 18 as labels |
| Other puzzles of up to 400,000 positions | Release 0.4.1 | 82 |
| `component_id` and removable pieces | Release 0.4.1 | 1,345 |
| `component_id` after 20 moves and, without stops, a transposition | Itself | 1,000 |
| Admissibility of each level of the additive, anonymous and goal-piece bounds at every reachable position | Goal distances from the reference's moves | Over 3,400 puzzles and 13,900 tables, 1,300 of them with floors |
| `AnalysisFaultTest`: stops, pauses, crashes and wipes of drivers and members, after lookaheads, trace queries and decisions | The brute force of the tests | 400 runs. In 32 of them, a new driver adopted an analysis 15 times, and 69 recoveries began at seeds. |
| Every refusal of the rule keys | The specification | 15 |
| A store and a backup of release 0.4.1, with a finished and an unfinished analysis | | They open whole, and an analysis without a solution count is not reused. |

265 published puzzles took 10 s with and without `--analyze`, of which one that was cut off took 8. The greatest solution count had 38 digits.

Not covered: faults of real processes during a removal, the interval tables of lots except through `--method bounded`, and floors at production size.

## Changed tests

| test | verdict |
| --- | --- |
| `AdmissionFaultTest` | Weaker: its last analyses no longer claimed a node's whole memory, so a leaked claim blocked nothing. It now requires empty admission queues at the end, and compares the results of analyses. |
| The oversized jobs | One had lost its count. It now has the position and solution counts, derived by hand, and the memory of the other member is bounded too. |
| `DriverWithAHungDiskPassesOnABlockedAnalysis` | One recovery is right, because the analysis is now a part of the search. It now also compares the result, and bounds the repeated work. |
| `AnalysisTaskTest`, and the three removed tests of pauses, arrivals and stops | Their mechanism is gone: a removal is a search, with the tests of searches and `RunningRemovalTest`. |
| `force` in `reuse_test.py`, the tiers in `render_test.py` | As strict as before. |
