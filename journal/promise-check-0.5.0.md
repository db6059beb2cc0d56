# Checking the promises of release 0.5.0

A model that had written none of the code recorded client histories under faults, checked them against the brief and
[the guarantees](../docs/guarantees.md), and then read the engine. **The histories had no wrong answer and no lost job. Reading found
[three bugs](bugs/removal-state-in-job.md) where an analysis meets other mechanisms:** a wrong histogram in a cancelled job, an endless restart, and a wrong
`positions_expanded`. All three are fixed.

## What earlier checks had left out

They ran nodes of equal threads and unlimited disks, and only small puzzles with the new rules. They compared no analysis or hardest start of a real
fault run, and resized without deleting. `tests/faults/run_combined.py` does all of that at once, with default thresholds. Each start of a process draws its
threads (1 to 4), memory (64 to 1,024 MiB) and disk (48 to 1,024 MiB). Its faults are stops, kills, wipes, pauses, throttling, partitions, cut links and damaged position files.
They overlap on a minority and on any workers, and some stop all processes. Resizes lead to 3 to 6 nodes, with a kill or stop between their steps.

`rule_puzzles.py` generates designs with thin walls, stops, gates, `carry` and `push`. The expected fields of three came from the reference. It had not solved one
with `push` after three minutes. The others came from single positions on one node, or for the four bounded designs from a bounded search on one node.

## Promises

| promise | how it was checked |
| --- | --- |
| `DURABILITY`, `MONOTONIC_STATE`, `IDEMPOTENCY`, `FINAL_RESULT`, `DOCUMENTED_REPLY` | The history checker, on every reply |
| `EXACT_RESULT`, with the prefix of an unfinished histogram | Likewise. Hardest starts and analyses must equal the expected ones in every field. |
| `OPTIMAL_SOLUTION`, `PROVEN_SOLUTION` | The canonical solution, and `neroli verify`. No `lower_bound` exceeds the optimum, and 25 best known solutions replay. |
| `SINGLE_EXPANSION` | The bounds on `positions_expanded`; not for bounded searches, and not without faults |
| `JUSTIFIED_STATE` | Jobs whose `max_positions` is the count must complete, and fail with one less. |
| `DELETION` | Replies after the deletion of small and of running large jobs. The files' content was [not read again](privacy-check.md). |
| `MINORITY_REFUSAL` | Thinly: the nine runs drew one partition, and `run_faults.py random` added two rounds with them. |
| `LIVENESS` | The timeouts of the checker |
| A resize keeps the promises. | 29 resizes within these histories |
| `NO_CRASH`, `MEMORY_LIMIT`, `FILE_REMOVAL` | Each process's exit status and peak RSS, and the nodes' files at the end. The longest stop took 11.5 s. |
| Every representation and method gives one result. | Each job draws them. 260 boards with one empty cell, which the last changes to matrices concern, equal the earlier program's positions. |
| `RESUMPTION`, roles and revocation, real power losses, reboots, backups | **Not checked here.** |

## Counts

One machine ran all processes on four cores, at a load average of 55 to 120 on 32. The 37 new puzzles have 0.5 to 240 million positions, apart from the bounded ones. Runs 1 to 3 preceded the fixes.

| run | puzzles | requests | fault events | complete large jobs | with a recovery |
| --: | --- | --: | --: | --: | --: |
| 1 to 3 | All families | 10,941 | 462 | 87 | 36 |
| 4 | The largest, on three nodes with small disks | 3,865 | 237 | 28 | 14 |
| 5 | Bounded searches | 2,897 | 122 | 36 | 18 |
| 6 | Tiles | 4,429 | 299 | 73 | 24 |
| 7 | All families | 3,569 | 189 | 98 | 20 |
| 8 | Only analyses | 3,575 | 182 | 317 | 13 |
| 9 | The largest, with frames decoded on compute threads | 3,528 | 182 | 26 | 14 |

`run_faults.py random` added 3,571 requests, with old disks and damaged job stores. The simulator ran 300 new seeds of `--combined`, 400 of `--rules` and 200 of `--aimed`.

| report | cause |
| --- | --- |
| Run 5: 69 violations | The check's own. An expected histogram ended two depths early, and a longer one matched. `neroli verify` rejects a solution that is not optimal, unless it has a `puzzle_digest`. |
| Run 9: a hardest start of 48 million positions failed. | All four nodes had filled disks of 128 or 512 MiB, twice. The guarantees permit that, but the checker does not know it. |
| Run 9: 503 for 5 s, with one node stopping | The machine's one disk stalled, so all stores hung. |
| Seed 7000128 of `--combined`: an attempt stalled. | A member whose frame waited for a slow compute thread counted as idle. It cost one attempt. Counting that wait as activity made the seed pass. |
| The guarantees doubled `positions_expanded` only for `hardest_start`. | The analysis of an unsolvable puzzle also enumerates twice, by design. They now say so. |

## Second reading

| commits | verdict |
| --- | --- |
| 3faf9cc5, rejected snapshots and retained depths | Sound. A retained role is compared under the rule of its own role, and a member that lags only removes more. |
| eb9c27a1, e71de1c8, full disks | Sound. A draining member reads each source in its batch, as with units. Only logs are removed, like a lost disk. |
| 697aa496, 1208add0, b20b7cd4, ce62eb6c, e4e635ae, e78f1631 | They choose only a delay, a member or one of several verified states. |
| 54e08c92, omitted reverse crossings | Sound. With one empty cell, moves on disjoint cells exclude each other, and a seed only omits less. |
| 9754887f, stuck goal pieces | Sound. Both analyses of anchors return supersets, and neither lets pieces block each other under groups. |
| 37c07723, decoding on compute threads | Frames still leave in order, so no marker or watermark passes its runs. It caused the stall above. |

**Wrong guesses.** A resumed construction of tables does not depend on the thread count. Two jobs can share a refiner of lane intervals at different limits. A lookahead that tests its successors for goals, beside
tasks that do not, still gives the canonical goal, because the last depth tests all positions.

## Switches that are off by default

Five fields of `SearchTuning` are. Their comment says what they gain, why they are off and who turns them on, and names [simulation.md](simulation.md). No constant or environment variable disables a mechanism.
The two CMake options that are off select a kind of build, and presets turn them on.

## Repeating the check

This takes about 12 minutes on four busy cores. Use new seeds. Each command must exit with 0, unless the only violation is a job that has filled every disk.

```sh
ninja -C build neroli blocking_disk simulate_cluster
tests/faults/rule_puzzles.py /tmp/check --seed 21
tests/faults/run_combined.py /tmp/check/*.toml --seed 21 --duration 240 --fault-seconds 2 --output /tmp/check/run
tests/faults/run_faults.py random --seed 21 --nodes 5 --workers 2 --memory 96 256 512 \
  --workload /tmp/check/walls-21 --large /tmp/check/carry-21 --medium 0 --rounds 2 --fault-seconds 4
for mode in combined rules aimed; do build/simulate_cluster 7100001 100 --$mode | grep -v ^probe; done
```

## The repetition after the last fixes

Another model that had written none of the code repeated the check at 569b74d4, without the simulator, on 16 cores at a load average of about 45 on 32.
**No run had a violation.** The six new puzzles of seed 91 have 2 to 15 million positions. Their expected fields came from the same program on one node, not from the reference.

| runs | seeds | requests | fault events | complete large jobs | with a recovery |
| --- | --- | --: | --: | --: | --: |
| `run_combined.py`, 240 s each, the second with disks of at least 512 MiB | 91, 92 | 8,281 | 443 | 244 | 53 |
| `run_faults.py random` | 91 | 3,318 | 87 | not counted | not counted |
| `partition` four times on 3 to 7 nodes, `cut-one-way` and `cut-many-links` | 9101 to 9106 | 1,420 | 12 | 6 | 6 |

No node logged a mismatch, so these runs did not reach the rejected steps. The following verdicts come from reading alone.

| commits | verdict |
| --- | --- |
| a31e2809, 8010228a, rejected steps | Sound. Both conditions are false until this driver has seen a mismatch. The filter only removes snapshots, and a branch only makes entries unusable. Each resumption before a rejected step changes the history ID of the step before that one, as does a start at depth 0, so the new snapshots are never rejected by it. A new driver still knows no rejected step. |
| 569b74d4, stragglers within one step | Sound. It only delays a handover, and changes nothing up to 100 members. Its factor counts the members that have reported progress, which can be fewer than the width. The commit adds no test. |
