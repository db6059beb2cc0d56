# Beam search

## Problem

An unfinished search should show a solution, and a bounded one needs a first limit. A prototype kept the 30,000 least bounds per depth, and found that its results
depend strongly on diversity: 82 to 211 moves on Transeuropa. Our plain beam found nothing there within 600 moves, because a weak bound has large plateaus.

## Options

All never keep a position twice. A *feature* is the placement of the first n pieces: the goal's, and then the largest. A position pays λ moves for each doubling of the kept
positions with its feature. Moves of the solution at width 16,384, one run each:

| features | λ | Transeuropa | Climb 15 Fall | Summer | Winter | `sliding-step-40g` |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Optimum | | unknown | 148 | 132 | 101 | 88 |
| None | | none | 148 | 163 | 418 | 204 |
| n = 1 | 0.5 | none | 148 | 165 | | |
| 1, 6 | 0.25 | 57 | 148 | 187 | 104 | 90 |
| 1, 6 | 0.75 | 85 | 148 | 139 | 101 | 90 |
| 1, 8 | 0.5 | 49 | 148 | 190 | 104 | 90 |
| 1, 4, 12 | 0.5 | 43 | 148 | 182 | 155 | 90 |
| 1, 6, 14 | 0.5 | 43 | 148 | 153 | 109 | 90 |
| 1, 6, 14, but never all pieces (chosen) | 0.625 | 49 | 148 | 140 | 101 | 88 |

Each took about 1 s on Transeuropa and under 0.5 s on the others, on four threads. Shark and the random trays were optimal with every option. The penalties cost 1.5 to 2 times the time per position.
The parameters were chosen on these designs, and neighboring values differ by chance, so expect less on others.

## Weak bounds

The engine's beams are narrow, and with the second level of tables they found nothing on Transeuropa, whose start has a bound of 2 or 3. Its moves with the first and the second level:

| weight of the bound | width 512 | 1,024 | 2,048 | 4,096 |
| ---: | --- | --- | --- | --- |
| 2 | none, none | none, 116 | none, 240 | 109, 528 |
| 1 | | 180, none | 163, none | 73, 170 |
| 1/2 | none, none | 245, 122 | 63, 159 | 49, 58 |
| 1/4 | none, 498 | none, none | 83, 113 | 50, 51 |
| 1/256 | 101, 437 | none, 102 | 117, 88 | 50, 53 |

**Wrong guess:** that any admissible bound guides a beam. The weight is now h² / 256 for a start's bound h, and at most 1. The first table precedes this change.
In the engine, 120 s of `--method bounded` then gave the interval 21 to 44 instead of 21 to 62. Under `auto` the beams stay narrow: 14 to 206 after 40 s.

## What failed

- At width 2,000, no option was reliable: Transeuropa had 74 to 469 moves or none, and Winter 113 to 496 or none.
- A stronger table does not always help a narrow beam without penalties: Climb 15 Fall had 153, 296 and 208 moves at levels 0, 1 and 2.
- Climb Pro 24 has 312 moves at width 65,536, against the known 227 and the prototype's 290 at width 30,000.

Tiles get no penalty, because each position has its own feature. Width 1,000 finds 65 to 67 moves on Korf 88, whose optimum is 65.

## The penalty

The beam search adds a penalty for each doubling of the kept positions that have the same placement of the goal's
pieces, or of those and the largest others. Otherwise rearrangements of the small pieces would fill the beam. If the start's bound
is under 16, the bounds weigh less than the penalties.
