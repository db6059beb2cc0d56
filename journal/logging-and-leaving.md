# What a step logs, where its copies go, and how a member leaves

**Problem.** On 499 one-core machines, copies were 27% of the bytes of a 48 s job, and the disk's share of `stairwell-piece` was 10%. A pause of ten
adjacent machines [stopped a job](bugs/adjacent-machines-hold-both-copies.md). Each retirement cost a handover and a checkpoint.

## Where the log's time went

A profile of `sliding-step-2g` on 16 one-thread nodes with non-loopback addresses gave 73 CPU seconds, 3.2 of them on the file threads.

| part of the file threads | share |
| --- | --: |
| Compressing snapshots, trace entries and their copies | 88% |
| All writes, of 754 MB | 8% |
| All syncs | 2% |

The log took under 1% of the event threads. **Wrong guess: the output log and its syncs.** Output entries are the sent bytes, which are already compressed,
and cost under 1 ns each. The 10% of `bench/profile` also counts I/O wait, in which the core is free. So the output log did not change.

Checkpoints were frequent for three reasons. The schedule expected one failure in every job. It took a copy for free until one of 1 MiB had been timed, which
the small parts of 500 members never are. And every handover ended with one.

## The design

| entry | written | copied |
| --- | --- | --- |
| output | In every step, on the sender's disk | Never |
| snapshot | Every 8 s, unless its compression would exceed 1% of the threads' time | Only as a checkpoint |
| trace | For one depth in 8 or 16, until the solution is known | Up to 40 members, at once. Beyond, when a later checkpoint needs it or its member goes idle. |

A replay from a checkpoint runs the lost ranges of all later steps, so it restores their trace entries without further work.

### Checkpoints

A checkpoint costs C: its copy, timed or else at three times `byte_cost`, plus `slot_cost` per member for the round that its slowest copy delays.
A replay takes r = 0.15 + 1.6 / width of the original time. One is due when:

| condition | reason |
| --- | --- |
| There is none yet, or the search has converted. | It is small, and spares every replay the conversion. |
| sqrt(2 C M / r) has passed, where M is a week over the width. | Young's interval at a rate that real machines stay below. It spreads a long job's cost evenly. |
| One loss would repeat a fortieth of the work, or a machine has failed, and the [earlier rule](checkpoint-bytes.md#the-schedule) holds. | Among few members, one loss is a large share. Up to 8, nothing changes. |
| A fortieth of the members leave in one handover. | Their output entries leave with them. |

On 500 machines M is 20 minutes. By calculation, the interval is then a minute for parts of 1 MB, and six minutes at the widest depth of `stairwell-piece`.
Two copies would not help against the loss of many machines either: of 50 in 500, some pair almost surely holds both. The output entries do help, and stay until a checkpoint replaces them.

### Placement

A copy goes to the machine half a column away in the grid, or half the IDs away up to 32 machines. That link is kept open, each machine receives one part,
and the IDs differ by at least a third of the cluster. A random receiver would need a cold link, and the next row is only 23 IDs away.

### Leaving

A member leaves inside the running attempt (`spec/drain.pml`), and a handover remains the fallback. A stopping node exits once its ranges and trace entries are on other members. If a fortieth
of the logs has left, it also waits for a new checkpoint.

| what a leaver holds | what happens to it |
| --- | --- |
| Ranges | The balancer [moves them in ordinary rounds](draining.md), or a handover does. |
| Trace entries that the solution still needs | It sends all of them to members, within those rounds, because they can lack a copy. |
| Its part of the checkpoint, and another's copy | The other holder copies each again when the leaver disconnects. |
| Output entries | They leave with it. A later failure then replays two shares instead of one. A retired member keeps them, and stays a source. |

Copying the output entries would send the leaver's whole traffic since the checkpoint again, from the slowest machine, to save 1 / width of a replay that rarely comes.

## Measurements

The simulator, with tasks of 30 to 60 ms; means of three seeds, before and after. The machines lose their power in the widest depths, and have adjacent IDs.

| members | lost | simulated seconds | expansions per position | checkpoints | copied KB |
| --: | --: | --- | --- | --- | --- |
| 4 | 0 | 15.7, 15.8 | 1 | 9.0, 9.0 | 70, 72 |
| 4 | 1 | 17.1, 16.9 | 1.014, 1.014 | 5.8, 5.8 | 76, 72 |
| 9 | 0 | 18.0, 18.1 | 1 | 9.0, 9.0 | 139, 139 |
| 9 | 1 | 20.2, 20.5 | 1.014, 1.020 | 7.4, 6.9 | 175, 175 |
| 9 | 2 | 27.3, **23.3** | 1.166, **1.029** | 7.7, 7.5 | 197, 171 |
| 24 | 0 | 19.2, 19.0 | 1 | 9.3, **3.3** | 357, **174** |
| 24 | 1 | 21.0, 21.2 | 1.010, 1.011 | 8.6, 6.5 | 429, 350 |
| 24 | 3 | 29.0, **24.5** | 1.087, **1.016** | 7.8, 5.0 | 494, 360 |
| 100 | 0 | 20.2, 20.0 | 1 | 8.7, **1.6** | 1,122, **283** |
| 100 | 1 | 21.9, **25.0** | 1.009, 1.016 | 8.7, 4.0 | 1,539, 729 |
| 100 | 4 | 28.9, 28.6 | 1.036, 1.035 | 9.2, 3.9 | 1,578, 764 |

**The trade-off.** The first loss in a short, wide search costs a round for every step since the conversion: 3 s more in 20 here. Adjacent losses cost less.
The simulator charges nothing for bytes, so its times do not show the gain.

Real processes, `sliding-step-2g`, on four cores of a machine whose load varied the CPU times by a third. All results were exact. Before, then after:

| run | before | after |
| --- | --- | --- |
| 48 nodes with non-loopback addresses, three runs each: MB of copies | 969 to 1,014 | **20 to 69** |
| MB sent in all | 1,863 to 1,903 | **893 to 955** |
| MB written | 2,862 to 3,393 | **1,513 to 1,984** |
| CPU seconds of the file threads | 4.2 to 5.4 | 2.1 to 3.9 |
| The same with one node killed at 60%, one run: the replay | 11 depths, 0.6 s | 53 depths, 2.2 s |
| MB sent in all | 2,312 | 1,465 |
| `bench/failures lose-node` on 9 nodes, at 30 to 80%, nine alternating runs: mean seconds | 15.6 | 14.8 |
| Expansions per position | 1.026 to 1.083, mean 1.047 | 1.033 to 1.088, mean 1.057 |

## The simulator's thresholds

No seed had reached the log's size thresholds. Half of the seeds now scale them down, and CI requires a probe for each mechanism: the removal of old output entries and
of spare snapshots, deferred copies, copies in several parts, an overflow of the write queue, and the deferral of trace copies. The combined and aimed faults inherit them.
2,000 ordinary seeds, 1,040 combined ones, and 800 of stops, resizes, aimed faults and partitions found [one bug](bugs/cached-tasks-beside-a-lookahead.md), outside the log.

## What failed, or was not built

- **Deferring the copies of trace entries at every width.** A narrow search copies them at its next checkpoint anyway. That backlog delayed the confirmations, and an entry that a power loss had
  torn meanwhile had no copy. Two simulator tests failed.
- **Compressing in idle time.** It needs a second file thread, or a writer that follows the rounds, and holds a snapshot's runs for longer. The work that remains is about 1%.
- **Writing past the page cache.** On 499 machines, the file thread took 3% of the busy time of `stairwell-piece`, two thirds of it to clear new pages. `O_DIRECT` would save
  those, but needs aligned blocks, and a second path for tmpfs.
