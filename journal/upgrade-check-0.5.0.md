# Upgrades to 0.5.0, and the reproductions of earlier bugs

A model that wrote none of the code did these checks as an operator. They ran on 4 cores of a 32-core machine whose load was 45 to 110.

## Upgrades with the real programs

Each release's own program ran three nodes, and stored complete, reused, failed and cancelled jobs, with names, tags, idempotency keys,
analyses, hardest starts and client tokens, as far as it has them. A large job was running. Every job, puzzle, image and sorted list was read over HTTP
before the upgrade, and from each node after it. Every key was submitted again.

| release | jobs | upgraded by | fields that changed |
| --- | --: | --- | --- |
| 0.3.0 (2aadf13) | 47 | `cluster restart`; import | The images' layout; the labels of identical pieces in one hardest start |
| 0.4.0 (c981406) | 80 | `cluster restart`, locally and over ssh; import | The same hardest start; four start images |
| 0.4.1 (8bf26e2) | 80 | `cluster restart`, and `down` with `up` over ssh; `neroli node` with a worker, all at once, and in turn during a search of 2 billion positions; nodes with a read-only `cluster.toml`; import | None |

The imports took the old program's backup, the new program's backup of the old cluster, and that of the upgraded cluster. No field was removed,
each key gave its old ID and `submitted_at`, a revoked token stayed revoked, and every unfinished job ended with the expected result.

## Programs that follow the manual of 0.4.1

No option, route or metric is gone. `check --json`, `solve --json`, the CSV columns and `hints` agree on the examples, apart from added fields and warnings.
Its 18 HTTP tests pass once its OpenAPI document allows further fields. Of 16 command-line test files of 0.4.1, 10 pass unchanged. The failures of the others concern the backup's version, the booklet's tiers, imported
solutions, the marker files that `data_dir` replaces, and mock processes and ssh wrappers that assume the old way of signalling.

Four breaks were missing from the changelog, or understated:

| break | evidence |
| --- | --- |
| An earlier client refuses the rewritten `cluster.toml`. | It works with its own earlier copy. |
| An earlier `export` fails once the cluster has a deleted job. | It exits with 2 and writes no file. |
| `--analyze` no longer gives up at 500 million positions. | That of `sliding-skewed` had not ended after 150 s on three threads. |
| More bare grids need `--format grid` or a size. | Of 600 random trays and lots, 76 that 0.4.1 reads are refused, and none is read differently. |

## The reproductions

All 121 scripts ran, up to nine at a time, and 106 passed. The other 15 ran again, mostly alone.

| bug | script | first run | then |
| --- | --- | --- | --- |
| ANS-1 | `repro_mixed_representations` | Set-up missed its depth | Passes |
| ANS-1 | The same with `--outcome wrong_solution` | Likewise | Likewise after 8 exact trials; passes at a load of 21 |
| ANS-3 | `repro_false_unsolvable --second-fault partition` | Likewise | Passes |
| ANS-10 | `downgrade_backup_zero_counts` | No old program yet | Passes |
| HANG-3 | `repeated_failures --period 2 --fault kill` | 3.5% after 114 s | Complete after 72 s and 34 kills |
| HANG-4 | `trace_entry_lost_livelock` | Timeout, without a failed attempt | 25 of 25 trials pass |
| HANG-9, 11, 15, 16, MEM-3 | One each | Timeout, or an unexpected state in the set-up | Pass |
| HANG-10 | `cut_off_driver_fails_max_seconds` | It imports a module that was not kept | Passes with the same steps on another harness |
| REDO-2 | `planned_stop_during_analysis` | The analysis now ends before the signal | Passes on `parking-slide-70m`, without the delay of 1 s |
| LONG-2 | `stop_during_long_replay` | One recovery too many | **A bug; see below** |
| LONG-4 | `repeated_failures --period 2 --fault wipe` | 9% after 120 s | 13% after 170 s, which the script accepts. **It stays a known issue.** |

SAFE-1, LONG-1 and LONG-3 no longer show. No failure was a regression. None was compared with 0.4.1, because each had another explanation.
With the fix below, the 80 scripts without a long search ran again, as did those of planned stops, and passed.

## A handover after a rollback

The first guess was that `stop_during_long_replay` counted the loss of the workers itself. Its control adds no recovery, so that was wrong.

After nine workers are lost at step 112, the search returns to a checkpoint, because that is cheaper than a replay. The abandoned attempt's snapshots
of step 112 remain. A SIGTERM then suspends the new attempt at an earlier step, and the next plan ranked the states by step, so it started from
step 112 again. If the handover had interrupted a step, its state was in another history, and was not even a candidate. The search repeated
one or two depths and counted a recovery, in 4 of 4 runs.

The suspended state of the newest epoch now ranks first. Any restorable state was already a valid start, so only the preference changes.
Three of three runs then add no recovery. They exit with 2, because the replay takes 6 to 8 s and the script needs 60 s; `RecoveryPlanTest` has the case.
