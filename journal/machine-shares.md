# Machine shares and workers

Large jobs held one cluster lock in turn: on 64 machines a 2 s job waited 52 s, and one design that was far too large
blocked all others. Every machine voted, so rented ones could not be switched off. The rejected options below were
judged on paper and not built.

## Shrinking a share

A handover to a new attempt can move a search anywhere, but it takes two depths and a replay, and a second job would
cause one even when the first does not use the revoked machines. The members that search are already a prefix of the
slots, so the coordinator revokes from the end of that order, and the driver only limits the width. A handover remains
for a share that lies behind revoked slots.

Neither is quick when a depth takes 20 s. So a new job starts at once on machines that the old one has not left, and the
thread pool lets each job run one task beside the other's.

## Drivers

With more jobs than machines, each job has one machine. Moving the driver there costs a record write on every node, and
is impossible on a worker. Instead the driver keeps slot 0 with a target share of zero. One node drove all 12 jobs of
the burst below.

## Worker IDs

IDs that the coordinator assigns would index the grid directly, but two coordinators can assign one ID twice, and a
worker would need an ID before it has a transport. Random IDs need neither; a roster maps them to grid positions. Routing
gathers by those positions could loop between machines with different rosters, so workers are reached through a tree
whose relays are themselves targets.

## Measurements

Three nodes and five workers of one thread each, on one 32-core machine with a load average of 20 to 26 from other
work. Single runs of `bench/mixed_traffic`; every answer was checked. The first column is an accident that shows what
the width limit and the idle driver gain: the merge of the round summaries dropped both fields. Its processes were also
pinned to contended cores, so it overstates the gain.

| Measure | Without both | Final |
| --- | --- | --- |
| 12 jobs of 90 to 150 million positions at once | 17.8 s | 13.4 s, 1.12 times a perfect division |
| The same designs beside `climb-24-pro`, over their time alone: median and worst of 6 | 2.7, 3.5 | 1.6, 1.7 |
| Huarong Dao beside that and a pack of 3,000: median and worst | 49, 176 ms | 21, 96 ms |

| `sliding-step-100m` twice, alternating | 3 nodes and 61 workers | 64 nodes |
| --- | --- | --- |
| CPU seconds of all processes | 40.1, 38.3, 36.9 | 38.3, 35.5, 40.2 |
| Thousands of messages per job | 47 to 49 | 45 to 48 |
| Simulator, five seeds: milliseconds per round of Huarong Dao | 8.0 to 8.5 | 7.8 to 8.4 |

Wall times of 64 processes on the shared machine followed its other load, which rose to 110: `sliding-step-2g` took 23 to 45 s
with workers and 12 to 24 s with nodes, and `sliding-step-100m` 2.0 to 4.2 s and 1.5 to 3.3 s. That comparison needs
separate machines.

600 worker processes joined three nodes within 5 s. Idle, the three nodes together used 2% of a core. Stopping all 600
at once failed none of 266 reads, the slowest of which took 16 ms. With five workers killed or stopped during a burst of
nine jobs, all results were exact and none of 665 reads failed. A job whose only machine is lost can restart at depth 0.

## How a driver follows its share

| The share | The driver |
| --- | --- |
| grows | invites the new machines into the running attempt |
| shrinks | stops widening at once, and after 2 s (a younger search: its age) limits the width, so that the last slots give up their ranges |
| omits the driver's node | keeps slot 0, but owns no range |
| lies behind revoked slots | hands the search over to a new attempt, which repeats no work |
| is empty | pauses at the end of the depth, and tells the other members, at least every 10 s, that their tables can be evicted |

While a change takes effect, two jobs use one machine. If it has 128 MiB to spare, each runs at least one task at a time, so that
neither waits for the other's long tasks.

## A new or cut-off driver

A new driver widens a
search that had at most one machine only once it has a share. Above 32 nodes, a
driver whose coordinator has answered none of these messages for 10 s passes its waiting jobs on.
