# Direct frames, fewer pings and deferred acknowledgements

**Problem.** [A profile on 64 machines](rounds-on-64-machines.md) gave only half of the processor time to the search. A wide round sent 63 markers
per member. Beyond 64 nodes there are only 47 markers, but nearly every byte crossed the network twice.

**The questions, written before each test on separate machines.**

1. Where does the processor time of `hold-170g` go on 64 × 1?
2. What do the first depths of `stairwell-piece` cost there?
3. How is the work of such trays spread over bands and depths, and what does the event thread of an 8-core node do?
4. What does each change gain on 64 × 1 and on 8 × 8?
5. Does a search of matrices run on 600 members, as 75 processes on each of 8 machines?

[balance-at-600.md](balance-at-600.md) answers 2, 3 and 5. The machines' network is a tunnel on their own cores, and their speeds differ by up to 2 times.
All figures are single runs, and all were exact. Only runs on one cluster can be compared.

## Three changes

| change | what it replaces |
| --- | --- |
| A member awaits three missing markers per stage. | It awaited all, and pinged each silent peer every 216 ms. `messages_sent` omits pings, so no earlier profile had shown them. |
| In a round of at least 60 ms, a marker is acknowledged by the next frame in the other direction. | One acknowledgement per marker. The last sixth of the members and five links of each keep it, for hedging and for the link delay. |
| From 32 KiB on, a round's runs for one member bypass the grid. | A mesh with 63 markers, or two hops for every byte |

A direct link carries no marker. Its total follows the grid, ahead of the sender's marker, so `spec/depth_termination.pml` needed one counter.
A link is used only after it has answered a request, and for 10 s after its last acknowledgement. A network that takes seconds to open a route
then delays no round, and the link check need not cover all pairs.

## Measurements on 64 × 1

*Tray* is `stairwell-piece` with `PPQRR` as its last row and no goal: 104 billion positions. Each row is one cluster, in the order of the runs.

| design | seconds |
| --- | --- |
| `sliding-step-40g` | Before 36.8; pings and acknowledgements 33.3; and the balancer 33.0; and the grid with direct frames 31.9 |
| Tray | Pings and acknowledgements 70.9; and the balancer 71.5; and the grid with direct frames 65.0; the grid without them 69.8 |
| `sliding-step-40g`, with the mean steal time | Grid 39.8 (2.9); mesh 42.3 (2.8); before 42.0 (3.8); grid 48.5 (4.7) |

The grid with direct frames won each pair at equal steal time, by 3 to 9%, so `max_mesh_size` fell from 64 to 32. The final build, on a quiet cluster,
alternately with the earlier one:

| design | seconds | steal | messages per member | packets | MB |
| --- | --: | --: | --: | --: | --: |
| `hold-170g` | 72.3 → 68.9 | 4.9 → 4.3 | 16,900 → 9,300 | 61,300 → 48,000 | 772 → 832 |
| `sliding-step-40g` | 24.5 → 24.2 | 1.0 → 0.7 | 11,100 → 5,800 | 26,600 → 17,600 | 216 → 261 |
| Tray | 58.0 → 46.2 | 5.5 → 3.9 | 7,500 → 4,900 | 52,600 → 44,100 | 955 → 997 |

On 8 × 8, `sliding-step-40g` went from 27.1 to 21.6 s, but its steal time also fell, from 26 to 9 s of 8 cores. `hold-170g` took 62.1 s, without a run of the earlier build.

**Wrong guess: 4 to 5 s from fewer messages.** Halving them saves 0.5 to 1.5 s of processor time. The host decides more: the earlier build took
24.5 to 42.0 s for one job within an hour. On a loaded host, the last member of a wide round takes up to three times its processor time. Three of 64 machines
were last for 18 of 42 s, although they had less than the mean work. The grid also seals later than a mesh: the lookahead's share of the busy time fell from 52 to 38%.

## Not built

- **A second open step that sends its output.** Its owners follow from the reports that it runs ahead of, so a receiver would have to forward and log
  another member's output. It would help 8 × 8 most, where 25 of the tray's 64 s followed the last member's report.
- **Moving work off the event thread.** On 8 × 8 it is 40 to 57% busy, and the search waits for the tunnel. A third of that is the kernel, 12% is AES,
  12% `malloc`, and 6% planning and cuts. With 32 threads on `sliding-step-2g`, planning takes 0.18 s, and waking threads 0.12. A prefetch of each
  run's index aims at the largest item, but its gain is below the noise. Disabling the allocator's fast bins gained nothing.

## Two faults that the simulator found

A member of an incomplete grid measured its link delay also on links that it only receives on. Their delay stayed at the initial guess, so with few measured
links it was retired as slow. It now measures only links that it sends on.

A driver whose own frames stall named the same peer in each attempt, so it took more attempts to learn that three peers had failed it. A mesh had hidden that up to 64 nodes.
It now names the peer that it has named least.

## The rules

From `min_direct_frame_size` on, a round's runs for one member travel in **direct frames**, and only their total follows the grid.
Such a link must first answer a request, so a cut or slow one is never used. A member has 63 to 191 links, depending on its memory.
