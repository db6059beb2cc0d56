# Not expanding the goal's depth

## Problem

255 numbered tiles on 32×32 cells, two slides from the goal, showed depth 1 for over 10 s with `--solution-only`. Release 0.4.1 did
the same, so no probe was at fault, and the profile had only ordinary work on 40-word keys. A step finds goals among the positions
that it expands. Depth 2 has about 300,000, with 770 moves each, and no step reads those successors.

## Options

| option | result |
| --- | --- |
| A task stops expanding once it has a goal. | Not built: the other tasks go on, and a flag for all saves half on average. |
| Each step selects the smallest goal among its successors. | Not built: every search pays for the test, and every representation needs it. |
| A step may report any goal among its successors. The next one generates no moves, and selects the smallest goal. | Chosen: 1.3 to 2.1 s. |

The report is optional, so it needs no agreement between tasks or replays. It uses the pending goal of weighted positions, so the
protocol is unchanged. Only steps after an eightfold growth test their successors, because the gain is about the growth factor. A bounded
phase does not: it can be abandoned with the goal pending.

The test first took 60% of a step under `push`, where the generator decoded all 255 pieces. It now reads the goal's fields first.

## What is left

The displayed depth is the last complete one, so it is one less than the depth being expanded. Under `push` and `piece` that board
has thousands of moves per position, and so tens of millions of keys at depth 2. The step that writes them still takes over 30 s under `push`, of which the goal test has 22%.

## The rule

In a solution phase whose depths grow eightfold, a step tests its successors too. If one is a goal, the next step only
selects the smallest goal, and generates no moves.
