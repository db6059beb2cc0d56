# A width from the measured cost of a round

**Problem.** `positions_per_thread` fixed the ratio of a round's overhead to a position's cost, whatever the machines. `sliding-step-2g` took 11 to 13 s on 499
one-core machines, and 6 to 8 s on 64.

| members | 5 | 16 | 24 | 62 |
| --- | --: | --: | --: | --: |
| A thin round of positions on those machines, ms | 4 to 5 | 10 to 13 | 12 to 13 | 17 to 27 |

That is about 2.6 ms times the root of the width, and wide rounds add 1.5 times the tasks' processor time. The fastest width then corresponds to
250,000 positions per thread, not 70,000. Four nodes on loopback need no other value.

## Decision

The members report their tasks' processor time. The driver solves that model for each round, and reports the median of nine as a multiple of the constant.
The members still derive the width themselves, so a fast-growing search widens as early as before.

- **The multiple lies between 1 and 8.** A round that is limited by bytes or by one overloaded member also looks like overhead, and narrowing would make it slower.
- **It is 1 once a member's storage is under 64 times its runs,** or the search has spilled.
- **A growing search never narrows,** because the first measurement would undo a widening that is soon needed again.
- **Matrices ignore it.** Their cost is the change itself: see [the conversion](conversion-width.md) and [the reversion](reversion.md).

| seconds, two runs each on four loaded cores | before | after |
| --- | --- | --- |
| `sliding-step-100m`, 40 nodes | 2.95, 3.17 | 2.30, 2.50 |
| `untuned-sliding-7x6`, 40 nodes | 3.65, 3.69 | 2.87, 2.99 |
| `sliding-step-100m`, 4 nodes, at the same widths | 1.48, 1.86 | 1.68, 1.75 |
| `untuned-sliding-7x6`, 4 nodes, at the same widths | 1.76, 1.80 | 1.74, 1.88 |

[On 499 machines](figures-after-0.5.0-cluster.md), its gain was not isolated. The jobs there measured multiples of 1 to 3.6.

## Not built

A forecast of the remaining depths: a change of the width of positions costs about one round, so the direction of the growth suffices.

A simulated test passed for the wrong reason, and was removed: the simulator's tasks take no processor time, so it never measures a round. The meter has unit tests.
