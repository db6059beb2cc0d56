# Stragglers, and the time of a recovery

Figures are from one-core virtual machines with a tunnelled network.

## A member that is slow as a relay

Balancing takes a slow member's ranges, but it still relays parcels and end markers.

| option | verdict |
| --- | --- |
| End the attempt and exclude the member. | Only for the driver. A false alarm would be a recovery without a fault. |
| Leave a hole in the grid. | Not built: the merged reports need whole rows. |
| Swap it with the last slot, and narrow by a row. | Chosen. It reuses the narrowing, and repeats no work. |

The signal is the acknowledgement delay of `hedged-frames.md`. What failed on the way:

- **Comparing the slowest member with the mean of the others.** Three slow nodes of seven hid each other, and a
  simulated job did not end (seed 1001464). Each member now reports its delay, and the median is the reference.
- **A timeout of 500 ms.** It retired five healthy members in six fault-free runs on 600 machines, each at the
  cost of a row. The timeout is now 1.2 s.
- **One sample per stall, taken at its timeout.** The estimate grew by 25% per round, and a 10 Mbit/s link took up
  to 17 s to find. A stall is now measured until its acknowledgement.
- **Recording that sample also without an acknowledgement.** A dead peer then lengthened its own failure timeout.

`sliding-step-2g` on 64 machines, three or four runs each, during development:

| one machine has | seconds |
| --- | --- |
| no fault | 5.2 to 5.6 |
| three busy loops at normal priority, which leave about a tenth of the core | 5.3 to 5.7 |
| a disk of 1 MiB/s and 20 operations/s | 5.2 |
| 100 ms of delay | 7.6 to 8.1 |
| a link of 10 Mbit/s, first version | 11.8, 13.2 and 24.4 |
| the same, with the median link and the new samples | 10.0 to 17.8 |

A member on a 10 Mbit/s link must still send its ranges away, which takes seconds, and in three of the last
four runs it then missed a ping, which ended the attempt. Ending it at once would be faster in that case.

## One lost machine of 600

It cost 5 to 7 s, and 9 s for the coordinator. After the changes marked 1 below, a paused member cost 5.2 s and a
paused driver 6.0 s (one run each, against 17.5 s). The member's timeline:

| part | seconds | change |
| --- | ---: | --- |
| noticing the silence | 1.1 | 1: from 2.75 s. The timeout is 1 s plus 20 acknowledgement delays, so 1,000 processes on 24 busy cores have no false alarm. |
| inviting, copying and loading | 0.2 | |
| expanding four depths again | 1.3 | 1: a checkpoint every 1.4 s, not 2.5 s |
| two depths in which 25 members have two shards | 1.0 | 2: a round that spreads them first |
| the rest of the search on 575 members, with new speed estimates | 1.5 | 2: estimates survive the attempt |

575 slots are 25 by 23, and a prime count of rows needs 30 links per member instead of 16. Other factors would
need connections outside the grid, which were not tried. The changes marked 2 were not measured apart;
[The cluster figures](figures-0.3.0-cluster.md#with-failures) have their sum.

The earlier run that expanded 20% again was no fault: 2.5 s between checkpoints were 15 wide depths.

## Checkpoint frequency

Without checkpoints, `sliding-step-2g` on 64 machines took 7.2 to 7.4 s, against 8.1 to 8.5 s with one every
530 ms. On 9 local nodes, one loss repeated 12% once the kernels were faster. The lookahead also moves a
member's report before the end of its write, so a checkpoint was confirmed a round later, and the driver requested
the next only a round after that. It now requests it in the confirming round: 7.7 to 10.2% in three runs.

That frequency is expensive where bytes are: checkpoints are 10 to 13% of a run on 9 local nodes, but 29% on 9
tunnelled machines. The two limits, 15% of cost and 10% of repetition, conflict there. An interval chosen from the
measured cost of a checkpoint would prefer speed; it is not built. For `parking-slide-2g`, whose widest depth is
7.5% of the positions, one loss repeats 17 to 26%; it was 15 to 16% before these changes.
