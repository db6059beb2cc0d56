# ANS-13: a card showed another puzzle than the one it stated

**Found by** a model that tested 0.4.0, in three forms.

| form | cause | fix |
| --- | --- | --- |
| A card showed 5 goals, and a sheet 23, beside the optimum of all. | Fixed counts of panels | Every goal is drawn. A card with over 5 takes a page, and one with over 200 is refused before the search. |
| A card printed the slide rule beside a step job's moves. | A finer metric's solution also replays under a coarser one. | A result file is refused if its job has another metric, or if two of its moves are one. |
| A goal named two identical tiles in an unreachable order. | A resolved goal has no labels, so they were dealt out in the order of the start. | The piece shows its alternatives, such as `1/2`. |

A second model found that an unsolvable version of a design kept the earlier `solution.svg`. That file is now removed.

**Cost.** A pack with one card of many goals has one card per page. A bare result of the `slide` metric in which no piece
moves twice in a row still passes for `piece`, because only a job states its metric.

**Tests.** `ImageContentTest` in `tests/cli/design_output_test.py`.
