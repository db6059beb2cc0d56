# One rule table

## Problem

A design review counted nine implementations of a move, and five analyses that assume the rules. Thin walls and stops
would have to be written in each, and a forgotten one would give a wrong count silently.

## Decision

`RuleTable` has two bytes per class and anchor: the legal steps, and whether a move may end there. `ScalarGenerator`
replaces `list_legal_steps` and the path search of `solution_moves.cc`. The reachability analyses, the reduction, the lane
intervals, the board edges and the matrix items read the table.

| option | assessment |
| --- | --- |
| The table as a member of `Puzzle` | The generators of designs edit puzzles in place, so it could be stale. |
| Build it where it is needed | Chosen. It takes 0.8 to 13 µs on four small workloads, whose position spaces take 15 to 1,500 µs, and 44 of 108 µs on a 20×20 board. |
| Generate the matrices' moves with the scalar generator | They are conditions on swept cells, not moves of one position. They share the steps and `get_next_directions` only. |

CPU seconds on a loaded machine, in four alternating runs. The standard output was identical.

| command | before | after |
| --- | --- | --- |
| `solve`, the 19 small workloads | 0.28 to 0.32 | 0.28 to 0.30 |
| `check`, the same | 0.49 to 0.68 | 0.55 to 0.69 |
| `generate`, 10 lots | 0.22 to 0.23 | 0.22 to 0.26 |
| `hints`, Huarong Dao | 0.17 to 0.19 | 0.15 to 0.17 |

## Wrong guesses

**That edges from the table would give all vector generators thin walls.** The property test with random steps removed
failed at its second seed. The bitboard flood fill masks only its horizontal steps, because until now two vertically
adjacent anchors were always connected. The hot loop was left alone: that generator declares the basic rules, and
the bit-sliced one takes such tables at any board size. Masking the vertical steps is the first thing to try when that speed matters.

**That the code would shrink.** The duplicates were short, and already shared `step_anchor`. The table, the declarations and
the adapter that runs the scalar generator on keys add about 370 lines outside the tests.

Matrices, labels and the reduction read the table too, and may well be right with blocked steps. They declare only the
basic rules, because no test gives them another table.
