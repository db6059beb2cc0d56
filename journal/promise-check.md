# Independent check of the promises

## Problem

The simulator replaces TLS, HTTP, SQLite, files and memory, and its author read the code. A second check
must use real processes and know only the documents. `tests/faults/` was written without reading `src/`;
[docs/guarantees.md](../docs/guarantees.md) lists its promises and scenarios.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to check a history | A job's state only ascends, so each read is compared with the highest state of the replies that preceded it. | A general linearizability search, whose cost is exponential. |
| How to cut links | One network namespace per node, with the driver as the router and `ip rule ... blackhole`. Packets vanish silently, in one direction if needed, and HTTP runs over TLS as in production. | A TCP proxy acknowledges data that it never delivers. nftables is one more package. |
| How to size new puzzles | The count of packings, an upper bound of the positions, computed by memoized backtracking. A 5×5 board takes under 2 s to find. | 6×5 boards took up to 25 s. A timeout on the reference would make the puzzle depend on the machine. |
| How to hit the commit | Poll the other nodes' `jobs.db-wal`, and kill at the first write. | Polling over HTTP sees the result only after the commit. |

## Findings of release 0.1.0

| Finding | Commit | Outcome |
| --- | --- | --- |
| A job record that was damaged while its node was down was detected only when read. The node reported itself healthy for 16 s, then answered 503 (`LIVENESS`; `random` on 5 nodes, seed 1). | f0a0a10 | c91e03e verifies every record at the start. |
| `--memory 48MiB` was exceeded: 52 MiB. | d3f4aad | 5e7c776 raises the minimum to 64 MiB. |
| The driver used up to 108 MiB with `--memory 64MiB` on `parking-slide-70m`, and 84 MiB without a fault. With the start as the goal it used 37 MiB, so the cause was the solution trace. | 3881255 | ce53d36 and 3502072 shrink the trace, and the same seed passes. The trace is still outside the memory plan. |
| Losing one node at the widest depth expanded 11.6 to 11.8% of the positions again; the target is 10%. | f0a0a10, d3f4aad | 5e7c776 requests checkpoints a depth earlier: about 6%. |
| Losing or cutting off 4 of 9 nodes restarts the search at depth 0, so 56% is expanded again. | all | A shard has two copies. The result is exact, and the promises permit it. |

## Mistakes of the check

- The first checker required `cancelled` in the reply to cancelling a failed job. No document promised
  that. It now requires an ended job, and `docs/job-records.md` states the behavior.
- The first `damage-spill` and `damage-trace` runs proved little: they caused no recovery. One round of
  damage hit only files that were never read, and spill files have no name. The driver now repeats the
  damage and reaches spill files through `/proc/PID/fd`. This applies to the trace from seed 202, and to
  spilling from seed 211.

## Not covered

- A kill keeps the page cache, so no run here tests fsync.
- The expected files of the large workloads have no solution. Those solutions are replayed, have the
  expected length, and are identical in every run. Only generated workloads compare with the reference's.
- The load has no import. The reference has no command for `hardest_start`, so the check compares the totals of its
  histogram and, for small puzzles, solves the puzzle from that start.
- A fault "during" the commit, the trace or a layout change is triggered from outside, and can be some
  milliseconds late. The simulator covers exact interleavings.
- The cost of checkpoints cannot be isolated from outside.

## Runs of release 0.1.0

Each row is one run of `tests/faults/run_faults.py SCENARIO --threads 2 --seed SEED`: by default 9 nodes
and `sliding-step-2g`, beside 4 clients with small jobs. Nothing was repeated until it passed. The machine
has 32 cores and was shared, so the times do not compare; "Load" is its load average at the start. For
`random`, "Recoveries" counts the jobs that had one.

### Final check, with new seeds

The damage in `damage-trace` caused no recovery this time, so only seed 202 exercises that rollback.
The scenarios that are absent here ran only on earlier commits.

| Commit | Scenario | Seed | Load | Time | Recoveries | Expanded again | Peak RSS | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10788c2 | `lose-minority` | 901 | 32 | 49.1 s | 1 | 55.8% | 148 MiB | 2,876 | 0 |
| 10788c2 | `random --workload sliding-step-100m --memory 128 --rounds 2 --fault-seconds 3 --clients 8 --delay 0.05 --medium 1` | 902 | 26 |  | 10 jobs |  | 60 MiB | 4,623 | 0 |
| 10788c2 | `partition` | 903 | 20 | 39.2 s | 1 | 55.8% | 165 MiB | 1,154 | 0 |
| 10788c2 | `kill-periodically` | 904 | 20 | 88.2 s | 14 | 79.0% | 248 MiB | 3,991 | 0 |
| 10788c2 | `kill-all` | 905 | 684 | 18.4 s | 1 | 2.7% | 113 MiB | 1,255 | 0 |
| 10788c2 | `lose-worker` | 906 | 427 | 21.1 s | 1 | 9.1% | 144 MiB | 1,433 | 0 |
| 10788c2 | `driver-during-commit` | 907 | 249 | 16.4 s | 0 | 0.0% | 101 MiB | 787 | 0 |
| 10788c2 | `damage-spill --memory 128` | 908 | 187 | 22.5 s | 3 | 13.2% | 89 MiB | 1,586 | 0 |
| 10788c2 | `damage-trace --workload parking-slide-2g --memory 256` | 909 | 115 | 14.6 s | 0 | 0.0% | 131 MiB | 862 | 0 |
| 10788c2 | `pause-coordinator` | 910 | 87 | 20.1 s | 1 | 7.8% | 149 MiB | 1,092 | 0 |
| 10788c2 | `coordinator-during-commit` | 911 | 55 | 15.6 s | 0 | 0.0% | 105 MiB | 769 | 0 |
| 10788c2 | `minority-after-commit` | 912 | 41 | 21.9 s | 0 | 0.0% | 106 MiB | 989 | 0 |
| 10788c2 | `rolling-restart` | 913 | 36 | 29.0 s | 9 | 49.5% | 137 MiB | 1,837 | 0 |
| 10788c2 | `driver-before-commit` | 914 | 21 | 17.2 s | 1 | 6.1% | 103 MiB | 1,281 | 0 |
| 10788c2 | `coordinator-before-commit` | 915 | 20 | 29.4 s | 1 | 6.0% | 113 MiB | 1,970 | 0 |

### Earlier commits

| Commit | Scenario | Seed | Load | Time | Recoveries | Expanded again | Peak RSS | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f0a0a10 | `no-fault` | 101 | 236 | 39.6 s | 0 | 0.0% | 127 MiB | 1,878 | 0 |
| f0a0a10 | `lose-minority` | 102 | 120 | 56.3 s | 1 | 56.5% | 172 MiB | 2,914 | 0 |
| f0a0a10 | `random --workload sliding-step-100m --rounds 3` | 111 | 59 |  | 15 jobs |  | 84 MiB | 5,026 | 0 |
| f0a0a10 | `damage-spill --memory 128` | 112 | 48 | 76.1 s | 1 | 11.3% | 101 MiB | 4,361 | 0 |
| f0a0a10 | `lose-worker` | 113 | 500 | 45.7 s | 1 | 11.8% | 178 MiB | 2,583 | 0 |
| f0a0a10 | `partition` | 114 | 275 | 100.9 s | 1 | 55.8% | 210 MiB | 2,234 | 0 |
| f0a0a10 | `cut-one-way` | 115 | 117 | 56.5 s | 1 | 6.1% | 155 MiB | 1,709 | 0 |
| f0a0a10 | `damage-trace --workload parking-slide-70m` | 116 | 132 | 5.2 s | 0 | 0.0% | 80 MiB | 312 | 0 |
| f0a0a10 | `kill-trace --workload parking-slide-70m` | 117 | 134 | 5.4 s | 1 | 5.8% | 84 MiB | 318 | 0 |
| f0a0a10 | `driver-during-commit` | 118 | 139 | 31.1 s | 0 | 0.0% | 122 MiB | 1,274 | 0 |
| f0a0a10 | `fail-writes --memory 128 --timeout 200` | 131 | 58 | 48.2 s | 3 | 5.9% | 96 MiB | 2,601 | 0 |
| f0a0a10 | `damage-spill --memory 128` | 132 | 44 | 22.5 s | 1 | 6.3% | 89 MiB | 1,348 | 0 |
| d3f4aad | `damage-spill --memory 48` | 201 | 34 | 70.7 s | 1 | 10.9% | 52 MiB | 4,078 | 2 `MEMORY_LIMIT` |
| d3f4aad | `damage-trace --workload parking-slide-2g --memory 256` | 202 | 33 | 22.3 s | 3 | 1.7% | 143 MiB | 1,128 | 0 |
| d3f4aad | `kill-periodically` | 203 | 33 | 38.8 s | 7 | 38.3% | 193 MiB | 2,057 | 0 |
| d3f4aad | `driver-before-commit` | 204 | 31 | 54.0 s | 1 | 6.8% | 126 MiB | 3,177 | 0 |
| d3f4aad | `coordinator-before-commit` | 205 | 41 | 44.4 s | 1 | 6.8% | 134 MiB | 3,000 | 0 |
| d3f4aad | `coordinator-during-commit` | 206 | 37 | 19.8 s | 0 | 0.0% | 118 MiB | 916 | 0 |
| d3f4aad | `minority-after-commit` | 207 | 33 | 19.3 s | 0 | 0.0% | 119 MiB | 906 | 0 |
| d3f4aad | `kill-all` | 208 | 31 | 63.3 s | 1 | 2.6% | 127 MiB | 3,448 | 0 |
| d3f4aad | `damage-spill --memory 128` | 211 | 51 | 71.2 s | 3 | 11.6% | 99 MiB | 4,295 | 0 |
| d3f4aad | `pause-coordinator` | 221 | 66 | 81.6 s | 1 | 13.2% | 152 MiB | 4,173 | 0 |
| d3f4aad | `pause-driver` | 222 | 104 | 31.8 s | 1 | 10.8% | 167 MiB | 1,867 | 0 |
| d3f4aad | `rolling-restart` | 223 | 88 | 33.0 s | 9 | 30.9% | 136 MiB | 2,084 | 0 |
| d3f4aad | `cut-link` | 224 | 93 | 35.6 s | 3 | 21.1% | 146 MiB | 2,184 | 0 |
| d3f4aad | `layout-change` | 225 | 60 | 22.4 s | 1 | 0.0% | 130 MiB | 1,306 | 0 |
| d3f4aad | `lose-driver` | 226 | 52 | 70.9 s | 1 | 11.6% | 174 MiB | 3,908 | 0 |
| d3f4aad | `kill-trace --workload parking-slide-2g` | 227 | 63 | 33.4 s | 1 | 1.2% | 226 MiB | 1,765 | 0 |
| d3f4aad | `no-fault --nodes 4 --threads 4 --memory 128` | 228 | 58 | 59.5 s | 0 | 0.0% | 106 MiB | 2,941 | 0 |
| 3881255 | `random --workload sliding-skewed --memory 96 --rounds 6 --fault-seconds 2 --clients 12 --delay 0.04 --medium 1` | 301 | 62 |  | 27 jobs |  | 69 MiB | 10,437 | 0 |
| 3881255 | `random --nodes 3 --workload parking-slide-70m --memory 64 --rounds 3 --fault-seconds 3 --clients 8 --delay 0.04 --medium 0` | 302 | 43 |  | 11 jobs |  | 108 MiB | 6,908 | 7 `MEMORY_LIMIT` |
| 3881255 | `no-fault --nodes 3 --workload parking-slide-70m --memory 64 --clients 0` | 311 | 49 | 1.6 s | 0 | 0.0% | 84 MiB | 41 | 1 `MEMORY_LIMIT` |
| 3881255 | `no-fault --nodes 3 --workload parking-slide-70m --memory 64 --clients 8 --delay 0.04` | 312 | 49 | 2.3 s | 0 | 0.0% | 87 MiB | 490 | 1 `MEMORY_LIMIT` |
| 3881255 | `lose-worker --nodes 3 --workload parking-slide-70m --memory 64 --clients 0` | 313 | 48 | 3.1 s | 1 | 21.8% | 88 MiB | 81 | 1 `MEMORY_LIMIT` |
| 3881255 | `random --nodes 3 --workload parking-slide-70m --memory 128 --rounds 1 --fault-seconds 3 --clients 8 --delay 0.04 --medium 0` | 314 | 49 |  | 3 jobs |  | 110 MiB | 2,147 | 0 |
| 3881255 | `no-fault --nodes 4 --workload parking-slide-2g --memory 128 --clients 0` | 321 | 43 | 26.0 s | 0 | 0.0% | 94 MiB | 387 | 0 |
| b9cb588 | `no-fault` | 401 | 27 | 22.2 s | 0 | 0.0% | 113 MiB | 1,285 | 0 |
| b9cb588 | `lose-worker` | 402 | 34 | 31.9 s | 1 | 6.1% | 150 MiB | 2,097 | 0 |
| b9cb588 | `lose-minority` | 403 | 41 | 43.3 s | 1 | 56.0% | 157 MiB | 2,690 | 0 |
| b9cb588 | `kill-periodically` | 404 | 37 | 21.1 s | 4 | 24.3% | 168 MiB | 1,226 | 0 |
| b9cb588 | `partition` | 405 | 33 | 49.2 s | 1 | 55.8% | 182 MiB | 1,655 | 0 |
| b9cb588 | `kill-all` | 406 | 30 | 17.4 s | 1 | 2.7% | 114 MiB | 1,233 | 0 |
| b9cb588 | `driver-before-commit` | 407 | 30 | 16.9 s | 1 | 1.9% | 107 MiB | 1,335 | 0 |
| b9cb588 | `coordinator-before-commit` | 408 | 30 | 14.4 s | 1 | 1.9% | 106 MiB | 1,265 | 0 |
| ca38370 | `random --nodes 3 --workload parking-slide-70m --memory 64 --rounds 2 --fault-seconds 3 --clients 8 --delay 0.04 --medium 0` | 501 | 21 |  | 10 jobs |  | 60 MiB | 6,537 | 0 |
| ca38370 | `fail-writes --memory 128` | 502 | 13 | 20.2 s | 5 | 7.7% | 88 MiB | 1,344 | 0 |
| ca38370 | `cut-one-way` | 503 | 11 | 22.6 s | 1 | 6.1% | 123 MiB | 725 | 0 |
| ca38370 | `cut-link` | 504 | 17 | 23.0 s | 2 | 11.9% | 124 MiB | 1,489 | 0 |
| ca38370 | `lose-driver` | 505 | 16 | 17.3 s | 1 | 5.7% | 154 MiB | 1,188 | 0 |
| ca38370 | `pause-driver` | 506 | 17 | 19.5 s | 1 | 5.4% | 166 MiB | 1,038 | 0 |
| ca38370 | `layout-change` | 507 | 17 | 16.4 s | 1 | 0.0% | 108 MiB | 1,017 | 0 |
| ca38370 | `no-fault --nodes 4 --threads 4 --memory 128` | 508 | 16 | 16.9 s | 0 | 0.0% | 90 MiB | 1,088 | 0 |
| ca38370 | `random --nodes 3 --workload parking-slide-70m --memory 64 --rounds 3 --fault-seconds 3 --clients 8 --delay 0.04 --medium 0` | 302 | 12 |  | 11 jobs |  | 58 MiB | 7,898 | 0 |
| ca38370 | `no-fault --nodes 4 --threads 4` | 511 | 9 | 15.2 s | 0 | 0.0% | 200 MiB | 948 | 0 |
| ca38370 | `damage-spill --memory 64` | 512 | 10 | 47.0 s | 3 | 10.5% | 52 MiB | 2,963 | 0 |

## The check of release 0.2.0

The engine had gained hedged frames, a lookahead, the retirement of stragglers, driver handover, claims of
submissions, spilled indices and successor pruning. This time `src/` was read, to find the cause of a violation.

### What is promised, and what checks it

| Promise | Source | Check |
| --- | --- | --- |
| An accepted job survives a minority's faults, and a stop of all nodes. | design, `guarantees.md` | `DURABILITY` |
| Counts and histogram are the reference's. | design, README | `EXACT_RESULT` |
| A solution replays, is optimal, and is the same for any cluster. | design, `architecture.md` | `OPTIMAL_SOLUTION` |
| A result never changes, and no partial one is shown. States only ascend. | design, `http-api.md` | `FINAL_RESULT`, `MONOTONIC_STATE` |
| Only a fault repeats work, which is bounded and counted. | design | `SINGLE_EXPANSION`; new: the nodes' search counters without faults |
| One key gives one job, one search and one submission time. | `job-records.md` | `IDEMPOTENCY`; new: concurrent submissions, and `submitted_at` |
| A list is ordered, complete and has no duplicates. | `http-api.md` | `DURABILITY`, `DOCUMENTED_REPLY`; new: the order |
| A job is cancelled or fails only for a stated cause. | `guarantees.md` | `JUSTIFIED_STATE` |
| A minority accepts nothing, and `/healthz` says so. | `guarantees.md`, `monitoring.md` | `MINORITY_REFUSAL` |
| A majority ends every job, also with a slow member or driver. | `guarantees.md`, `architecture.md` | `LIVENESS`; new: the `slow-*` and `stall-*` scenarios |
| No crash, SIGTERM gives status 0, RSS stays within `--memory`, files are removed. | `guarantees.md`, `monitoring.md` | `NO_CRASH`, `MEMORY_LIMIT`, `FILE_REMOVAL` |
| One lost node of 9 repeats at most 10% of a 2-billion job. | a target; no document promises it | The printed figure |

### Findings

No run gave a wrong result or lost a job. [repeated-failures.md](repeated-failures.md) has the later fixes of the open
findings.

| Finding | Seeds | Outcome |
| --- | --- | --- |
| Nodes with `--memory 64MiB` used up to 86 MiB on `parking-slide-2g`, also without a fault. Backtraces from a `malloc` wrapper showed one task loading tens of MiB. A completion task reads all late candidates of its intervals, and a spilling node still looked ahead whenever its use fell below the limit. The first guess, larger filters, was wrong. | 1219, 1220, 1301, 1308 | Fixed in 59af78a. |
| A resubmission that a cut-off node refused with 503 later replaced the record of the complete job, and so its `submitted_at` and its position in lists. | 1203, and a scripted partition | Narrowed in 1c0fc97; `guarantees.md` has the remaining cases. |
| One lost node repeated 12.0% of `sliding-step-2g`. | 1001 | With a3b7e09 and ce06714, under 10% in every run. |
| One lost node repeats 15 to 26% of `parking-slide-2g`. Its widest depth alone has 7.5% of the positions, and the newest whole checkpoint is two or three depths old. | 1002, 1303, 1402, 1502, 1602 | **Missed.** |
| After a handover, each step of the trace waited for the stalled former driver, and the handover itself took 6 rounds of 4 s. | 1104 | Fixed; the same scenario fell from 43 s to 21 s, in single runs. |
| With a kill every 5 s, a spilling job did not end in 300 s. On the loaded machine a depth took about as long as that interval, so few checkpoints completed. It also restarted at depth 0, 2 and 7 times, with one node down at a time: the driver does not ask live but excluded nodes for their shards. | 1404, 1604 | **Open**, and in `guarantees.md`. The command ended with the other seeds. |
| 10 of 23 nodes lose 60% of their outgoing links for good. The job recovers 129 times in 600 s and never advances: the exclusions never cover all ten at once. | simulator, 703558 | After this check: eight failures without progress exclude both ends of each failed link, and the seed ends after 282 s. Six hand-written partial cuts also ended without that change, so the seed is the test. |
| After a run is removed from a frame, a job stays at one depth, with no recovery. That fault is outside the model. The cause is not known; the removed bytes may never return their credit. | simulator, 775906 | **Open.** |
| After a power loss of all nodes, `recoveries` and `positions_expanded` omitted earlier work: 2 recoveries were reported where the logs show 7. | separate machines, 42712 | Documented. The counters are not synced. |

### Changed tests

Every test that changed after af1c36a was compared with its earlier form.

| Test | Change | Verdict |
| --- | --- | --- |
| `RangeOffersTest` | The tolerance grew from 1/20 to 1/16. | Looser without need: it passes with 1/20, which d4d54a4 restores. |
| The simulator's bound on `positions_expanded` | Each recovery counts twice in seeds that remove a run from a frame. | Looser only for a new fault, which is outside the fault model. |
| The simulator's quarantine check | It permits the conflicts that the seed imports, and requires them. | As strict. |
| The simulator's slow-write seeds | 70% of them now have only empty disks. | The same checks; fewer mixed faults in those seeds, and 1,000 seeds instead of 600. |
| `DoesNotCountAnAcknowledgementOfAnEarlierBoot` | It submits without a key. | As strict: it still requires its probe and three holders. |
| `JobServiceTest`, same key and concurrent submissions | No delay; exactly one search. | Stricter. |
| `KeyPropertyTest` | The exact table became a lossy filter, which may pass a key twice. | As strict with the new subtraction test, which checks exactness. |
| `SolutionTraceTest` | An empty answer throws at the next query, and the query is not kept. | As strict for the new interface; the memory bound is new. |
| Forecast, `StragglerDetectorTest`, `HedgeBufferTest`, `PruningTest`, frame version, JSON nesting | They follow new interfaces and constants. | As strict or stricter. |
| Planted bug `no_frame_sequence_check` | It has another mutation, because hedging replaced that line. | Not run in this check. |

### Mistakes of the check

- The new checks of `submitted_at` first permitted a change only for overlapping submissions, and required
  the order of all jobs in a list. Both now except the cases that `guarantees.md` documents. The history of the
  original fault is still rejected.
- Seeds 1214 and 1216 aimed at the commit of a job of about one second. They missed that moment, injected no fault
  and report `LIVENESS`. Those scenarios need a 2-billion workload.
- Some short `slow-*` runs on 9 nodes had no retirement or handover, so they show only exactness.

### Runs on the final code

37 runs and 60,807 requests, on 04f6ea6. The defaults are 9 nodes, 1 thread and `sliding-step-2g`. Three runs
at a time shared 24 cores with other work. The simulator ran seeds 700,001 to 780,000, with the two
failures above.

| Commit | Scenario | Seed | Load | Time | Recoveries | Expanded again | Peak RSS | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 04f6ea6 | `lose-worker --threads 2` | 1601 | 68 | 50.9 s | 1 | 9.7% | 116 MiB | 2,778 | 0 |
| 04f6ea6 | `lose-worker --threads 2 --workload parking-slide-2g` | 1602 | 65 | 65.5 s | 1 | 20.1% | 204 MiB | 3,360 | 0 |
| 04f6ea6 | `random --workload generated --rounds 2 --fault-seconds 3 --clients 8 --delay 0.04 --medium 1 --memory 64` | 1603 | 434 |  | 21 jobs |  | 48 MiB | 3,915 | 0 |
| 04f6ea6 | `kill-periodically --workload parking-slide-2g --memory 64` | 1604 | 434 |  |  |  | 57 MiB | 11,100 | `LIVENESS` |
| 04f6ea6 | `damage-spill --memory 64 --workload sliding-piece-2g` | 1605 | 69 | 99.3 s | 4 | 24.2% | 49 MiB | 6,268 | 0 |
| 04f6ea6 | `damage-trace --workload parking-slide-2g --memory 128` | 1606 | 66 | 42.2 s | 1 | 2.3% | 72 MiB | 2,457 | 0 |
| 04f6ea6 | `kill-lookahead --workload generated` | 1607 | 64 | 4.8 s | 3 | 115.1% | 62 MiB | 387 | 0 |
| 04f6ea6 | `kill-lookahead --workload sliding-piece-150m` | 1608 | 48 | 4.2 s | 3 | 96.2% | 39 MiB | 365 | 0 |
| 04f6ea6 | `kill-lookahead --workload sliding-step-100m` | 1609 | 46 | 2.1 s | 3 | 47.5% | 32 MiB | 200 | 0 |
| 04f6ea6 | `kill-recovery --workload generated` | 1610 | 44 | 5.7 s | 4 | 42.3% | 78 MiB | 411 | 0 |
| 04f6ea6 | `kill-trace --workload sliding-skewed` | 1611 | 41 | 1.8 s | 1 | 7.5% | 35 MiB | 178 | 0 |
| 04f6ea6 | `layout-change --workload untuned-sliding-wide-key` | 1612 | 39 | 4.0 s | 1 | 0.3% | 33 MiB | 315 | 0 |
| 04f6ea6 | `pause-coordinator --workload untuned-sliding-wide-key` | 1613 | 36 | 8.8 s | 1 | 7.0% | 32 MiB | 321 | 0 |
| 04f6ea6 | `cut-one-way --workload untuned-parking-9x9` | 1614 | 33 | 7.7 s | 1 | 30.6% | 43 MiB | 293 | 0 |
| 04f6ea6 | `cut-briefly --workload untuned-sliding-wide-key` | 1615 | 29 | 4.8 s | 0 | 0.0% | 34 MiB | 344 | 0 |
| 04f6ea6 | `partition --workload sliding-step-100m` | 1616 | 29 | 8.1 s | 1 | 66.7% | 58 MiB | 209 | 0 |
| 04f6ea6 | `kill-all --workload sliding-piece-150m` | 1617 | 27 | 3.8 s | 1 | 2.6% | 34 MiB | 278 | 0 |
| 04f6ea6 | `slow-worker --workload sliding-skewed` | 1618 | 26 | 3.4 s | 0 | 0.0% | 37 MiB | 270 | 0 |
| 04f6ea6 | `slow-driver --workload sliding-skewed` | 1619 | 26 | 4.9 s | 0 | 0.0% | 36 MiB | 288 | 0 |
| 04f6ea6 | `stall-driver --workload parking-slide-70m` | 1620 | 26 | 11.1 s | 1 | 7.2% | 37 MiB | 226 | 0 |
| 04f6ea6 | `slow-driver-link --workload sliding-skewed` | 1621 | 24 | 18.0 s | 1 | 11.6% | 38 MiB | 541 | 0 |
| 04f6ea6 | `lose-driver --threads 2` | 1622 | 24 | 14.4 s | 1 | 6.6% | 113 MiB | 1,023 | 0 |
| 04f6ea6 | `lose-driver --threads 2 --workload parking-slide-2g` | 1623 | 26 | 19.7 s | 1 | 18.4% | 209 MiB | 1,286 | 0 |
| 04f6ea6 | `coordinator-during-commit` | 1624 | 29 | 20.8 s | 0 | 0.0% | 84 MiB | 1,200 | 0 |
| 04f6ea6 | `coordinator-before-commit` | 1625 | 30 | 20.9 s | 1 | 1.9% | 88 MiB | 1,591 | 0 |
| 04f6ea6 | `driver-during-commit` | 1626 | 31 | 19.8 s | 0 | 0.0% | 82 MiB | 1,074 | 0 |
| 04f6ea6 | `lose-minority --workload sliding-piece-150m` | 1627 | 31 | 9.8 s | 1 | 52.8% | 45 MiB | 651 | 0 |
| 04f6ea6 | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1628 | 434 | 149.5 s | 0 | 0.0% | 55 MiB | 8,047 | 0 |
| 04f6ea6 | `fail-writes --memory 64` | 1629 | 30 | 24.8 s | 3 | 2.4% | 38 MiB | 1,749 | 0 |
| 04f6ea6 | `random --nodes 3 --workload parking-slide-70m --memory 64 --rounds 2 --fault-seconds 3 --clients 8 --delay 0.04 --medium 0` | 1630 | 30 |  | 8 jobs |  | 46 MiB | 4,386 | 0 |
| 04f6ea6 | `rolling-restart --workload untuned-sliding-wide-key` | 1631 | 29 | 9.1 s | 7 | 70.9% | 38 MiB | 658 | 0 |
| 04f6ea6 | `minority-after-commit --workload sliding-step-100m` | 1632 | 28 | 6.3 s | 0 | 0.0% | 33 MiB | 266 | 0 |
| 04f6ea6 | `cut-link --workload sliding-step-100m` | 1633 | 32 | 6.3 s | 0 | 0.0% | 31 MiB | 321 | 0 |
| 04f6ea6 | `pause-driver --workload sliding-piece-150m` | 1634 | 32 | 12.5 s | 1 | 15.0% | 40 MiB | 402 | 0 |
| 04f6ea6 | `stall-worker --workload sliding-step-100m` | 1635 | 35 | 6.2 s | 1 | 7.7% | 31 MiB | 262 | 0 |
| 04f6ea6 | `slow-worker-link --workload sliding-skewed` | 1636 | 38 | 19.3 s | 1 | 64.9% | 39 MiB | 812 | 0 |
| 04f6ea6 | `driver-before-commit` | 1637 | 40 | 36.8 s | 1 | 6.0% | 90 MiB | 2,575 | 0 |

### Earlier runs

| Commit | Scenario | Seed | Load | Time | Recoveries | Expanded again | Peak RSS | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f5d6da2 | `lose-worker --threads 2` | 1001 | 25 | 8.4 s | 1 | 12.0% | 123 MiB | 694 | 0 |
| f5d6da2 | `lose-worker --threads 2 --workload parking-slide-2g` | 1002 | 21 | 10.0 s | 1 | 16.3% | 244 MiB | 819 | 0 |
| f5d6da2 | `random --workload untuned-sliding-many-classes --rounds 2 --fault-seconds 3 --clients 8 --delay 0.05 --medium 1 --memory 96` | 1003 | 16 |  | 17 jobs |  | 48 MiB | 4,947 | 0 |
| f5d6da2 | `lose-driver --threads 2` | 1004 | 19 | 29.2 s | 1 | 9.2% | 138 MiB | 1,712 | 0 |
| f5d6da2 | `lose-driver --threads 2 --workload parking-slide-2g` | 1005 | 31 | 23.4 s | 1 | 15.1% | 208 MiB | 1,477 | 0 |
| f5d6da2 | `damage-spill --memory 64 --workload sliding-piece-2g` | 1006 | 37 | 38.3 s | 3 | 16.5% | 43 MiB | 2,727 | 0 |
| f5d6da2 | `pause-coordinator --workload untuned-sliding-wide-key` | 1007 | 322 | 12.1 s | 1 | 6.7% | 36 MiB | 534 | 0 |
| f5d6da2 | `cut-one-way --workload untuned-parking-9x9` | 1008 | 232 | 6.0 s | 1 | 18.8% | 41 MiB | 233 | 0 |
| f5d6da2 | `kill-trace --workload sliding-skewed` | 1009 | 198 | 1.9 s | 1 | 19.0% | 35 MiB | 164 | 0 |
| f5d6da2 | `damage-trace --workload parking-slide-70m --memory 64` | 1010 | 171 | 3.0 s | 5 | 115.1% | 28 MiB | 270 | 0 |
| f5d6da2 | `layout-change --workload sliding-piece-150m` | 1011 | 159 | 2.7 s | 1 | 0.7% | 31 MiB | 206 | 0 |
| f5d6da2 | `no-fault --workload sliding-piece-150m` | 1012 | 139 | 8.2 s | 0 | 0.0% | 36 MiB | 459 | 0 |
| f5d6da2 | `cut-link --workload sliding-step-100m` | 1013 | 113 | 5.3 s | 0 | 0.0% | 31 MiB | 329 | 0 |
| 3c2f84c | `no-fault --nodes 5 --workload sliding-slide-30m` | 1101 | 184 | 1.3 s | 0 | 0.0% | 27 MiB | 112 | 0 |
| 3c2f84c | `slow-worker --nodes 5 --workload parking-slide-70m` | 1102 | 184 | 4.9 s | 0 | 0.0% | 45 MiB | 302 | 0 |
| 3c2f84c | `slow-driver --nodes 5 --workload parking-slide-70m` | 1103 | 184 | 7.0 s | 1 | 7.3% | 48 MiB | 306 | 0 |
| 3c2f84c | `stall-driver --nodes 5 --workload parking-slide-70m` | 1104 | 159 | 43.4 s | 1 | 7.1% | 47 MiB | 300 | 0 |
| 3c2f84c | `cut-briefly --nodes 5 --workload sliding-step-100m` | 1105 | 149 | 2.0 s | 0 | 0.0% | 35 MiB | 128 | 0 |
| 3c2f84c | `kill-lookahead --nodes 5 --workload sliding-step-100m` | 1106 | 131 | 7.8 s | 3 | 23.0% | 44 MiB | 520 | 0 |
| 3c2f84c | `kill-lookahead --nodes 5 --workload sliding-piece-150m` | 1107 | 113 | 15.5 s | 3 | 41.9% | 49 MiB | 994 | 0 |
| 3c2f84c | `kill-recovery --nodes 5 --workload sliding-step-100m` | 1108 | 96 | 7.6 s | 2 | 34.7% | 41 MiB | 466 | 0 |
| 3c2f84c | `stall-worker --workload sliding-step-100m` | 1109 | 91 | 6.0 s | 1 | 13.5% | 31 MiB | 240 | 0 |
| 3c2f84c | `slow-worker-link --workload sliding-skewed` | 1110 | 89 | 17.6 s | 0 | 0.0% | 37 MiB | 698 | 0 |
| 3c2f84c | `slow-driver-link --workload sliding-skewed` | 1111 | 83 | 18.3 s | 1 | 9.4% | 34 MiB | 497 | 0 |
| 3c2f84c | `kill-recovery --workload sliding-piece-150m` | 1112 | 64 | 3.8 s | 3 | 38.7% | 40 MiB | 289 | 0 |
| e08792f | `kill-lookahead --workload generated` | 1201 | 20 | 4.9 s | 3 | 75.0% | 59 MiB | 427 | 0 |
| e08792f | `kill-recovery --workload generated` | 1202 | 20 | 11.0 s | 3 | 48.3% | 90 MiB | 767 | 0 |
| e08792f | `random --workload generated --rounds 2 --fault-seconds 3 --clients 8 --delay 0.04 --medium 1 --memory 64` | 1203 | 27 |  | 22 jobs |  | 42 MiB | 4,677 | `DOCUMENTED_REPLY` |
| e08792f | `kill-trace --workload generated` | 1204 | 34 | 0.7 s | 1 | 1.2% | 29 MiB | 85 | 0 |
| e08792f | `kill-lookahead --workload untuned-parking-9x9` | 1205 | 30 | 4.5 s | 2 | 37.9% | 46 MiB | 368 | 0 |
| e08792f | `kill-lookahead --workload untuned-sliding-wide-key` | 1206 | 34 | 9.7 s | 3 | 10.9% | 38 MiB | 734 | 0 |
| e08792f | `cut-briefly --workload sliding-piece-2g --memory 64` | 1207 | 41 | 68.1 s | 1 | 11.0% | 57 MiB | 3,298 | 0 |
| e08792f | `random --nodes 3 --workload parking-slide-70m --memory 64 --rounds 3 --fault-seconds 3 --clients 8 --delay 0.04 --medium 0` | 1208 | 45 |  | 20 jobs |  | 49 MiB | 6,236 | 0 |
| e08792f | `fail-writes --memory 64` | 1209 | 45 | 34.0 s | 5 | 4.9% | 56 MiB | 1,889 | 0 |
| e08792f | `kill-all --workload sliding-piece-150m` | 1210 | 45 | 4.4 s | 1 | 2.6% | 39 MiB | 280 | 0 |
| e08792f | `partition --workload sliding-step-100m` | 1211 | 43 | 9.3 s | 1 | 67.2% | 56 MiB | 274 | 0 |
| e08792f | `rolling-restart --workload untuned-sliding-wide-key` | 1212 | 41 | 8.1 s | 6 | 25.4% | 37 MiB | 607 | 0 |
| e08792f | `driver-during-commit --workload sliding-step-100m` | 1213 | 39 | 1.2 s | 0 | 0.0% | 29 MiB | 97 | 0 |
| e08792f | `coordinator-during-commit --workload sliding-step-100m` | 1214 | 39 |  |  |  | 25 MiB | 72 | `LIVENESS` |
| e08792f | `driver-before-commit --workload sliding-step-100m` | 1215 | 38 | 1.2 s | 1 | 15.3% | 29 MiB | 142 | 0 |
| e08792f | `coordinator-before-commit --workload sliding-step-100m` | 1216 | 35 |  |  |  | 31 MiB | 178 | `LIVENESS` |
| e08792f | `minority-after-commit --workload sliding-step-100m` | 1217 | 35 | 1.7 s | 0 | 0.0% | 30 MiB | 119 | 0 |
| e08792f | `pause-driver --workload sliding-piece-150m` | 1218 | 36 | 6.9 s | 1 | 12.9% | 34 MiB | 157 | 0 |
| e08792f | `kill-periodically --workload parking-slide-2g --memory 64` | 1219 | 30 | 37.7 s | 6 | 94.4% | 66 MiB | 2,380 | `MEMORY_LIMIT` |
| e08792f | `damage-trace --workload parking-slide-2g --memory 64 --nodes 4` | 1220 | 17 | 45.2 s | 9 | 3.4% | 71 MiB | 3,127 | `MEMORY_LIMIT` |
| 1441c97 | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1301 | 14 | 49.1 s | 0 | 0.0% | 86 MiB | 3,339 | `MEMORY_LIMIT` |
| 1441c97 | `lose-worker --threads 2` | 1302 | 14 | 10.0 s | 1 | 7.6% | 117 MiB | 781 | 0 |
| 1441c97 | `lose-worker --threads 2 --workload parking-slide-2g` | 1303 | 16 | 10.8 s | 1 | 26.3% | 228 MiB | 823 | 0 |
| 1441c97 | `damage-trace --workload parking-slide-2g --memory 64 --nodes 4` | 1304 | 17 | 53.2 s | 6 | 2.0% | 52 MiB | 3,487 | 0 |
| 1441c97 | `lose-driver --threads 2` | 1305 | 19 | 14.5 s | 1 | 9.4% | 127 MiB | 1,016 | 0 |
| 1441c97 | `lose-driver --threads 2 --workload parking-slide-2g` | 1306 | 26 | 16.9 s | 1 | 17.2% | 218 MiB | 1,210 | 0 |
| 1441c97 | `stall-driver --nodes 5 --workload parking-slide-70m` | 1307 | 29 | 21.2 s | 1 | 9.0% | 49 MiB | 319 | 0 |
| 1441c97 | `kill-periodically --workload parking-slide-2g --memory 64` | 1308 | 28 | 66.4 s | 11 | 116.2% | 81 MiB | 3,846 | `MEMORY_LIMIT` |
| f5d6da2 | `no-fault --workload parking-slide-2g --memory 64 --nodes 4 --clients 0` | 1321 | 26 | 50.6 s | 0 | 0.0% | 42 MiB | 769 | 0 |
| 1441c97 | `no-fault --workload parking-slide-2g --memory 128 --nodes 4 --clients 0` | 1322 | 26 | 36.7 s | 0 | 0.0% | 98 MiB | 554 | 0 |
| 1441c97 | `no-fault --workload parking-slide-2g --memory 64 --nodes 4 --clients 0` | 1323 | 26 | 49.5 s | 0 | 0.0% | 54 MiB | 751 | 0 |
| f5d6da2 | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1331 | 30 | 77.1 s | 0 | 0.0% | 48 MiB | 4,563 | 0 |
| 3c2f84c | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1332 | 30 | 79.7 s | 0 | 0.0% | 52 MiB | 4,842 | 0 |
| 1441c97 | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1333 | 30 | 73.9 s | 0 | 0.0% | 66 MiB | 4,368 | `MEMORY_LIMIT` |
| 1441c97 | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1334 | 30 | 71.0 s | 0 | 0.0% | 59 MiB | 4,245 | 0 |
| 1441c97 | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1341 | 22 | 45.8 s | 0 | 0.0% | 74 MiB | 2,982 | `MEMORY_LIMIT` |
| 1441c97 | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1342 | 22 | 47.6 s | 0 | 0.0% | 74 MiB | 3,213 | `MEMORY_LIMIT` |
| 1441c97 | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1343 | 22 | 47.8 s | 0 | 0.0% | 75 MiB | 3,255 | `MEMORY_LIMIT` |
| 36e919c with the first fix | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1351 | 11 | 53.3 s | 0 | 0.0% | 49 MiB | 3,381 | 0 |
| 36e919c with the first fix | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1352 | 11 | 54.3 s | 0 | 0.0% | 50 MiB | 3,456 | 0 |
| 36e919c with the first fix | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1353 | 11 | 52.1 s | 0 | 0.0% | 54 MiB | 3,313 | 0 |
| 36e919c with the first fix | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1354 | 11 | 52.3 s | 0 | 0.0% | 50 MiB | 3,354 | 0 |
| bd1836b | `lose-worker --threads 2` | 1401 | 0 | 39.6 s | 1 | 7.5% | 113 MiB | 2,366 | 0 |
| bd1836b | `lose-worker --threads 2 --workload parking-slide-2g` | 1402 | 0 | 39.1 s | 1 | 26.0% | 222 MiB | 2,336 | 0 |
| bd1836b | `random --workload generated --rounds 2 --fault-seconds 3 --clients 8 --delay 0.04 --medium 1 --memory 64` | 1403 | 0 |  | 13 jobs |  | 56 MiB | 3,758 | 0 |
| bd1836b | `kill-periodically --workload parking-slide-2g --memory 64` | 1404 | 31 |  |  |  | 67 MiB | 11,425 | `LIVENESS`, `MEMORY_LIMIT` |
| bd1836b | `damage-spill --memory 64 --workload sliding-piece-2g` | 1405 | 31 | 75.8 s | 3 | 16.4% | 52 MiB | 4,719 | 0 |
| bd1836b | `damage-trace --workload parking-slide-2g --memory 128` | 1406 | 44 | 54.3 s | 3 | 2.3% | 82 MiB | 2,809 | 0 |
| bd1836b | `kill-lookahead --workload generated` | 1407 | 52 | 19.2 s | 3 | 105.8% | 79 MiB | 1,257 | 0 |
| bd1836b | `kill-lookahead --workload sliding-piece-150m` | 1408 | 54 | 17.5 s | 3 | 46.6% | 38 MiB | 1,018 | 0 |
| bd1836b | `kill-lookahead --workload sliding-step-100m` | 1409 | 60 | 8.3 s | 1 | 7.3% | 36 MiB | 441 | 0 |
| bd1836b | `kill-recovery --workload generated` | 1410 | 62 | 16.1 s | 3 | 44.1% | 90 MiB | 909 | 0 |
| bd1836b | `kill-trace --workload sliding-skewed` | 1411 | 42 | 4.4 s | 1 | 12.7% | 34 MiB | 327 | 0 |
| bd1836b | `layout-change --workload untuned-sliding-wide-key` | 1412 | 40 | 14.3 s | 1 | 0.2% | 37 MiB | 829 | 0 |
| bd1836b | `pause-coordinator --workload untuned-sliding-wide-key` | 1413 | 45 | 10.3 s | 1 | 7.0% | 33 MiB | 365 | 0 |
| bd1836b | `cut-one-way --workload untuned-parking-9x9` | 1414 | 42 | 6.1 s | 1 | 23.6% | 41 MiB | 215 | 0 |
| bd1836b | `cut-briefly --workload untuned-sliding-wide-key` | 1415 | 39 | 4.2 s | 0 | 0.0% | 32 MiB | 305 | 0 |
| bd1836b | `partition --workload sliding-step-100m` | 1416 | 37 | 7.5 s | 1 | 67.1% | 58 MiB | 222 | 0 |
| bd1836b | `kill-all --workload sliding-piece-150m` | 1417 | 35 | 3.5 s | 1 | 13.1% | 35 MiB | 262 | 0 |
| bd1836b | `slow-worker --workload sliding-skewed` | 1418 | 30 | 3.1 s | 0 | 0.0% | 35 MiB | 245 | 0 |
| bd1836b | `slow-driver --workload sliding-skewed` | 1419 | 30 | 4.3 s | 0 | 0.0% | 36 MiB | 270 | 0 |
| bd1836b | `stall-driver --workload parking-slide-70m` | 1420 | 28 | 9.6 s | 1 | 14.6% | 38 MiB | 254 | 0 |
| bd1836b | `slow-driver-link --workload sliding-skewed` | 1421 | 28 | 16.1 s | 0 | 0.0% | 39 MiB | 480 | 0 |
| bd1836b | `lose-driver --threads 2` | 1422 | 23 | 13.1 s | 1 | 9.5% | 119 MiB | 909 | 0 |
| bd1836b | `lose-driver --threads 2 --workload parking-slide-2g` | 1423 | 23 | 35.3 s | 1 | 25.6% | 225 MiB | 2,137 | 0 |
| bd1836b | `coordinator-during-commit` | 1424 | 30 | 46.5 s | 0 | 0.0% | 90 MiB | 2,039 | 0 |
| bd1836b | `coordinator-before-commit` | 1425 | 36 | 46.8 s | 1 | 6.0% | 92 MiB | 3,240 | 0 |
| bd1836b | `driver-during-commit` | 1426 | 40 | 40.4 s | 0 | 0.0% | 87 MiB | 1,971 | 0 |
| bd1836b | `lose-minority --workload sliding-piece-150m` | 1427 | 46 | 9.8 s | 1 | 52.1% | 43 MiB | 631 | 0 |
| bd1836b | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1428 | 44 | 67.6 s | 0 | 0.0% | 55 MiB | 4,210 | 0 |
| bd1836b | `fail-writes --memory 64` | 1429 | 44 | 41.0 s | 5 | 3.5% | 55 MiB | 2,614 | 0 |
| bd1836b | `random --nodes 3 --workload parking-slide-70m --memory 64 --rounds 2 --fault-seconds 3 --clients 8 --delay 0.04 --medium 0` | 1430 | 44 |  | 12 jobs |  | 48 MiB | 4,315 | 0 |
| bd1836b | `rolling-restart --workload untuned-sliding-wide-key` | 1431 | 43 | 13.6 s | 9 | 107.8% | 40 MiB | 904 | 0 |
| bd1836b | `minority-after-commit --workload sliding-step-100m` | 1432 | 42 | 2.0 s | 0 | 0.0% | 31 MiB | 135 | 0 |
| bd1836b | `cut-link --workload sliding-step-100m` | 1433 | 40 | 1.4 s | 0 | 0.0% | 31 MiB | 151 | 0 |
| bd1836b | `pause-driver --workload sliding-piece-150m` | 1434 | 38 | 7.9 s | 1 | 10.3% | 34 MiB | 233 | 0 |
| bd1836b | `stall-worker --workload sliding-step-100m` | 1435 | 38 | 4.3 s | 1 | 12.3% | 33 MiB | 205 | 0 |
| bd1836b | `slow-worker-link --workload sliding-skewed` | 1436 | 38 | 12.4 s | 1 | 37.6% | 38 MiB | 576 | 0 |
| bd1836b | `driver-before-commit` | 1437 | 35 | 53.3 s | 1 | 1.9% | 92 MiB | 3,157 | 0 |
| bd1836b | `lose-worker` | 1438 | 35 | 59.8 s | 1 | 7.6% | 94 MiB | 3,337 | 0 |
| 79614ac | `lose-worker --threads 2` | 1501 | 39 | 33.4 s | 1 | 7.8% | 119 MiB | 2,107 | 0 |
| 79614ac | `lose-worker --threads 2 --workload parking-slide-2g` | 1502 | 39 | 32.4 s | 1 | 25.3% | 191 MiB | 2,022 | 0 |
| 79614ac | `random --workload generated --rounds 2 --fault-seconds 3 --clients 8 --delay 0.04 --medium 1 --memory 64` | 1503 | 36 |  | 10 jobs |  | 52 MiB | 3,871 | 0 |
| 79614ac | `kill-periodically --workload parking-slide-2g --memory 64` | 1504 | 36 | 95.5 s | 16 | 78.0% | 52 MiB | 4,763 | 0 |
| 79614ac | `damage-spill --memory 64 --workload sliding-piece-2g` | 1505 | 43 | 51.7 s | 4 | 24.4% | 45 MiB | 3,633 | 0 |
| 79614ac | `damage-trace --workload parking-slide-2g --memory 128` | 1506 | 43 | 34.7 s | 1 | 2.5% | 68 MiB | 2,020 | 0 |
| 79614ac | `kill-lookahead --workload generated` | 1507 | 39 | 4.7 s | 3 | 81.1% | 42 MiB | 361 | 0 |
| 79614ac | `kill-lookahead --workload sliding-piece-150m` | 1508 | 35 | 2.7 s | 3 | 24.2% | 38 MiB | 259 | 0 |
| 79614ac | `kill-lookahead --workload sliding-step-100m` | 1509 | 32 | 1.6 s | 2 | 39.5% | 32 MiB | 181 | 0 |
| 79614ac | `kill-recovery --workload generated` | 1510 | 29 | 20.1 s | 1 | 36.8% | 94 MiB | 1,153 | 0 |
| 79614ac | `kill-trace --workload sliding-skewed` | 1511 | 38 | 2.9 s | 1 | 8.6% | 36 MiB | 235 | 0 |
| 79614ac | `layout-change --workload untuned-sliding-wide-key` | 1512 | 36 | 4.9 s | 1 | 0.2% | 35 MiB | 348 | 0 |
| 79614ac | `pause-coordinator --workload untuned-sliding-wide-key` | 1513 | 36 | 8.9 s | 1 | 3.9% | 32 MiB | 280 | 0 |
| 79614ac | `cut-one-way --workload untuned-parking-9x9` | 1514 | 36 | 6.5 s | 1 | 29.5% | 41 MiB | 235 | 0 |
| 79614ac | `cut-briefly --workload untuned-sliding-wide-key` | 1515 | 35 | 4.7 s | 0 | 0.0% | 32 MiB | 322 | 0 |
| 79614ac | `partition --workload sliding-step-100m` | 1516 | 34 | 8.3 s | 1 | 70.2% | 54 MiB | 261 | 0 |
| 79614ac | `kill-all --workload sliding-piece-150m` | 1517 | 34 | 3.5 s | 1 | 2.7% | 35 MiB | 258 | 0 |
| 79614ac | `slow-worker --workload sliding-skewed` | 1518 | 31 | 2.6 s | 0 | 0.0% | 35 MiB | 212 | 0 |
| 79614ac | `slow-driver --workload sliding-skewed` | 1519 | 29 | 4.1 s | 0 | 0.0% | 34 MiB | 252 | 0 |
| 79614ac | `stall-driver --workload parking-slide-70m` | 1520 | 29 | 12.5 s | 1 | 14.6% | 41 MiB | 270 | 0 |
| 79614ac | `slow-driver-link --workload sliding-skewed` | 1521 | 27 | 3.0 s | 1 | 19.0% | 34 MiB | 108 | 0 |
| 79614ac | `lose-driver --threads 2` | 1522 | 25 | 29.8 s | 1 | 9.3% | 145 MiB | 1,765 | 0 |
| 79614ac | `lose-driver --threads 2 --workload parking-slide-2g` | 1523 | 26 | 28.4 s | 1 | 15.9% | 204 MiB | 1,660 | 0 |
| 79614ac | `coordinator-during-commit` | 1524 | 37 | 86.8 s | 1 | 1.6% | 86 MiB | 1,726 | 0 |
| 79614ac | `coordinator-before-commit` | 1525 | 37 | 90.4 s | 3 | 7.5% | 91 MiB | 3,410 | 0 |
| 79614ac | `driver-during-commit` | 1526 | 37 | 89.7 s | 0 | 0.0% | 104 MiB | 1,884 | 0 |
| 79614ac | `no-fault --workload parking-slide-2g --memory 64 --nodes 4` | 1528 | 36 | 97.3 s | 0 | 0.0% | 52 MiB | 5,498 | 0 |

## The check of release 0.3.0

### Gaps that were closed

The promises are those of release 0.2.0, plus the resumption from checkpoints. 63dc117 added these checks.

| Promise without a check | New check |
| --- | --- |
| A batch entry behaves like a single request, and an export misses no job. | Both are in the load, under all existing checks. |
| An unfinished histogram is no wrong partial answer. | It must be a prefix of the reference's. |
| `hardest_start` is exact and never changes; `force` always searches. | `EXACT_RESULT`, `FINAL_RESULT`, `DOCUMENTED_REPLY`. The documented bound on `positions_expanded` had omitted the second search. |
| The new key encodings and kernels are exact under faults. | Generated tiles, parking lots and large boards, small and large |
| Failures of one node after another do not restart a search. | `RESUMPTION`, from the logs of `kill-periodically` and `rolling-restart` |
| A loss is counted. | `lose-*` and `kill-all*` require their recoveries. |
| Partly cut links and damaged compressed shards are survived. | `cut-many-links`, `damage-shards`, `kill-all-damaged` |
| `submitted_at` is stable. | With up to 32 nodes, only submissions that race before the first reply are exempt, and only in a run with faults. |

### Findings

No run gave a wrong result, lost a job or timed out.

| Finding | Seeds | Outcome |
| --- | --- | --- |
| Pages and batch replies were bounded by count only. With 500 long results and `--memory 64MiB`, one list took 125 MiB, and 8 concurrent batch reads 1,375 MiB. | scripted, after 2101 and 2102 | Fixed in 5293c01. |
| Every concurrent job kept its own scratch memory: 30, 72 and 170 MiB for 1, 4 and 12 jobs with many moves. The load had never had such puzzles. | 2302, 2403, 2501 | Fixed in 95fa6c0: 49 MiB for 12 jobs. |
| Each started job still takes about 0.6 MiB: 59, 78 and 85 MiB for 30, 60 and 150 jobs. One member of a fault run reached 68 MiB of 64; whether that has the same cause is not known. | scripted; 2603 | **Open**, and in `guarantees.md`. |
| A forward clock jump on the driver looked like a stall, and cost a recovery. | simulator on 1e987d4: 2201389 and 2214103, of about 160,000 | Fixed in 1de84e4. |
| Without a fault, a driver measured slow links for 4 s and handed its job over, which is a recovery. All simulated links were equal, and frames had 60 bytes. It also fails on 1e987d4; the cause of the late acknowledgements is not known. No real run without faults had a recovery. | simulator, 2608039 | **Open**, and in `guarantees.md`. |
| One lost node of 9 repeats 7.6 to 13.3% of `sliding-step-2g`; the target is 10%. The final code gave 7.6, 9.9 and 10.0% on a loaded machine, in 14 to 17 s. The same checkpoint schedule gave 9.9 to 13.3% in six runs of 7 to 9 s. `parking-slide-2g`: 19.0 to 20.4%. | 2351 to 2354, 2451 to 2454, 2651 to 2654 | **Missed.** |
| A kill every 5 s no longer starves a spilling job: 33 to 218 s, depending on the machine's load, and never a restart at depth 0. | 2006, 2301, 2401, 2602 | The fault of 0.2.0 is gone. |
| Partly cut links stalled a job for at most 25 s, on 3 to 23 nodes. | 13 runs; the longest is 2324 | As documented. |
| Widening lagged three depths behind a fast-growing frontier. | rehearsal of the separate machines | cf4ca5c widens earlier. |
| A member that ran 1.4% of the time was retired only after 34 s, on a puzzle with few, wide depths. | 2430 | It costs only time. |

The lines removed from tests between d1fbc6a and 57d5a92 were read. They follow renamed constants, new interfaces and the new
exclusion rules; none loosens a bound.

### Mistakes of the check

- The first memory excess (seed 2101) was reported as a fault of the many-move search. Alone, that search takes 58 MiB.
- Most of seed 2101's excess was then attributed to list replies. Those were a fault, but the excess outlived their fix.
  Running the load's small puzzles without any fault or large job found the second cause in a minute.
- `kill-trace` on `untuned-sliding-11x13` (seeds 2336 and 2436) caused no recovery, so the final check uses `parking-slide-2g`.

### Runs on the final code

43 runs and 81,880 requests on 95fa6c0, three at a time on 20 shared cores; the `lose-worker` runs went one at a time. The defaults
are 9 nodes, 1 thread and `sliding-step-2g`; the options of the load are omitted. The simulator ran seeds 2,600,001 to 2,620,000, with the
one failure above. Nearly the same list had run on 5293c01 (seeds 23xx) and 57d5a92 (24xx), with one `MEMORY_LIMIT` run each and no failure
in 20,000 seeds each.

`generate_workload.py` made the new puzzles:

| Puzzle | Family | `--seed` | `--max-positions` | Positions |
| --- | --- | --- | --- | --- |
| `tiles-a`, `tiles-b` | `tiles` | 3101, 3106 | 150 and 300 million | 80 and 240 million |
| `parking-a` | `parking` | 3102 | 100 million | 30 million |
| `board-a`, `board-b`, `board-c` | `large-board` | 3103, 3107, 3109 | 100 million | 28, 30 and 47 million |
| `open-a`, `open-b` | `open-board` | 3104, 3108 | 1.1 and 12 million | 0.5 and 8.6 million |
| `sliding-a` | `sliding` | 3105 | 150 million | 71 million |

| Scenario and workload | Seed | Time | Recoveries | Expanded again | Peak RSS | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `no-fault board-b --memory 64` | 2601 | 84.5 s | 0 | 0.0% | 58 MiB | 15,962 | 0 |
| `kill-periodically parking-slide-2g --memory 64` | 2602 | 66.3 s | 13 | 200.3% | 49 MiB | 4,171 | 0 |
| `random board-b --memory 64` | 2603 |  | 14 jobs |  | 67 MiB | 3,780 | `MEMORY_LIMIT` |
| `random tiles-a --memory 64` | 2604 |  | 19 jobs |  | 44 MiB | 6,388 | 0 |
| `random --nodes 3 parking-a --memory 64` | 2605 |  | 30 jobs |  | 48 MiB | 6,789 | 0 |
| `random open-a --memory 64` | 2606 |  | 3 jobs |  | 45 MiB | 1,246 | 0 |
| `damage-spill --memory 64 sliding-piece-2g` | 2607 | 53.5 s | 3 | 25.0% | 46 MiB | 3,564 | 0 |
| `damage-trace parking-slide-2g --memory 128` | 2608 | 43.0 s | 3 | 2.4% | 70 MiB | 2,602 | 0 |
| `no-fault parking-slide-2g --memory 64` | 2609 | 49.4 s | 0 | 0.0% | 46 MiB | 7,168 | 0 |
| `fail-writes --memory 64` | 2610 | 60.2 s | 3 | 8.2% | 42 MiB | 3,724 | 0 |
| `driver-before-commit` | 2611 | 43.7 s | 1 | 6.0% | 91 MiB | 2,868 | 0 |
| `coordinator-before-commit` | 2612 | 35.5 s | 1 | 6.0% | 96 MiB | 2,586 | 0 |
| `driver-during-commit` | 2613 | 37.4 s | 0 | 0.0% | 87 MiB | 1,683 | 0 |
| `coordinator-during-commit` | 2614 | 30.8 s | 0 | 0.0% | 85 MiB | 1,537 | 0 |
| `minority-after-commit sliding-a` | 2615 | 4.8 s | 0 | 0.0% | 67 MiB | 356 | 0 |
| `lose-driver untuned-sliding-8x11` | 2616 | 10.2 s | 1 | 9.6% | 40 MiB | 794 | 0 |
| `lose-minority untuned-sliding-10x9` | 2617 | 14.3 s | 1 | 52.4% | 58 MiB | 1,144 | 0 |
| `damage-shards untuned-parking-9x9 --memory 64` | 2618 | 12.4 s | 16 | 139.4% | 40 MiB | 914 | 0 |
| `kill-all tiles-b` | 2619 | 8.4 s | 1 | 15.6% | 91 MiB | 669 | 0 |
| `kill-all-damaged sliding-piece-150m` | 2620 | 4.9 s | 2 | 81.7% | 38 MiB | 432 | 0 |
| `partition tiles-a` | 2621 | 7.0 s | 1 | 26.7% | 53 MiB | 164 | 0 |
| `cut-link untuned-sliding-8x11` | 2622 | 4.1 s | 0 | 0.0% | 52 MiB | 470 | 0 |
| `cut-one-way untuned-parking-9x9` | 2623 | 6.5 s | 1 | 22.7% | 39 MiB | 221 | 0 |
| `cut-many-links tiles-b` | 2624 | 20.5 s | 2 | 32.2% | 182 MiB | 422 | 0 |
| `cut-many-links untuned-sliding-8x11 --nodes 15` | 2625 | 15.0 s | 1 | 21.2% | 37 MiB | 514 | 0 |
| `cut-briefly untuned-sliding-wide-key` | 2626 | 4.2 s | 0 | 0.0% | 44 MiB | 335 | 0 |
| `pause-coordinator tiles-b --memory 64` | 2627 | 10.9 s | 1 | 65.3% | 34 MiB | 429 | 0 |
| `pause-driver untuned-sliding-10x9` | 2628 | 10.6 s | 1 | 7.6% | 41 MiB | 434 | 0 |
| `slow-worker tiles-a` | 2629 | 6.7 s | 0 | 0.0% | 50 MiB | 451 | 0 |
| `slow-driver sliding-skewed` | 2630 | 4.7 s | 0 | 0.0% | 36 MiB | 285 | 0 |
| `stall-worker sliding-a` | 2631 | 3.4 s | 1 | 55.6% | 66 MiB | 222 | 0 |
| `stall-driver parking-slide-70m` | 2632 | 11.0 s | 1 | 20.2% | 44 MiB | 336 | 0 |
| `slow-worker-link sliding-skewed` | 2633 | 3.9 s | 1 | 13.2% | 34 MiB | 266 | 0 |
| `slow-driver-link sliding-a` | 2634 | 5.0 s | 1 | 34.0% | 59 MiB | 149 | 0 |
| `kill-lookahead tiles-b` | 2635 | 10.5 s | 3 | 102.8% | 114 MiB | 706 | 0 |
| `kill-recovery untuned-sliding-8x11 --memory 64` | 2636 | 17.1 s | 3 | 31.3% | 37 MiB | 1,239 | 0 |
| `kill-trace parking-slide-2g` | 2637 | 22.1 s | 1 | 1.4% | 181 MiB | 1,442 | 0 |
| `layout-change board-a --memory 64` | 2638 | 4.7 s | 1 | 8.3% | 37 MiB | 355 | 0 |
| `rolling-restart untuned-sliding-wide-key` | 2639 | 4.3 s | 3 | 17.8% | 41 MiB | 423 | 0 |
| `lose-worker --threads 2` | 2651 | 13.6 s | 1 | 7.6% | 124 MiB | 1,044 | 0 |
| `lose-worker --threads 2` | 2652 | 16.0 s | 1 | 9.9% | 134 MiB | 1,121 | 0 |
| `lose-worker --threads 2` | 2653 | 16.8 s | 1 | 10.0% | 114 MiB | 1,329 | 0 |
| `lose-worker --threads 2 parking-slide-2g` | 2654 | 14.1 s | 1 | 19.0% | 205 MiB | 1,146 | 0 |
