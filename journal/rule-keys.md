# Thin walls, stops and groups

## Problem

Panex got wrong move counts and the Heart puzzles came out unsolvable, because a puzzle could not state thin walls, stops,
carried pieces or pushed rows. The [rule table](rule-table.md) had room for the first two. Groups break the assumption that
one piece moves, which about ten places relied on.

## Decision

Thin walls and stops only clear bits of the table. `GroupFinder` lists the groups of a position, and one breadth-first search
over translations moves a group or a single piece. The reference solver has its own `GroupRules`, which follows the wording
of the definitions: it pushes backward from each member, where `GroupFinder` reverses the contacts that it found going forward.
Both are right because a chain of pushes between two members cannot pass a piece outside the group: a member would push it.

Seven puzzles with independently computed results (15,167 to 1,303,512 positions) matched at the first run, in the engine, the
reference and a forced bounded search, with their canonical moves. 900 random puzzles matched on a simulated cluster.

| code | with groups | why |
| --- | --- | --- |
| Anchors that other pieces block for good | Off | Interlocked pieces block each other, and move together. |
| Pairs of facts | Off | It has only steps of single pieces. Stops only remove positions, so it stays on for them. |
| Parity of `step` | Off | A carrier with one piece keeps the parity. |
| One empty cell makes every metric `step` | Off | A row moves into that cell. |
| Omitted successors, lanes, weighted positions, matrices, labels, pattern tables, lane intervals | Off | They declare their rules, so the two new bits were enough. |
| Sum of the goal pieces' distances | Their maximum | One move advances several. |
| Bound of the moves per position | Larger | Up to 255 subsets per carrier, or one group per pusher and direction. |
| "A piece that the solution moves is not removable" | Off | A pushed piece's move is free, and a pusher's can be needed anyway. |
| Parity warning for tiles | Kept | A push is a sequence of steps. |
| Count of placements | Kept | Groups keep the order in a lane. It now counts only stops. |

## Options

| question | options | choice |
| --- | --- | --- |
| Canonical form | Append optional fields to version 1, or version 2 for these puzzles only | Version 2. Release 0.4.1 refuses each such record of a backup by its version and imports the others. Other puzzles keep their IDs. |
| Keys without an effect | Keep or drop | Walls on the border and a mask of only `+` are dropped, so equal puzzles have equal digests. Stops on `#` cells are ignored, as in `allowed`. |
| `carry` without a pocket that can hold a piece | Set the rule bit or not | Not set: the puzzle keeps the vector generators. |
| The canonical move | Compare all successors with the destination, or solve for the translation | A move changes the sum of the anchors by its distance times its member count, so each group has one candidate. `hints` derives a move per position. |
| Stops in `component_id` | Hash the mask, or each placement | Placements, by their cells: a reflection changes which cell of a piece is the first. |

## The page

Commit e868379 lets the page draw, play and replay the keys. A game answers each key press in the browser, so `web/board/position.js`
is a third implementation of the rules. `page_rules` compares the first four depths of its moves with the reference on 24 random puzzles,
under `push` and under `slide` with `carry`. The commit records no other design and no measurement.

| question | choice |
| --- | --- |
| A key press is one step, but a stop restricts only the end of a move. | Steps ignore stops. While a piece is between two, only its move can continue or go back, and the position cannot become a start. |
| A carrier can take any subset of its pocket. | Checkboxes select it, at first all pieces. If that group is blocked, the whole pocket is tried. |
| Which steps form one move? | Those of the same group, as far as the metric allows. `web/board/game.js` has that rule without any DOM access. |

## Wrong guesses

**That two groups could reach one position, with identical pieces.** They cannot. Equal positions need equal displacement per
class; for carrying that fixes the carrier and the subset, and for pushing the smaller group would have to pass through
a piece of the larger. Only the name of the pusher is ambiguous, for interlocked pieces. So successors need no deduplication.

**That one loop over members would cost the reference nothing.** It was 35 to 40% slower on a variant of Huarong Dao with more distinct pieces (2.4 and 2.6
against 1.7 and 2.0 CPU seconds). With the first member's step inlined, and a table of obstacles instead of a search of the
members, it is 6 to 9% slower. `hints` is 6 to 9% slower, because it lists groups. The search of a puzzle without the keys runs no new code.

**That listing the start's moves is cheap.** 27 carriers with eight tiles each on 32×32 cells have millions. `check` took
30 s and 877 MB. The warning now stops at the first move, and the estimate skips its trial search.
