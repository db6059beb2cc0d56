# The bounded search in the engine

## Problem

Six of 75 published designs, and any scrambled Fifteen Puzzle, had no answer: `--solution-only` reached depth 30 in 40 s,
and the optimum is near 50. A single-threaded prototype had shown that a breadth-first search which drops each position whose depth plus
bound exceeds a limit keeps the canonical solution with two depths. From it come that argument, and its observation that a
limit L costs about as much as a blind search to depth L − h(start). This entry is about making it a phase of the engine.

## Who decides

| option | assessment |
| --- | --- |
| Every member derives the next limit and level from the state. | The level depends on memory, the policy on floating point, and the beam's result would be computed on every member. Not built. |
| The driver plans in a round of its own, and reports a `Phase`. | Chosen. The phase is already in the history ID, so two drivers may decide differently. It costs two or three rounds per limit, about 1 ms in all. |

The replay planner used to walk back through any step without a snapshot, which would have repeated all earlier limits. It now stops at a step that
reads nothing. A lookahead of a phase's last step had never been possible, because a phase ended only when it ran out of positions; it is now
discarded, and a planted bug shows that the tests notice. `spec/bounded_search.pml` models the limits of two sides of a partition. It was
written after the first draft of the code, and before that was built or run.

## Threads

The engine starts no threads, and the simulator has one. An interface of stages and parts, driven by the rounds, would have made each table
a state machine. Instead the round has one task per thread: the first runs straight-line code with a `run_parts` callback, and the others
serve it. One task alone also finishes. The price is that waiting helpers hold their threads during serial stretches.

## The choice of the method

The requirement was at most 1.5 times the exhaustive time, or 0.1 s more, on any design. Only the last option was built.

| option | assessment |
| --- | --- |
| Alternate both methods with doubling budgets | Each change restarts the exhaustive search, which alone costs a factor of 2. |
| One early trial | It cannot afford the tables that trays need: `sliding-step-40g` has h = 11, 25 and 47 at levels 0 to 2. |
| Change if growth^h is large | Early growth overstates the gain, which the prototype measured as 2 to 4 on Climb 15. It also gambles on unsolvable designs. |
| Probe beside the steps, and change only with a beam's solution U and (U / (U − h))^p ≥ 64 | Chosen. U shows that the design is solvable, and where the search ends. A poor U only underestimates the gain. |

Solution only, two threads, three alternating runs against 0.4.1, on a loaded machine. Seconds, with the worst run:

| design | 0.4.1 | now | method |
| --- | ---: | ---: | --- |
| `tray-3-1-step` | 19.6 (20.0) | 2.7 (4.5) | bounded |
| `sliding-step-40g` | 9.3 (10.6) | 4.2 (4.2) | bounded |
| `henderson-7x7` | 12.2 (12.8) | 12.1 (12.2) | exhaustive |
| `kuroko-dairu` | 1.52 (1.66) | 1.59 (1.60) | exhaustive |
| `mini-climb-pro` | 1.63 (1.82) | 1.86 (2.10) | exhaustive |
| `parking-slide-2g` | 0.31 (0.36) | 0.30 (0.30) | exhaustive |

That table precedes the lots' tables, the diverse beam and the last change below. After them, on three threads and in single runs,
`mini-climb-pro` took 1.22 times as long as with `--method exhaustive`. On one thread, the worst ratio among the published and untuned designs that
take under 5 s was 1.41, or 0.07 s.

Without an option, on three threads of an overloaded machine: Korf's 1 and 88 in 0.7 and 1.4 s, Shark in 2.2 s, the course board in 1.5 s, and the
random trays 5 and 7 in 1.9 and 5.0 s. 20,000 random puzzles equaled the reference in the simulator, half of them with restarts.

## Wrong guesses

- A probe's share was first a share of the CPU time. A beam below 2,048 positions is serial, and the step waits for it, so its share of the elapsed time would grow with the
  threads. The probes now count on two or four threads. This follows from reading; nothing was measured on more than three.
- Beam searches were first capped at 2,048 moves, but still ran on `henderson-7x7`, whose optimum is 11,279: 15.3 s instead of 10.6 s, in single runs.
  They now stop once the lower bound is half of the cap.
- A profile of a Fifteen Puzzle had 55% in the bound, so a bounded position was priced at 8 exhaustive ones, and the next search at 3 times the last.
  Trays cost 3 to 4, and bought tables too early: 1.5 s on `random-tray-6x7-5`, when 0.3 s of search remained. The price is 4, and the next search counts as the last.
- A search's cost can jump when a limit-dependent table has raised the limit and then outgrows its level. So a search ends once it has cost as much as the next level.
- Such a table at first went straight to its next level. On small unsolvable lots it refutes every limit, so a forced search climbed all 20 levels, and
  the simulator's seeds no longer ended. Level 0 now searches in between, and exhausts those lots.
- The random comparison did not notice omitted successors under an inconsistent bound. A test of the step with a hashed bound does.

Lots had lost their `progress` because labels count a depth many steps after expanding it, and a record without a histogram kept nothing. Depth 0 is now always known, and
`lower_bound` follows the expanded depth: 21 on the 12×12 course board, when its histogram ends at 4.

## Later changes of the policy

Single runs on four threads of a loaded machine.

| change | effect |
| --- | --- |
| A probe's budget includes the step beside it. Ending that step early would have needed a new kind of round. | The course board took 1.8 s instead of 2.3, and a 9×9 lot 1.1 instead of 1.9. They take 0.4 and 0.3 s if forced. |
| The goal pieces' bound decodes columns. | Two unsolvable 9×9 lots took 1.0 times as long as with 0.4.1, instead of 1.2 and 1.3. |
| A key costs its neighbors / 8, and a distant goal needs the gain only at a reachable depth. | Transeuropa has 22 to 47 after 120 s, instead of 14 to 206. |
| A stopped construction continues from a log of its steps. | A test builds tables in calls that each have a quarter of the time. |
| Large tables count on up to 16 threads, and the first increment follows the growth. | With 32 threads on four cores, Climb Pro 24 changes its method after 230 CPU s. |
| The cost of the current tables is deducted from the allowance for the next. Floors had added levels that cost less than twice the last. | Random tray 7 takes 7.9 CPU s instead of 9.8; it took 8.2 before the floors. |
| The forecast keeps the measured growth when the level changes. It had assumed 3 where it was 9, and then ended a search after 20 CPU s. | Korf's 24-puzzle 38 takes 34 CPU s instead of 50. |
| The last limit fits `max_seconds`. A search that the timeout ends proves nothing, and with a growth of 3 it can have had 2/3 of the time. | See [the forecast](table-floors.md#forecast). |

**Wrong guesses:** that the logistic forecast recognizes a hopeless search; Transeuropa stayed exhaustive with it. That a search may always cost 6 times the last; one
of a 24-puzzle grew by more and was ended late, which took 62 CPU s instead of 41.

## The rules of the planner

Between two searches, the driver plans the next one in a `PLAN` round, and reports it to the members. It measures work
in positions of an exhaustive search.

| choice | rule |
| --- | --- |
| level | The highest whose tables cost no more than `initial_table_work` (or a quarter of a shorter exhaustive search), the bounded searches so far less the current tables, and a third of the next. If the next has the limit of the best known solution, only that third counts. They may take half of the smallest member's memory for searches. |
| limit | The lower bound, or more if the last two searches grew by less than 3 times. It never exceeds the best known solution. Tables that depend on the limit raise it by 1, and can refute it without a search. If they outgrow their level, level 0 takes over until it has earned the next. |
| early end | A search that has cost as much as the next level, and twice its forecast, ends, and is repeated with that level. |
| beam search | It gets 1/16 of the level's allowance, whenever that doubles its width. Its result is `best_known_solution`. |

A round that builds tables has one task per compute thread. The first runs the construction, and the others run its parts.
If a failure ends the attempt, the node keeps the completed steps in a `ConstructionLog`, and the next attempt continues from them.

`auto` starts with the exhaustive search. From `min_probe_work` keys on, and each time that they double, the driver
**probes** beside a step: it builds tables for 1/8 of the work up to that step's end, and runs a beam search for 1/16. On more than a few threads, or
several members, both shrink so that they take the same share of the time. They get a quarter of the memory for searches, or up to 32 MiB of it.

A search with limit L has about as many positions as a blind one to depth L − h, where h is the start's bound. If the
positions up to depth d grow like d^p, and the beam's solution has U moves, the predicted gain is (U / (U − h))^p. The
job changes its method at a gain of 64, times the positions for which one key of its representation stands.

Tables that depend on the limit change it at the first limit that they cannot refute. That is a *trial*, whose budget grows with the depths that the exhaustive search
has yet to expand. A trial that exceeds it is repeated once the exhaustive search, which starts again, has cost 8 times as much.

A search is *infeasible* if it is expected to take over 14 CPU hours. If, after about 10 CPU seconds, the exhaustive one to depth U is, the tables get 1/4 of the work, and a gain of 32
suffices, at the depth that 1.4 CPU hours would reach.
