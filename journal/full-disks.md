# What a full disk costs

**Problem.** Five nodes with `--memory 64MiB` search `sliding-step-2g` as single positions. With `--disk 150MiB`, the job failed without a fault, although its runs need about 85 MiB per disk.
With 240 MiB, a kill at the widest depths filled one disk after another: each full node left with all its ranges, and the job was unfinished 198 s later.

## The design

| step | rule | reason |
| --- | --- | --- |
| A spill finds no space. | Its runs stay in the headroom. The member starts no task and grants no credit. | The attempt used to end first, and the log gave way only afterwards. |
| The node reclaims space. | It retries after its queued writes, then without abandoned entries, then without output entries and copies, then without its own snapshots. | Own snapshots were 50 of the 150 MiB, and are of little use once the others' entries are gone. |
| The spill still fails. | The node leaves only if the others' spare memory and disk hold its runs, twice over in a wide replay. | Among equal nodes they do not, and each departure only made the next disk fill sooner. |
| The node has left. | It returns to the running attempt with half of its reported storage, if that and its spare room hold an eighth of what it had. | Only the balancer divides ranges by storage. |
| No node has room. | The job waits, as when every disk is full. After a replay of a third of the work, it starts again at once. | Such a replay holds its widest steps beside the open one, which a new start does not. |

The estimate of the room never fails a job. Before that decision, the nodes leave in turn as before, so an oversized job fails 30 s later than it did.
The driver also reports the storage of members that have no ranges yet. They used to count as unlimited for their first rounds.

## Options that were not built

| option | verdict |
| --- | --- |
| A replay that moves a part of the full node's ranges | Splitting its kept snapshot writes the remaining part again, on the full disk. |
| A fixed reserve that the log never takes | It must cover the growth of a step, which is unknown, and is wasted in every other search. |
| Removing the copies of trace entries | A copy that a leaving member has handed over is the only one. |
| A new start instead of every wide replay | It is faster after a kill, but discards the search for a pause, whose end shortens the replay. |

## Measurements

Seconds from the kill to the result, with real nodes on four cores of a machine whose load varied between 30 and 300. Every result was right.

| `--disk` | fault | before | after | a fresh search on four nodes |
| --: | --- | --- | --- | --- |
| 240 MiB | kill at 99.8% | 0.6 | 0.4, 1.1, 1.0 | 66, 30, 42 |
| 240 MiB | kill at 74%, the widest depths | unfinished after 198 | 46, 45, 46 | the same |
| 170 MiB | kill at 99.8% | not run | 0.2 | 48 |
| 170 MiB | kill at 74% | with 190 MiB, unfinished after 202 | 75 | 48 |
| 150 MiB | none; seconds from the submission | the job fails | 52, without a recovery | not run |

**What remains.** During a shortage the disks hold no output entries and no recent checkpoint, so a kill then repeats most of the search. That took up to 1.6 times as long as a fresh one: the driver first waits 4 s for the node,
and the replay of the early depths is slower than they were. Equal nodes that are all nearly full still cannot even out their last few percent after a failed spill.

## Wrong guesses

- **That trace entries filled the tiny disk of `SpillTest`.** It held files without any entry. Each queued sync kept all files, and on a slow disk some sync is always queued.
- **That the others' spare room at the failure suffices as it is.** A replay that failed at depth 107 had its peak ahead, and three more nodes left in turn.
- **That a disk's capacity decides a node's return.** One whose spill file was pinned returned three times, and failed each time.
- **That no checkpoint should be replaced while it is copied.** Searches on slow disks then lost the snapshots that those checkpoints had been, and six tests failed. The rule now holds only while a log is full or has a gap.
