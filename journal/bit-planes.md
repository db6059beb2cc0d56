# Bit planes for tiles

**Problem.** A quarter of the successors of a tile puzzle left their block, against 3 to 5% on other sliding designs, and
`tiles-2x7-44g` sent 6.5 bytes per position. Every tile is equally mobile, so no order of the fields helps, and no successor can be
[omitted](omitted-successors.md#used-move-bits) without a change of the run format.

**Idea.** A block is defined by the top bits of the key, so they should have the most entropy per move that changes them. On 2×7
tiles, a tile's field gives 3.7 bits for one move in 13. The half of the board that each tile is in gives 11.6 bits for two
moves in 19, which is 2.3 times as much per move. So the anchors are labelled by recursive bisection, and the labels' bits are interleaved.
`docs/keys.md` has the code, and 5434ac4 the change.

| per position, before and after | 3×4 tiles | 2×6 tiles |
| --- | --- | --- |
| successors that leave the block | 0.76 to 0.55 | 0.65 to 0.36 |
| stored bytes | 2.46 to 2.14 | 2.55 to 2.20 |
| candidate bytes in `balance_benchmark`, 8 members | 1.07 to 0.67 | 1.12 to 0.57 |
| the same, 64 members | 3.87 to 2.36 | 3.98 to 1.79 |
| imbalance, 64 members | 1.34 to 1.25 | 1.25 to 1.13 |
| CPU time on a busy Zen 5 machine, AVX2 / AVX-512 | ×0.89 / ×0.96 | ×0.88 / ×0.92 |
| `search_benchmark` on an idle Zen 3 machine, s, six alternating runs | 11.6 (11.4–12.0) to 10.8 (10.2–11.2) | 11.2 (11.0–11.8) to 9.7 (9.5–10.3) |

A narrow board gains more, because its cuts have fewer edges. The 3×4 puzzle reaches 22 M positions/s there, which **misses the aim of 30**.

The generator tests a plane with one comparison against the anchors that have its bit. That replaces two popcounts and two 64-bit
multiplications per move, so it is a tenth faster with AVX2, which has neither, and a sixth slower with AVX-512. Decoding
tests every label instead of every piece, so a class with under one piece per four labels keeps its rank list.

Wrong turn: my first AVX-512 timing was 22 to 25% slower. That build had disabled the plain AVX-512 target to save compile time, which
left the depth step on AVX2.

Not built: a position without a parent in its block, and with only one neighbor outside, need not send that one. It would save at most
a quarter of the candidates, and needs exact lookups, whereas the filter may forget a key.

## On separate machines

`tiles-2x7-44g` on 64 one-core machines took 103 and 108 s at cf4ca5c, with 1.5 and 1.7 bytes per position. Release 0.2.0,
in between, took 176 s with 4.7 bytes. That gain includes the checkpoint schedule, which was not measured apart here.
