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

## Where it first ran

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

## At any size

**Problem.** The analysis refused a design of 1.2 billion positions, whose removals took 0.1 s as separate searches. It also had
three admission phases, its own handover and its own memory errors, with three known issues between them.

| part | options | choice |
| --- | --- | --- |
| Hash | Decode the collected goal runs in a later round; or hash inside the steps | Inside the steps. The goals then need no memory, snapshot or replay, and the sums travel like the goal count. |
| Removals | A `SearchPhase` with another puzzle; or one `JobDriver` per removal | One driver each. The puzzle is a constant of an attempt in about 30 places, while the history already separates puzzles by their digest. |
| Progress of the removals | In the job record; in snapshots; or in the invitations | In the invitations. A short removal has no snapshot, and a record would cost a write per piece. |
| Count | Multiplicities in the steps; or a walk back on the driver | The walk. Filters, omitted successors and matrices all discard multiplicity. |
| The first goals | In the reports; or listed from the retained depth | Listed, in pages by key. Millions of keys would otherwise enter every snapshot. |

The old rule "a piece that the solution moves is not removable" is false for group moves. Replaying the solution without the
piece is right for every rule.

Single runs on 3 cores of a busy machine, in CPU seconds. The ID and the removable pieces equal those of 0.4.1 on 2,000 generated
lots and 46 other puzzles.

| puzzle | positions | search | with the analysis | what it adds |
| --- | ---: | ---: | ---: | --- |
| 2,000 lots (3 runs; 0.4.1 took 5.0 to 5.1) | | | 4.9 to 5.4 | |
| `parking-slide-2g` | 2 billion | 5.4 | 7.8 | Hashing, and the count |
| `tray-2-2-piece` | 1.2 billion | 11.7 | 17.5 | Hashing |
| `sliding-step-100m` | 100 million | 3.7 | 6.3 | Decoding the goals' keys |
| `tray-3-2-piece` | 650 million | 8.7 | 23.3 | One removal of 465 million positions |
| `sliding-skewed` | 151 million | 5.5 | 27.8 | Two removals |
| `tray-1-2-piece`, unsolvable | 1 billion | 11.0 | over 54; stopped | A second search that hashes every position at 20 ns, and then the removals |

So the aim, at most the search's own time, holds unless a removal needs a larger search than the puzzle. On three nodes of one thread,
a killed member and a driver that was killed during a removal each cost one recovery, and the job's own search was not repeated.

- **Gain.** A removal first expected to end at twice its count, like `solution_only`, and never converted to matrices. Choosing like an
  enumeration cut `tray-3-2-piece` from 46 to 23 CPU seconds. A factor of 16 instead of 2 changed nothing.
- **Gain.** Decoding a key without allocations or branches per cell cut `sliding-step-100m` from 7.8 to 6.3.
- **Failed.** A search for a shortcut among the 100,000 positions nearest to the known solution decided neither slow design. It is in
  the commit "Look for a shortcut near the solution before a large removal".
- **Wrong guess.** We expected the beam search to decide large removals at once. Without its unmoved piece, `tray-3-2-piece` has an
  optimum of 51 instead of 64, but the beam's best solution had 179 moves.
- **Failed.** Half of the count's time is the lookup of neighbors in a depth of labels, so we divided each query among four threads. A lot with 12 blockers took 13.6 to 15.3 s
  instead of 13.7 to 14.9, in three alternating runs on busy cores, and a third more CPU time. Each key locks the column automaton once per column, which takes 15% of the profile even on one thread.
- **Open.** The count takes about 20 µs per position on an optimal solution, on one thread, and mostly for lookups of neighbors. A lot with k
  independent blockers has 3^k such positions. Matrices spend most of their hashing on decoding lines, which each depth repeats.

## Jammed designs

**Problem.** An unsolvable design of a few positions can be huge without one piece, and only a complete search showed that it stays unsolvable.
Of 150 random crowded trays of 4×4 to 7×7 cells, 23 had a removal of over 2 million positions, all of them unsolvable. 139 removals of 22 of
them found no goal in 3 million positions. Each proof below was tried on those:

| proof that the puzzle stays unsolvable | removals | designs with no such removal left |
| --- | ---: | ---: |
| The goal's anchors are not among the reachable anchors that the key encoding computes | 35 | 8 |
| The start's lower bound is infinite, with tables of up to a million keys' work | 30 | 7 |
| A search of 100,000 positions with only the least mobile and the largest pieces finds no goal | 40 | 8 |

The first was chosen: it needs no search and no table. It runs only after the small search has failed. It covers the worst case, a goal piece that is
walled in or on the wrong axis, in which every removal needed a complete search. On one thread, those 8 designs took 0.6 s. Before, they took 28 s, in which 4 of them
exceeded 20 million positions (one run each). The 102 analyses that both programs finished within 2 million positions are equal.

- **Wrong guess.** We expected the lower bounds to decide these. They delete pieces or make them anonymous, and so dissolve the jam itself.
- **Open.** 14 of the 22 designs still need large searches. Nothing that was tried decides them.

## Hints within K moves

Exact distances for a few thousand positions seemed to need the whole search from the goals. But their shortest paths stay where depth
plus distance is at most the optimum plus 2K, so one partial search from the start and lookups in its depths suffice.

| puzzle | K | rows | seconds on 3 cores |
| --- | ---: | ---: | ---: |
| A tray of 6 million positions | 3 | 5,362 | 0.3 |
| `tray-3-2-piece` | 3 | 3,461 | 1.0 |
| `parking-slide-2g` | 1 | 31,429 | 1.3 |
| 2,000 lots | 2 | 2.3 million | 18 |

Inserting sorted rows made a whole table of 5.3 million rows only a little faster (30 CPU seconds instead of 37), and hardly smaller. Writing
the pages without a copy ended the known issue of the memory.

The limit of 1 GiB counts 32 bytes plus the name and the board per row, and 64 KiB more for a row of over 8 KiB.

## The tests of a removal

| test | decides |
| --- | --- |
| The solution is replayed without the piece and its moves. | If that is shorter, the piece is not removable. If it is as long, a search may end one depth earlier. |
| The driver searches on one thread, up to `max_local_removal_positions` for all pieces. | Small puzzles |
| Without the piece, the goal's pieces still cannot [reach their anchors](../docs/keys.md#fields-and-words). | An unsolvable puzzle stays so. |
| Each remaining piece gets a search like one with `solution_only`, on the job's share. | It ends as soon as any solution is shorter, or its lower bound decides. The [beam search and the bounds](../docs/bounded-search.md) apply. |

The invitations to such a search carry the job's outcome so far and the remaining pieces, and every node keeps the latest in memory. A new
driver gets them in the replies to its first invitation, and resumes that search from the logs. Only a restart of all nodes repeats the job.
