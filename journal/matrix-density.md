# Denser matrices

Bit matrices took 13 to 18 bytes per position of the widest depth: two depths of rows, the columns, the candidates and
the tables. The targets were 6 bytes and 0.8 of the CPU time of 0.4.0. **Memory fell to half or less, and tiles are
several times as fast. Trays missed the time, and only the largest one reached the memory.**

| design, 2 or 3 threads | bytes before | after | CPU time |
| --- | --: | --: | --- |
| `sliding-step-40g` | 15.8 (the prototype's figure) | 5.9 | 8.4 ns per position; not paired |
| `large-10-3-step` | 17.2 | 7.0 | 0.98 of 0.4.0 |
| `tiles-2x7-44g` | about 16 (32 threads) | 4.5 | 2.8 ns per position; not paired |
| `sliding-piece-150m`, 1 thread | 73 | 45 | 0.99 of 0.4.0 |

These include the smaller tables, and for the trays the changes of [step-memory.md](step-memory.md).

The machine was a Zen 5 with all its hardware threads busy, where single runs vary by 40%. Two builds therefore ran
at the same time on one core; the same build then agrees within 0.5%. A prototype had shown that rows alone, without
their zero bytes, take a third of the memory. Its record and its idea of transposing the parents carried over; its
schedule did not, because a product for another owner cannot be deferred.

On an idle machine with 32 threads, `tiles-2x7-44g` took 15.5 to 17.0 s and 8.3 to 8.4 GiB in three runs, where 44 s and
27 GiB were known from another day. That misses the factor of 4 and the 8 GiB. It used 400 to 450 s of CPU time, against 120 s
with 2 threads on the other machine; I have not profiled why. `sliding-step-40g` did not finish there in the 29 s that my timeout left it.

## Changes that stayed

| change | design | time | peak MiB |
| --- | --- | --- | --- |
| Rows only, without zero bytes; digests computed at the visit | `tray-2-1-step`, over 0.4.0 | 1.06 | 334 to 244 |
| CRC32C instead of XXH3, whose build has only SSE2 | `large-10-3-step`, share of the profile | 4.8% to 3.0% | |
| Transposition without shuffles across 128-bit blocks | `tray-2-1-step` | 1.01 | |
| Sort the batches of successors, and write 1 MiB of them instead of 4 | the same | 1.00 | |
| Move a square's columns at once; find lines by vector; fewer scalar instructions per panel | the same | 0.95 | |
| Huge pages for the visited matrix | `large-10-3-step`, first eighth | 0.99 | |
| Unpack without a copy; append in pieces | `tray-2-1-step` | 0.99 | |
| AVX2 expands bytes in registers | the same, over 0.4.0 with AVX2 | 1.13 to 1.04 | |
| Merge the successors for other owners | `tray-3-2-piece`, 8 nodes | noise | 276 to 240 MiB sent |
| Cut tiles across their short side | `tiles-2x7-44g`, ns per position | 7.1 to 2.8 | 12,382 to 8,032 |

- **The record.** The kernel keeps its panels of 32-bit words, and a separate pass removes their zero bytes, 64 at a time.
  That is as dense as the prototype's four arrays (1.1 to 1.2 bytes per position, from 1.84), needs no second decoder in
  each loop, and gives one place to validate. A record no longer has 64 bytes of padding.
- **Tiles.** I expected to need a bitmap form for dense depths. But the widest depth has only 4% of the positions, so two
  packed depths take 0.75 bits per reachable position. The fault was the orientation: all eight have the same lines, and
  the first one cut 7 of the 19 edges instead of 3. The last row also contains the gains of three changes above it.
- **The transposition** gained nothing by itself. I had blamed shuffles across blocks, but the loops are bound by their
  instruction count. It stayed because it yields one line at a time, which the next change needs, and is shorter.
- **Merging** removes a third of the panels and a fifth of the bytes before pruning. On 4 nodes, it gained 5% of the traffic
  on one design and nothing on another.
- **Loads.** Without columns, a position has a fifth of its former load. The least task, the forecast and the estimate
  of the traffic were scaled by arithmetic, not fitted again.

## What limits it

A position of a tray takes about 50 instructions, and a busy core completes one per 0.13 ns and thread. A nonzero row
panel has 13 positions, and a third of all panels are nonzero. No function has more than 14% of the time:

| `large-10-3-step` | share |
| --- | --: |
| Three transpositions | 27% |
| Inner moves | 21% |
| Packing, unpacking, copying and checksums | 13% |
| Products | 11% |
| Encoding, removing, counting and clearing | 11% |
| Joining and adding candidates | 7% |

The third transposition and the codec cost about what the other changes gain. Half of the time needs fewer panels, not
faster loops. Most promising, and untried: mark the inner moves that commute with all crossings of their line, and give
the positions that they reach neither a product nor a move on the other side. I estimate 12%, and a third of the candidates.

In `large-10-3-step`, the rows take 2.3 bytes and the candidates 0.9. Candidates of the `piece` metric take up to
1.9. The rest is tables, running tasks and the allocator's free pages: see [step-memory.md](step-memory.md).

## Failures

| attempt | result |
| --- | --- |
| Merging local successors too | 5 to 6% more time, 3% less memory |
| All products pick rows, which saves a transposition | 1.05 under `step`, 1.23 under `piece` |
| Scratch arrays in their own mappings, resident only once written | 3% less memory with 16 threads, and 3% more time in one run |
| Huge pages for all scratch arrays | 0.97, but 22 MiB more with one thread |
| Bands of a quarter of the area | 1.00, and 6% more memory |
| Prefetching the targets of inner moves | 1.00 |
| No prefetch queue | 1.04 |
| Passes of 64 panels instead of 192; other thresholds for transposing bit by bit | 1.00 to 1.02 |

Not built: filtering candidates against the depths of the same task. Half of them lead backward, but only some targets are
in the task, and each would be unpacked once more, and transposed for candidates that are columns.
