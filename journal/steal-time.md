# Leaving paused machines out

**Problem.** In a wide round of matrices on 499 one-core machines, the median member reported after 16 ms, 90% after 33 ms, and the last after 154 to 208 ms.
The last one had lost 70 to 150 ms to its hypervisor. Over a job, steal time was 2% of the median machine's runnable time, 10% at the 90th percentile and 65% at most.
A machine stayed bad for 30 to 150 s, and showed it even while idle.

## Decision

Each node samples `/proc/stat` once a second, and sends its decayed percentage in its reply to an invitation, and in its reports. The driver leaves the worst out, and the last nodes take their slots.

I replayed that rule on recorded jobs, with the percentages of half a second after each submission. These are the busiest remaining member's milliseconds per round.
They omit the delays that paused relays cause, and the work that the others would take over.

| machines left out, of 499 | 0 | 10 | 25 | 50 | 75 | 150 |
| --- | --: | --: | --: | --: | --: | --: |
| Their least percentage | | 25 to 50 | 13 to 28 | 7 to 13 | 5 to 8 | 2 to 3 |
| Matrices, four jobs | 157 to 189 | 134 to 185 | 132 to 182 | 126 to 172 | 107 to 163 | 101 to 161 |
| Positions, two jobs | 116, 123 | 98, 115 | 91, 108 | 86, 104 | 85, 102 | 75, 97 |

Decays of 0.7, 0.85 and 0.95 per second rank about equally well. The limit is 160 / √machines points above the median, and an eighth of the machines at most, because a job with
long rounds loses their processors. No machine is left out of a cluster of fewer than 8, or of a search that has spilled.

**A choice at the start removes only a quarter of the tail.** The same replay with the steal time of the previous three rounds removes half, so members must also [leave during the search](../docs/engine.md#stragglers).

## Not built

- Sorting the remaining machines by speed, so that a narrow search gets the best. Slots follow the grid of open links, and each exception needs about 15 new connections.
- Another driver, if that machine is paused or busy. Its choice of matrices stops the search once for 0.2 to 0.6 s.
- Opening the links of the nodes that fill the holes in advance. One recorded handover with such a node had no round beyond 0.6 s.

## The thresholds

Invited machines with far more steal time than the median, up to an eighth of them, stay out until that ends or the search spills.

| evidence | the member leaves |
| --- | --- |
| Its steal time is at least 8% and three times the median. | With others like it, once it has recently delayed the rounds by 1.5 of them, or more among few members |
| Its links or threads are 4 times slower than the median, or its tasks get under 2/5 of the median's processor time. | After about `straggler_timeout`, or a few tasks of a step that it would make three times as long; both grow with the width beyond 100. Within a step, or among up to 40 members, it needs a handover. |

Once a search has spilled, only slow links and threads over several rounds are evidence, because its tasks also wait for disks.
