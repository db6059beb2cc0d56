# Checking the promises of release 0.4.0

Someone who had written none of the code recorded client histories under faults, and checked them against
[the guarantees](../docs/guarantees.md). No run gave a wrong answer or lost a job.

## Separate machines

One run of 0b0711c: 9 nodes, 4 workers and a client on one-core machines, with `--memory 1GiB`. `load.py` ran for 235 s
with three large jobs at once. A power loss dropped all unsynced writes. The faults were:

- five power losses of all nodes. After one, 4 of the 5 holders of the newest jobs had empty disks. After the last, 4 nodes stayed down;
- three power losses of 4 nodes, two of them with empty disks, and two of all workers;
- a partition, a one-way partition, a pause, and a disk that hung for 24 s.

The 8,376 requests and 1,224 jobs violated no promise. All 27 complete large jobs equalled release 0.3.0, with their
solutions and hardest starts. The peak RSS was 592 MiB. No weighted search met a fault in this run.

## One machine

About 45 runs of `run_faults.py` covered each representation. Another 330 large jobs ran on nodes with mixed instruction
sets and memory, while up to five chained faults were injected at the engine's probes, and were compared with release
0.3.0. A store and a backup of 0.3.0 with 97 jobs kept every ID and every field of the ended jobs.

| finding | outcome |
| --- | --- |
| After a fallback to positions, the log removed each new snapshot as older than the abandoned search's. No test had a node with less memory than the driver. | The fallback starts a new epoch. |
| A fallback repeated 2 to 3% of the work with `recoveries` 0. | It counts as a recovery. |
| A node ran for over 15 s after SIGTERM, because its handover waited for a replay on a throttled peer. The test waited for that node before it ended the throttling. | The test ends faults on time. A [starved node](peer-health.md#wrong-guesses) leaves. A replay still retires no lesser straggler. |
| A node that restarted on an old disk logged that another process had its ID, and was unready for 13 s. | Open; it costs only time. |
| A search can end with positions after a fault, where it otherwise converts to matrices. | Open; the cause is unknown, and the result is the same. |
