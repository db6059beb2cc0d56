# Weighted positions

**Problem.** GNOME Klotski's levels have a gate, and a yard that only the goal piece may enter. Over 80% of their positions have that
piece in the yard, where it adds five moves that all leave their block. They ran at 3 to 6 M positions/s.

**Choice.** Store the piece only on the yard's entrance, and count the other placements (`docs/keys.md`).

| question | options | choice |
| --- | --- | --- |
| Keys | A smaller field for the piece, or the same keys | The same: the trace, the goal runs and the second search need no conversion, and unused values cost nothing in a run. |
| Goals | Derive the remaining conditions for each implicit anchor, or test real keys | Real keys, only for the anchors that some goal allows. It is one more decoding per such anchor, and cannot disagree with the plain test. |
| A goal of a later depth | Carry it in a run, or in the search state | The state. A carried key changes its owner, and the smallest one depends on the division into tasks. |
| The trace under `step` and `slide` | Search without weights up to the first goal; keep the way to each goal; or follow the entrance | Follow the entrance. The first gains nothing on unsolvable designs, and the second would store four of Red Donkey's six anchors. |

**Measurements.** CPU time of a whole job on one thread, with both versions on one CPU of a busy machine, as the speedup over 0.3.0:

| | Poppy | Red Donkey | Trail | Daisy |
| --- | ---: | ---: | ---: | ---: |
| First version | 3.4 | 7.8 | 3.9 | |
| Trace queries edit the key's field instead of decoding it | 6.5 | 8.0 | 6.2 | 2.8 |
| Every second depth is retained until the goal is found | 8.9 | 8.0 | 8.7 | 10.1 |

Solomon took 29 s against 397 s, in one separate run of each.
Red Donkey gains 6.7 under `slide`, and 3.2 under `step`, where the job takes 0.1 s.

**Wrong guesses.** I took the trace for negligible. Its interval comes from positions with the piece in the tray, which have far fewer
neighbors than those near the goal, so it took most of Daisy's time.

Random puzzles found one error in 5 of the first 200 seeds: under `slide`, the search for the delays started outside the yard, and
entered a second yard beside the same cell.

**Not built.** Weights for two pieces at once, for identical pieces, and in the second search of the hardest start. Under `step` and `slide`,
a yard with several entrances has no fixed delays: a depth there is a minimum over several stored positions.

## The rules

| metric | the set must have | delay |
| --- | --- | --- |
| `piece` | any entrances; paths between them are stored too | 0 |
| `step` | one entrance | the steps from it |
| `slide` | one step that enters it | the slides from outside, minus 1 |

`--representation auto` weights the piece with the most implicit anchors (`reduction.cc`), if it is identical to no other and
the encoding is not lanes. The keys stay the same. A goal with a delay becomes final when the search passes its depth, and the trace
follows the position on the entrance. The second search of `--hardest-start` starts behind the gate, so it stores every position.
