# Bands on both sides, and smaller tables

Release 0.4.1 divided only the columns of a block into bands, so a matrix had to hold all rows of its block: about
32,000. It refused 10 of 17 new trays of 60 billion to 2.8 trillion placements. Its tables belonged to whole blocks, of
which one can be 1/71 of a design, and took 14 to 37 bytes per line. The prototypes had measured the blocks, and
proposed 32-bit ranks and bands on both sides, but had not built them.

Times are from a loaded Zen 5 unless noted, where single runs vary by 20%.

## Design

- **Strips end at graph edges.** A rank has the item next to the cut most significant. A boundary is the shallowest edge
  that leaves its strip between half full and full, so only moves that change an item near the cut can cross it.
- **A band is a row strip times a column strip,** of at most 2^23 bits per matrix. The shorter side stays whole up to
  4,096 lines. Bands are numbered by block, then by row strip. The plan stores 8 bytes per boundary and nothing per band.
- **A band has its own tables.** The kernel sees it as it saw an undivided block, and lost its band arithmetic. A table
  takes about a millisecond to build, so a visit or a migration needs no more than the band itself.
- **Moves.** A *closed* inner move touches no item that decides a boundary. It is paired by two bitmaps, as before. Any
  other move is mapped like a crossing and split by target strip: what stays becomes neighbors, and the rest products.
- **Pruning** still holds, because a crossing has one target band: the inner move that replaces an omitted position is
  inside that band, and so is never omitted itself.

| design | placements | blocks | bands | lines of the blocks | of the bands |
| --- | --: | --: | --: | --: | --: |
| `sliding-step-40g` | 4.3 × 10^10 | 36,641 | 36,729 | 65 M | 65 M |
| `gatehouse-slide` | 4.4 × 10^11 | 48,693 | 106,045 | 240 M | 440 M |
| `stairwell-piece` | 1.1 × 10^12 | 13,758 | 197,186 | 240 M | 990 M |
| GNOME's Shark | 1.7 × 10^13 | 11,725 | 3,272,302 | 840 M | 16 G |
| 4×4 tiles | 2.1 × 10^13 | 12,870 | 2,187,900 | 1 G | 15 G |

Each plan takes under half a second. A set of cells has 128 bits; the graph keeps those outside its nodes, which shrank
from 48 to 32 bytes.

Shark was refused for its paths: 26 empty cells outside the tray counted as room for every piece. A path is now bounded
by the empty cells of each region that excludes one class, and omits the cells that only its own piece can cover.

## Tables

Building all tables, and hashing their parts, gave these megabytes for `sliding-step-40g`:

| part | before | equal parts of one band shared | of all bands | another format |
| --- | --: | --: | --: | --- |
| Neighbor lists | 554 | 554 | 462 | 2.25 instead of 5 bytes of offsets per line |
| Picked lines | 361 | 337 | 272 | 177, with the targets as a second bit mask |
| Shuffles | 489 | 449 | 351 | 170, with only the nonempty fields |

I had expected sharing to gain most. It does only for the neighbors of divided blocks: 2,223 to 472 MB in 40,000 bands of
`stairwell-piece`. So a pool shares those by content, which also finds isomorphic blocks, and the rest changed its format.

| design | MB before | after |
| --- | --: | --: |
| `sliding-piece-2g` | 668 | 318 |
| `sliding-step-40g` | 1,511 | 804 |
| `trays/random-28-piece` | 1,607 | 762 |
| `orchard-step` | 1,633 | 999 |
| `gatehouse-slide`; a sample, which understates the sharing | 9,451 | 4,305 |
| `stairwell-piece`, the same | 21,699 | 8,664 |

The time did not change: 76.7 against 76.4 CPU seconds for `sliding-piece-2g`, in simultaneous profiles.

## Results

Thirty designs of up to 21 trillion placements match single positions in all three metrics, up to 500,000 positions.
The following are single runs of 32 threads on a machine with only AVX2, with the packed records:

| design | positions | seconds | CPU ns per position | peak GiB | bytes per position of the widest depth |
| --- | --: | --: | --: | --: | --: |
| `orchard-step` | 75,649,546,032 | 42 | 15.8 | 10.2 | 6.1 |
| `gatehouse-slide`, `--memory 96GiB` | 392,211,492,120 | 350 | 24 | 74.9 | 5.3 |

The first equals its expected file. The second has 324 depths, 18,223,110,258 goal positions and a solution of 32 moves.
Only its depths 0 to 50 and its solution are confirmed.

## What failed, and what is left

| attempt | result |
| --- | --- |
| Bands of 2^21 bits | `orchard-step` took 6% less CPU time with AVX2, in one run, but wrote 15% more candidates, which a cluster would send. |
| Selecting the nonzero windows in a loop without branches | 6.2 to 6.0 s of `sliding-piece-2g`: a quarter of it waits for the windows' cache lines. It stayed, because it also bounds the list of picked lines. |
| Prefetching only the nodes in `map_lines` | No gain |

- **Thin designs are no faster for this.** In `sliding-piece-2g`, building the tables takes 14% of the time, picking and
  shuffling 26%, and moving the candidates about as much as the tables. Less table memory removes none of that work.
- **Building** costs 90 to 370 ns per line of a band, where writing its 8 to 18 bytes would take 2. A third of it is the walk
  of `map_lines`, which waits for the graph's nodes. That is 0.2 ns per position of a whole search, but the first 110
  million positions of `stairwell-piece` take 42 CPU seconds, two thirds of it for tables.
- **Untried:** keeping a strip's maps for all its bands, which would divide that building time by up to the ratio of
  the lines in the first table; and neighbor lists per sub-node, which need a second lookup per line in the kernel.

## A second look at thin designs

Shares of the profile of `sliding-piece-2g`, from one pair of simultaneous runs on a saturated machine. Their totals differed by more than
the changes, as did the functions that did not change. Together the gain is about 1.5%, so the design stays near 0.85 of the time of 0.4.0.

| change | share before | after |
| --- | --: | --: |
| The conversion walks the paths of 32 keys together, and prefetches their nodes | 2.5% | 1.5% |
| Prefetching a matrix's first windows before its completion, and the others in `pick_lines` | 7.9% | 7.3% |
| Scalar headers for products of up to 24 lines, whose vector loop waits for their stores; not kept | 18.4% | 18.7% |

The target of 0.67 needs a fifth of the time. Building tables has 12%, and the rest of the conversion 3%, so it is out of reach even if both
were free. In `apply_products`, no instruction has over 7% of the samples. It needs fewer lines per position, not a faster loop.

## The division of a block

`MatrixPlan` holds all legal words as the paths of a layered graph, which counts and ranks them. It cuts at the level
with the fewest **lines**, rows plus columns, in the best of a few orientations of the board.

The rows and the columns of a large block are divided into **strips**, between lines that differ next to the cut, and
preferably on the side with fewer empty cells. A row strip and a column strip form a **band** of at most 2^22 bits per matrix,
or 2^23 from 4 trillion legal positions on. An inner move into another band is a product too. Under the `step` metric, a band
has four matrices, by the parities of its halves. For numbered tiles, those are the parities of the permutations, so that no
matrix mixes reachable and unreachable columns.
