# Anonymous cells

## Problem

On a tray, deleting pieces leaves almost no bound: 2 to 8 on Transeuropa. A prototype found that keeping the cells that they cover gives 25 to 47,
but its hash tables took seconds, and a yard could make them too large.

All times are single runs on four threads of a machine whose 32 were all busy.

## Decision

Anonymous moves do not depend on the kept pieces, except that those can be in the way. So the moves between sets of empty cells are generated once, and
applied to 64 placements of the kept pieces per word. A search per entry was estimated at 200 ns, and not built; this takes 20 to 25 ns in large tables.
A placement that leaves the tray gets no column, only the distance of the kept pieces by themselves. That replaces the prototype's special case for one goal piece.

| design | level | table | CPU s | start's bound | positions at the optimum, millions |
| --- | ---: | ---: | ---: | ---: | ---: |
| Shark | 0 | 2.4 MB | 0.10 | 28 | 2.4 |
| Random tray 5 | 0, 1, 2 | 0.3, 8, 216 MB | 0.10, 0.18, 4.4 | 33, 35, 36 | 6.8, 6.2, 4.1 |
| Random tray 7 | 0, 1, 2 | 0.3, 8, 147 MB | 0.10, 0.22, 3.2 | 32, 34, 37 | 64, 31, 11 |
| Climb 15 Fall | 0, 1, 2 | 1, 18, 234 MB | 0.5, 1.0, 4.6 | 31, 35, 39 | at limit 100: 5.1, 3.6, 2.1 |

Level 0 of the random trays has the prototype's counts. Each further piece multiplies the table by 25, and saves 1.1 to 3 times.

## Climb Pro 24: no stronger abstraction found

Every 6 more moves at the start would halve the proof.

| abstraction | table | start's bound | positions at limit 105, millions |
| --- | ---: | ---: | ---: |
| The goal piece | 26 MB, 6 to 8 CPU s | 42 | 10.0 |
| And one of the two L pieces that have no twin | 1.07 GB, 30 to 39 s | 42, 42 | 8.8, 9.0 |

Every other class has at least two pieces, and would need over 20 GB. To find which are worth it, we *forbade* the anonymous moves of some shapes. That is
not admissible, and keeping those classes exactly is a different abstraction, so these values only indicate where the relaxation loses:

| shapes that may not move | start's value |
| --- | ---: |
| The straight trominoes, with or without all dominoes | 42 |
| The squares and all L pieces | 43 |
| The single cells | 47 |
| The single cells and all dominoes | 67 |

**Wrong guess:** that the single cells are the leak. Dominoes replace them almost freely. The bound is weak because the anonymous cells are tiled anew for each move, with any number of
small pieces, and a gain needs both kinds of them limited. A table cannot keep those: the four single cells alone multiply it by 400,000.
Not tried: a search from each query in which a cell's piece becomes fixed when it first moves.

## The layout of a table

A table has one row per set of empty cells, and one column per placement of the kept pieces. An anonymous move is the same in all
columns that leave it room, so the search makes it for 64 columns per word. A kept piece that leaves through a gate makes more cells
empty. Unless the rows for that are few, such a placement gets the distance that the kept pieces need by themselves.
