# `cli_full_disk` read a running job as queued

The tester was a model. The test failed once in five runs of CI, whose output was lost.

**Reproduction.** Nine copies ran at a time, three on each pair of cores, at a load average of 40 to 90. 4 of 27 runs failed, all at the one
read of `state` after `cluster up`.

**Cause.** Only the driver knows that a job runs. A node that gets no progress from it reports `queued`, which
`MONOTONIC_STATE` permits. In a traced run, the job read as `running` before node 0 returned, as `queued` twice, and as `running`
again 0.14 s after the first of those reads. A job can also still be queued right after its submission: 3 of 27 were.

**Fix.** The test waits for `running`, and fails at any state but those two. `cli_resize` had the same read. 36 of 36 runs passed.

**Wrong guesses.** All concerned the free space. The killed node's log had the same 609,792 bytes in 27 runs, so the checkpoint at the
start always needs space. `free_start_space` waits for its removals. Another node's log can take a page between the measurement of the free
space and the write of the filler. That was not seen, but the filler now grows until `ENOSPC`.

## The search for others

These runs shared 6 cores with each other, at a machine load of 30 to 90. None failed.

| tests | runs of each | at a time |
| --- | ---: | ---: |
| Command line, HTTP, installation and Chromium | 1 or 2 | 7 to 9 |
| The 24 of those with the most restarts, signals or resizes | 5 more | 10 |
| Fault scenarios without a `ci_*` label, except `stop-during-stall` | 2 | 2 to 4 |
| `kill-in-turn`, `wipe-in-turn` | 2 | 1 |
| `known_bug_failed_allocation`, whose symptom could vary with the allocation that fails | 36 | 3 |

`cli_ssh` took 552 s of its 900, and now has 1,800. `known_bug_slow_store_load` was always skipped, because `cluster up` refused
its moved directory.

Tests with one fixed seed were the greater risk. After the send queues grew, two had lost their preconditions: the search ended before a hung
disk mattered, and a search had fewer than the 11 compactions that a wipe waited for. With AVX-512 disabled, the simulation's tests had the same outcomes.

## The order of CI

The stages took 625 s (`test`), 863 s (`bugs`), 1,148 s (`asan`), and 1,295 s (`tsan`) followed by 172 s (`aarch64`). `aarch64` now follows `test`.
The longest GoogleTest, of the move generators, took twice as long as any simulation and started after all of them. It now starts first.

With two of the 70 planted bugs, a search never ended. One seed then took 7 minutes to reach its simulated timeout, in a test of 96 seeds, and another
had not ended after 13. `plant_bugs.py` now limits each process to 180 s of CPU time, which does not depend on the load.
