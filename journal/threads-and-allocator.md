# Thread priorities and the allocator

All figures are from a 32-core virtual machine with a load average of 30 to 160 from other work, so
page faults and peak memory are more reliable than times.

## Priorities

A one-core node must answer heartbeats and relay data while its compute thread is busy.
`transport_benchmark` sends a message every 2 ms between two event threads that share one core with a
spinning thread. The event threads ask for a 0.3 ms time slice in both cases.

| busy thread | mean round trip, ms | 99th percentile, ms |
| --- | --- | --- |
| normal | 0.22, 0.34, 0.54, 0.72 | 3.4, 3.6, 10.3, 9.0 |
| `SCHED_BATCH`, nice +5 | 0.16, 0.30, 0.18, 0.45 | 0.26, 3.4, 1.4, 9.3 |

The mean improves in each of the four pairs. The tail is noisy, because other programs used the same
core. The three settings were not measured separately. `SCHED_IDLE` and nice 19 were not tried: any
other program on the machine would then starve the search.

A task's round trip through a `ThreadPool` costs 6 to 8 µs on one core, and took 156 µs across cores of
the loaded machine. Workers do not spin, because spinning takes the only core from the event thread.

## Allocator

Runs are strings of 1 to 256 KiB that one thread allocates and another frees. One run each of
`sliding-piece-150m` with `--nodes 2 --threads 4 --memory 128MiB`, the allocators preloaded with their
default settings:

| allocator | page faults | peak resident MiB | user + system CPU, s |
| --- | --- | --- | --- |
| glibc, default | 46,769 | 61 | 17.2 |
| glibc, `mallopt`: mmap from 2 MiB, trim from 8 MiB, 1 MiB top pad | 24,297 | 62 | 17.2 |
| the same with one arena | 21,158 | 55 | 18.2 |
| mimalloc 2.0 | 83,833 | 84 | 16.5 |
| jemalloc 5.3 | 30,921 | 74 | 17.5 |

The expected storm of page faults does not occur at this size, and CPU time differs by no more than
the noise. `mallopt` halves the faults at no cost in memory and adds no dependency, so it is used.

One arena saves a tenth of the memory, also on `sliding-step-2g` with 4 nodes of 2 threads (76 against
85 MiB). That run took 106 s against 54 s, though at another machine load. One lock for 32 threads is
a risk, and both peaks are under the limit, so the arenas stay per thread.

After `parking-slide-70m`, an idle node kept its peak of 49 MiB. Calling `malloc_trim` once the compute
threads have been idle for 2 s brings a peak of 54 MiB down to 31 MiB; a new node has 15 MiB.

## Memory of concurrent jobs

The promise check found up to 81 MiB on nodes with `--memory 64MiB` that ran many small jobs beside a spilling one.

| change | that scenario, MiB | 12 concurrent jobs with many moves: 1 thread, 8 threads |
| --- | --- | --- |
| before | 81 | 169, 154 |
| `malloc_trim` every 50 ms above 75% of the limit | 65 | |
| and one bound on the steppers and compute threads of all jobs | 56 | 49, 59 |

One run each. Wrong guess: I took it for fragmentation alone. Most of it was that every job kept its own scratch memory,
about 13 MiB, while its next task waited in the queue. Destroying a stepper after each step was not built, because a
thin search takes thousands of steps in a row; evicting the least recently used one costs nothing with ample memory.

## Returning free pages

Above 75% of `--memory`, a node returns the allocator's free pages every 50 ms, and evicts as much resident memory as no reservation explains.

## Huge pages for a sole compute thread

Three earlier profiles gained 4 to 7% from `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, which a program cannot set for itself. A node with one compute thread has
only the main arena, so it can advise that heap directly. It does so from `--memory 1GiB` on, and only while it computes and uses under half of its memory:
the kernel would otherwise fill the pages that `malloc_trim` has returned. The heap then grows by 32 MiB, and the memory monitor's timer advises each new part.

Both programs ran at the same time on one core, twice, with `solve --threads 1`:

| | user + system CPU, s | page faults | peak MiB |
| --- | --- | --- | --- |
| `sliding-step-2g` | 26.3 → 25.4, 27.5 → 26.6 | 84,000 → 13,000 | 338 → 340 |
| `sliding-piece-150m` as positions | 11.7 → 11.7, 12.7 → 12.7 | 11,300 → 4,000 | 59 → 60 |

On one-core virtual machines, clearing fresh pages took 7% of the busy time of `stairwell-piece`. Much of that is probably the host's fault on
the first touch, which a huge page in the guest need not avoid. The change was not measured by itself there.

- **Wrong guess: buffers that are freed and faulted in again every round.** With ample memory and 2, 4 and 36 members, the faults were about as many as the pages of the peak, or fewer.
- **Open: a node that spills does fault them in again,** because it returns its free pages every 50 ms. `sliding-step-40g` with one thread and `--memory 1GiB` had 9.8 million faults and
  37 s of system time in 171 s. Returning pages only after a growth of 1/32 of the limit, or after 1 s, cut 3.6 million faults in 122 s to 2.3, and 17 s to 14, for 30 MiB more. It was not kept.
- **The limit holds.** That search peaked at 816 MiB without huge pages, and at 810 with them. After a smaller job, a node fell from 208 to 29 MiB.
- **The allocator** takes 6.6% of a member's CPU time among 36. mimalloc 2.0 takes 4.1%, but adds as much in the kernel, with four times the faults. A larger thread cache leaves 5.2%.

## The tunnel beside a busy thread

A busy core triples a round because the scheduler divides it between sessions (autogroups) first. The tunnel gets half, whatever the priorities
within the node, and then waits for a tick of 4 ms. Two cores, each with a TUN relay that spent 40 µs per packet, exchanged bursts of 20 messages:

| busy thread | mean round trip, ms |
| --- | --: |
| None | 2.7 |
| `SCHED_BATCH`, nice +5, as in the product | 6.4 |
| A slice of 0.1 or 100 ms, `SCHED_IDLE`, nice 19, or other slices of the event thread | 6.0 to 6.7 |
| Its session at nice 3, 5, 10 (`/proc/self/autogroup`) | 5.0, 4.0, 3.1 |

The last setting gained nothing on 499 machines: 17.1 s against 16.7 and 15.5. A round there waits for machines that the hypervisor pauses, and only 18 to 35 ms follow the last report.
It would also affect the other processes of the session, so the priorities stay. Pausing the compute thread by a signal after each write did not shorten the relay's waits.
