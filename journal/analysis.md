# Duplicates and removable pieces

**Problem.** Two starts of one component got different hardest starts, because the tie-break orders the classes
by the start. So a duplicate in a pack was invisible. And "never move" was read as "needless": in
`oBBCDDoEECFFAAGCoHIoGooHIJKooLoJKMML`, `L` never moves, but its removal cuts 11 moves to 7.

## The component's ID

| option | verdict |
| --- | --- |
| The rules with the counts of positions and goals | Free at any size, but two components can have equal counts. Not built. |
| The smallest key | Keys depend on the start and the labels, and a mirror image has others. Not built. |
| A sum of hashes over the positions, the least of 8 orientations | Chosen |

The goal positions identify a solvable component, so only they are decoded. A class is hashed by its legal
placements and its role in the goals, never by a label. Only the orientations with the least hash of the rules
are summed: one for a 6×6 lot, two for Huarong Dao.

## Removable pieces

The first plan was one complete search per piece. Two facts remove most of that. Omitting the moves of a piece
that the solution moves leaves a shorter solution, so only unmoved pieces need a search. And that search can
stop at the known optimum. So the analysis follows the job's search, instead of preceding it.

## Where it runs

`LocalSearch` drives the existing depth step on one thread and keeps three depths. Running the analysis on the
distributed engine would remove the size limit, but needs a hash of every representation's goal positions, and
was not built. Single runs, with 3 threads on a busy machine:

| puzzle | positions | search and analysis |
| --- | ---: | --- |
| `sliding-slide-30m` | 31 million | 5.3 s |
| `parking-slide-70m` | 69 million | 12 s; refused after 3.7 s with 64 MiB |
| `untuned-parking-9x9` | 130 million | Refused after 80 s: over 500 million positions without one car |
| `sliding-step-2g` | 2.1 billion | Refused after 11 s |

Stopping the driver during the analysis of `parking-slide-70m` gave the same ID after one recovery. A slice of
the analysis is at least one depth, so near the limit it can occupy a compute thread for seconds.
