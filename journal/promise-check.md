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

## Findings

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
  expected length, and are identical in every run; they are not compared with the reference's.
- A fault "during" the commit, the trace or a layout change is triggered from outside, and can be some
  milliseconds late. The simulator covers exact interleavings.
- The cost of checkpoints cannot be isolated from outside.

## Runs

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
