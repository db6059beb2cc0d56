# The rest of the slowdown against 0.4.0

## Problem

With the late conversion fixed, `bench/compare` still showed 14 cases at 1.10 to 1.61 times the time of 0.4.0. All
figures below are from a machine that other work overloaded, so the builds ran alternately.

| cases | cause | found by |
| --- | --- | --- |
| `solve` of a small puzzle | 33 syncs in place of 20. Removing the synced files of four nodes took another 25 ms. | `strace -T` |
| Small keyed requests | Three writes in a row (claim, submission, result) in place of two, with two syncs each in place of one | `strace -T` |
| Trays and lots of 3 to 19 s | XXH3 of every record, compiled for SSE2: 10 to 11% of all samples | `perf` |
| The same on three nodes | A checkpoint every second: 1.2 GB copied for `tray-2-2-piece`, whose search sends 0.36 GB | the statistics |
| Lots of 10 to 40 ms | A walk of 2,048 sweeps that chooses the prefix | `perf`, both builds in one recording |

The work on packed matrices replaced XXH3 with CRC32C at the same time, so that is not among the changes here.

## Changes

| change | case | before | after |
| --- | --- | --- | --- |
| A temporary cluster syncs only its position files. | `solve small-huarong-dao-piece` | 70 to 114 ms | 41 to 44 ms |
| | `solve small-gates --nodes 4` | 144 to 171 ms | 68 to 101 ms |
| A write of only claims leaves `jobs.db-meta` alone. | a keyed job | 6 syncs | 5; the time was not measured alone |
| A request with `wait` lets the result share the submission's write. | `small-parking`, 3 nodes | 13.5 ms; 5 syncs, 9 rounds | 10.5 ms; 3 syncs, 7 rounds |
| | `small-huarong-dao-step`, 1 node | 9.6 ms | 9.1 ms |
| Without a failure, checkpoints after the first are 2 s apart. | `parking-slide-2g`, 3 nodes | 2.76 to 3.11 s; 0.35 bytes per position | 2.60 to 2.79 s; 0.24 |
| The walk ends once no row can lose a bit. The choice is the same. | `untuned-parking-12x12` | 12.2 ms | 10.4 ms |

The row of the checkpoints was timed with 4 s, which gives that job the same single checkpoint.

## What failed

- **Sharing the write as on grids, and deleting the rule that a driver first commits the submission.** The guess was that
  claims had made the rule redundant. `SubmissionThatIsCutOffAtItsClaimChangesNoSearchedResult` refuted it: a minority
  stored the result, and its digest later replaced the record that the retry had reported. Now only the submission whose
  time was chosen shares, and any other result has a higher generation. `spec/shared_write.pml` needs both rules.
- **Checkpoints 4 s apart** (d8ad2ba). `tray-2-2-piece` on three nodes gained 3%, but with one lost node it repeated 2.8 and
  25.7% of its positions, against 6.6 and 6.9%. With 2 s, three runs repeated 2.4 to 3.5%; a failure just before a checkpoint costs more.
- **`fdatasync` for `jobs.db-meta`:** 12.1 ms before, and 12.3 ms after.

The new timing also exposed a race of planned stops. A released node could exit right after it had sent its last
acknowledgement, which the reset of the connection then dropped, and the stop counted as a recovery. It now stays for one more
poll. `HandoverInNarrowDepthsCausesNoRecovery` failed without that while checkpoints were 4 s apart.

## What remains

| case | ratio before | now | why |
| --- | --- | --- | --- |
| `small-parking`, HTTP, 3 nodes | 1.61 | 1.26 to 1.38 | 1.5 to 3 ms: one more sync and two more rounds |
| `small-huarong-dao-step`, HTTP | 1.37 | 1.14 to 1.29 | The same sync, and a claim that the search does not overlap |
| `untuned-parking-9x9`, HTTP | 1.12 | 1.20 to 1.24 | Those, and the digests of labels: 7% of the compute threads' samples |
| `parking-slide-2g`, 3 nodes | 1.36 | 1.02 to 1.19 | The digests, and the checkpoint at 1 s, which the guarantees name |

The other ten cases are at 0.79 to 1.07. These options were not built:

| option | why not |
| --- | --- |
| Sync `jobs.db-meta` later. | A log that is damaged after a power loss would again [go unnoticed](bugs/unsynced-store-metadata.md) on a single node. |
| No claim record on a single node. | It saves one sync, but concurrent submissions and imports still need a lock, which would be a second protocol. |
| Start the search during the claim. | The scheduler would hold a job that no node may store yet. |
| Digest each bucket of labels just before it is decoded. | Not measured. It would save a pass over memory. |

## After the changes for long searches

At babc9972, the geometric means over 0.4.0 were 0.87 for time and 0.75 for memory, but 19 of 58 cases exceeded 1.1. The host was disturbed: it withheld a fifth as much
processor time as the run used, and many worst runs were 1.5 times their medians. The worst cases were small jobs over HTTP, at 2.02, 1.49 and 1.48. The comparison needs a quiet host.

## On a quiet host

At fb8602e1, the means were 0.91 and 0.76, and 8 of 58 cases were at 1.10 or more. The suspects then ran 9 or 11 times each, on an idle machine with 32 vCPUs (Zen 3).

**`mini-climb-pro` on two cores took 1.22 to 1.29 times as long, with 4% more CPU time.** It has 1,104 depths of about 3 ms. A trace of the scheduler showed both
workers queued on one core beside an idle one, for 1.3 to 1.4 of its 4 s. The event thread wakes both while it occupies the other core itself, and the kernel
rarely moves one afterwards. Release 0.4.0 woke twice as many threads, which hid that; waking one particular thread per task came later, to save allocator arenas.

| change | case | time over that before |
| --- | --- | --- |
| A worker takes the task of one that has not woken up. Wrong guess: that waking, up to 2.4 ms on a busy host, was the cause. It was kept. | `mini-climb-pro`, two cores | 0.97 to 0.99 |
| With that, the last worker is woken by another worker, when the event thread has usually left its core. | The same | 0.77; 0.96 of 0.4.0 |
| | The same on 4; 32 cores | 0.88; 0.95 |
| | `tray-2-2-piece` and `parking-slide-2g` on 32 cores | 0.99 |
| No exception per entry of a batch reply, no locale in format recognition, no `aligned_alloc` for small key buffers, and no allocation per piece in a goal test; measured together | `small-parking`, HTTP; 2,000 of them | 0.93; 0.99 |
| glibc without fast bins; not kept | The same | 0.97; 1.07 |

A pack of small lots takes 30% more CPU time than in 0.4.0, spread over many functions: the driver verifies each result, a job has more
fields, and each round has more state. A per-thread cache of 256 blocks in glibc saved 3 to 7% of the CPU time, but only an environment variable sets that.

`parking-slide-2g` on three nodes took 1.11 to 1.22 times as long, and 1.10 in a build without checkpoints. The digests of its labels take 4 to 5% of the samples.
