# Bit matrices on many machines

**Problem.** Matrices cost a quarter of single positions on one core. The goal was to keep that gain on 64 machines:
`sliding-step-40g` in 18 s instead of 50. **It was not reached.** Matrices tie with positions at 24 to 64 machines,
so `auto` kept positions beyond 24. [band-migration.md](band-migration.md) has the design that replaced this one.

All figures are single runs on one-core virtual machines whose speeds differ by up to 2 times. Their network is a tunnel
that runs on the same core: a byte costs 25 to 35 ns per hop. Every completed run was exact.

## `sliding-step-40g` on 64 machines

| version | seconds | MB that a member sends | its mean table time, s | sum of each round's longest table time, s |
| --- | ---: | ---: | ---: | ---: |
| Positions | 45.6 | 228 | | |
| Matrices with the balancer of positions | over 100 | 1,874 | 4.0 | 22.3 |
| Table loads, idle preparation, Zstandard level 1 | over 60 | | | |
| Pruned crossings, Huffman coding alone, one exchange stage | 52.5 | 315 | 0.6 | 4.3 |
| One range per slot from the conversion on | 45.2 | 317 | 0.5 | 2.9 |

- **Tables.** The first version moved ranges at every depth, and narrowed in the tail. It built the tables about five
  times, and always on a few members while the others waited. The table load, a constant part of each range's forecast,
  keeps the ranges still while the frontier is thin. Keeping it in the forecasts of wide depths gave dense ranges too
  much work: without it, and with fewer stages, a `piece` design on 24 machines fell from 43.6 to 40.5 s.
- **Conversion.** All bands first fell to the owner of prefix 0, whose first step took 2.5 to 4 s.
- **Compression.** Level 1 gave 2.3 times at 6.4 ns per byte. The guess that rows repeat was wrong: level 19 gained only
  11% more on a sample. Huffman coding alone gives 2.25 times at 2.4 ns.
- **Pruning** along the picked side saves about 1.35 times the bytes, where 2.2 was expected: a word or a panel goes only
  with its last bit. It costs a fifth of the search's own time, so local products are not pruned.
- **Speeds** measured with positions, or on members that mostly relay, retired healthy machines as stragglers. A speed
  now belongs to one representation.

Through depth 124 (22.4 s), none of these gained more than the noise: moving ranges at every step (21.4 s), every second
step with 16 segments (21.0), every eighth with 20% tolerance (20.5), and smaller tasks and frames with speeds counted
up to 140% (22.5).

## What limits it

Of the 45 s, a member's tasks take 12 and its event thread 4. The tunnel takes an estimated 8 to 10. The rest is waiting:
each round's slowest member is busy 2.3 times as long as the mean one, although the loads differ by 1.2 at the wide
depths. It is a slow machine, or one that receives many bytes. Positions hide that behind their lookahead; matrices have none.

Not built, each estimated at 10% or less: omitting the reverse of the crossing by which a position arrived, pruning along
the shuffled side, and separate Huffman codes for headers. Without any traffic, the estimate is still 27 s.

## Where matrices win

Seconds with matrices and with positions, both forced.

| design | 4 machines | 9 | 24 | 64 |
| --- | --- | --- | --- | --- |
| `sliding-step-2g` | 11.9, 25.3 | 9.0, 14.1 | 6.8, 7.3 | 6.1, 4.9 |
| `tray-2-2-piece` | 10.6, 20.8 | 7.6, 12.1 | | |
| `tiles-3x4` | 1.5, 3.4 | 1.1, 2.3 | | |
| `sliding-piece-2g` | | 28.1, 18.6 | | |
| 12.5 billion positions, `piece` | | | 40.5, 44.0 | 28.0, 22.4 |
| The same, `step` | | | 30.9, 33.1 | |

`can_matrices_use_machines` is fitted to these few points. On a network that costs the cores less, the limits are
probably too low.
