# A streamed replay, and the cheapest way on

**Problem.** Three nodes that lost nine workers took longer for the rest than for a new search, and spilled 10 GB. On 8 × 8 cores, the depths after a loss took
twice as long, and the disk grew from 5.1 to 17.9 GiB ([rounds-on-64-machines.md](rounds-on-64-machines.md)).

A temporary patch logged each member's modeled work, tables and CPU time by round. Unless stated, the figures are single runs of 8 one-thread nodes on four
cores of a busy machine, with one killed. They are CPU milliseconds of the mean member, and every finished job was exact.

## What was wrong, and each change's gain

The design is `tray-1-1-step`, with the loss at its widest depth. Seven nodes alone take 3,970 each.

| cause | change | before | after |
| --- | --- | --- | --- |
| All steps' sources were loaded, sampled, and then split and sent. | They go from the log to their owners in one pass, and in batches of an eighth of the memory. Loopback sends them uncoded. | 198 for both rounds | 120 |
| The pieces followed samples of *logged candidates*, which lie at a range's borders. They also ignored the balancer's units, so it moved them again four depths later. | The driver divides whole units. | 48 of further tables in all; 1,179 on `sliding-step-40g` | 13 to 17; 439 |
| The checkpoint after a replay was whole, because an input with seeds lacks the older depth. | It is one step later, as a seed. | Up to 3.7 bytes per position, by how early in its step the loss came | 1.9, by calculation. One pair of runs showed equal CPU time: 1.6 steps' worth. |
| A narrow replay gave all lost bands to its few members, for good. | A replay has a member per unit. | | |
| A resumed conversion kept the map of single positions, in which one member owns every band. | The balancer counts the owners of units, and so partitions again. | Found by reading | |
| An output entry that waited behind an fsync was not listed, so its survivor repeated its own work since its last snapshot. | The listing waits up to 1 s. | Found in the simulator | |

**Wrong guess: units can be dealt round-robin,** because they have equal tables. The members' work in the last replayed step was then 3, 6, 5, 5, 5, 5 and 10. A lost member has only
32 units, and the frontier passes through them as a wave. `UnitHistory` keeps their recent work, and the heaviest go first: 7, 6, 7, 4, 6, 6 and 7. The early steps of a long replay
stay uneven, because one or two units have most of their work. Dividing units would build their tables twice.

With `sliding-step-40g` at depth 104 and 800 MiB, twice its need there, the fullest disk went from about 250 MiB to 773 before and 720 after; seven nodes alone reach 523. Memory grew by a tenth
with either build. **The slow member of the 8 × 8 run did not recur at this size.** The causes above explain its disk, and the likeliest cause of its time is a spill behind the whole checkpoint.

Survivors already kept their tables: their first resumed step builds none, and `BoundCatalog` holds its last entry. From a crash to the joins takes 6 to 20 ms.

## At full size: 1.18 to 1.25, against a goal of 1.1

`orchard-step`, 75 billion positions, ran on an idle 32-core machine with four threads and 8 GiB per node. One of 8 nodes was killed at the widest depth, after 20 s.
The earlier release was not timed.

| run | 7 nodes alone, s | with the loss | ratio | replay, s | fullest node, GiB: alone, with the loss | fullest disk, GiB |
| --- | --: | --: | --: | --: | --- | --- |
| 1 | 42.3 | 53.0 | 1.25 | 10.3 | 2.2, 2.1 | 2.5, 2.8 |
| 2 | 41.2 | 49.6 | 1.21 | 5.1 | 1.8, 2.4 | 2.3, 3.2 |
| 3 | 41.6 | 49.1 | 1.18 | 6.8 | 2.2, 2.1 | 2.6, 2.7 |

The depths after the replay took as long as those before it, apart from three that took up to 1.2 s instead of 0.8. The miss is the replay: it covered 50 depths, because no checkpoint had followed the conversion's,
and its work alone would take 2.7 s.

- **The sources lie with the lost member's few neighbors,** which read while the others waited. A large replay on all members now reads each step's sources in the round before. That came after these runs.
  On the tray, the slowest members' CPU time was 5.0 times the mean modeled work, against 4.9 to 5.9 before, so its gain is unproven. It also holds only one step's sources. A failed read in such a round counts as two.
- **The event thread takes a fifth of a replay's CPU time,** which saturates it beside four compute threads. Scattered units make most products cross members, and loopback neither prunes nor codes them. Not tried: doing both in a replay,
  and pieces of neighboring units.

## Replay, checkpoint or a new start

With one lost member, a replay took 1.3 to 3.8 times the lost work's share of the original rounds. Larger losses have fewer borders per unit of work. `choose_resumption` uses 1.5, which was not measured for them, so it repeats work once over two thirds of
it is lost. Three nodes then finish 32 s after losing nine workers at 70%, without a spill; a whole search takes 36 s.

My first version chose by that estimate alone, and failed eight simulated tests. A step without log entries is guessed at 7/8 of the next one, which made one lost node of 64 look like 60% of a small
search. A repetition must now save a fixed amount, and a new start is considered only without a whole checkpoint.

## Finished tasks

| option | cost without a failure | |
| --- | --- | --- |
| Repeat the products of the open step | None. A failure costs under one step: at most 2% of the search of 75 billion positions. | Short steps |
| Keep the sent runs too, as `StepCache` does | By calculation, 8% more memory and 1 to 4% more time | Steps of over 20 s |
| Read the sent runs back from the open output entry | None | Not built: its blocks mix finished tasks with moves and deferred output, and may be unwritten. |

The cache repays only if about one step in twenty fails, which long steps on rented machines do. It used to exclude cuts. Now it recognizes its own output among a cut's seeds, and takes the digests that
tasks on those seeds would report, so nothing else can tell the difference. I first planned to remove the seeds from the input and run the intervals anyway. An interrupted step would then have
differed from its replay.

## Faults where mechanisms met

The simulator found three. The digests caught each, so each cost a recovery and no result.

| fault | fix |
| --- | --- |
| An abandoned conversion changed the state's representation, and the resumed step then took the units' map for single positions. | The replay remembers the representation of its units. It has no test of its own. |
| The cache adopted seeds although a later task, which had completed no position, had its input still there. | No other input may lie in the cached intervals. |
| A spilling member compacted its candidates in a handover's barrier, whose digests nobody adds. | A barrier compacts nothing. |

## What a cut has read

The digests of a step are sums over all members, so a lost member made them useless for the candidates. Each cut now also carries the digests of its member's runs. Its tasks' reads and its content must add up to them.
That finds a bit error and a lookahead that ran too early, in any number of recoveries, and adds nothing to an ordinary round's messages. A run that passes the link's checksum and byte count, and then never
reaches the input, still goes unnoticed. Finding it needs a sum per destination in every end marker, which is 4 KB at 1,000 members.

## A driver that is cut off

In the fault scenario `partition`, the old driver was left with a minority, and chose a new start while the majority replayed. That would discard logs that the majority needs
once the partition heals. A driver now repeats work instead of a replay only if a majority of the nodes has replied.
