# Release 0.5.0 on separate machines

**The questions, written before the tests.** None fits in one machine's memory, and each depends on the network.

1. 8 × 8: does `tiles-3x5-650g` match its published histogram, where does its time go, and what does it predict for the fifteen puzzle?
2. 8 × 8: does `gatehouse-slide` survive a lost machine in 240 s, now that the driver waits for a silent node?
3. 64 × 1: a rehearsal of question 4, with its scripts, its power loss and the burst.
4. 600 × 1: how long do `stairwell-piece`, the same with a power loss, `sliding-step-40g` and a burst of 100 jobs take, and what limits each?
5. The smallest cluster that holds the fifteen puzzle: is its histogram the published one after a machine is destroyed, and how long does it take?
6. After the first run of question 4 had killed a driver: do the fixes hold on as many machines, and is `sliding-step-40g` slower there than with 0.4.1?

The pool offered at most 500 machines, so questions 4 and 6 ran on 500 instead of 600. The machines are virtual, on shared hosts; their speeds differ by
up to 2 times, and their network is a tunnel on their own cores. **Every figure is a single run.** The tests took 590 core-hours.

## Results

| job | machines × cores | target, s | seconds | limit, s | bytes per position | fullest node |
| --- | --- | --: | --: | --: | --: | --: |
| The fifteen puzzle, a machine destroyed at depth 54 of 80, `--memory 14GiB` | 256 × 4 | 1,800; aim 300 | **212** | 28 | 0.15 | 10.6 GiB |
| `tiles-3x5-650g` | 8 × 8 | | **113** | 27 | 0.13 | 14.8 GiB |
| `gatehouse-slide`, a machine destroyed at depth 84 | 8 × 8 | 240 | **218** | 22 | 0.33 | 19.1 GiB |
| `stairwell-piece`, first cluster | 500 × 1 | 180 on 600 | 221 | 14 | 0.92 | 1.1 GiB |
| The same, and a power loss at depth 52 | 500 × 1 | 10% more | 438 | | 1.15 | 3.2 GiB |
| `stairwell-piece`, second cluster (AVX2 only), after the fixes below | 500 × 1 | 180 on 600 | **216** | 14 | 0.93 | 1.1 GiB |
| The same; the power loss hit a retired machine, and a live one was suspected | 500 × 1 | | 240 | | 1.12 | 1.1 GiB |
| The same, and a member's power loss at depth 52 | 499 × 1 | 10% more | **251** | | 1.16 | 1.1 GiB |
| `sliding-step-40g`, first cluster; the last with `--representation positions` | 498 × 1 | | 72, 54, 54 | | 1.4 | |
| The same, second cluster | 500 × 1 | | **25, 32** | | 0.93 | 108 MiB |
| The same with 0.4.1, on those machines | 500 × 1 | | 24, 26 | | 1.1 | 58 MiB |
| 100 trays of 1.2 to 2.5 billion, first and second cluster | 500 × 1 | 20 on 600 | 39, **29** | | | |
| The rehearsal: `sliding-step-40g`; 11 trays | 64 × 1 | 32 | 35; 15 | 2.5 | 0.42 | 247 MiB |
| `orchard-step`, without and with a power loss | 64 × 1 | | 34, 40 | | 0.23 | 316 MiB |

The histograms of tiles equal the published ones, and `gatehouse-slide` has its known totals. All five runs of `stairwell-piece` counted 1,071,806,099,248 positions,
and the results on each cluster were compared whole: 160 depths, 66,574,706,784 goals, 29 moves. The first 21 depths equal the independent ones.
The fifteen puzzle ran at 3d330d0c, the second cluster of 500 at 2feff759, and the others at earlier commits.

**The limit** is 2 ns of one core per position (the roofline of [the kernel](matrix-kernel.md)), plus 5 ns per byte sent. Plain TCP between all of 8 machines
moved 208 to 552 MB/s into each and kept 2 cores busy, which gives the 5 ns. On one-core machines a byte has cost about 30 ns, which would make the 14 s into 64.

## Where the time goes

`bench/profile` made these tables. A member has finished a round when it has sent its output; each time is a sum over the rounds, and *end* is
the wall time. The percentages divide all cores' time up to the 90%. *Network* is the event thread, the kernel and the tunnel, and *steal* is time that the
hypervisor withheld. The tail, from the 90% to the last, is attributed to what that round's last member had most in excess.

### The fifteen puzzle: 212 s, 7.5 times the limit

| depths | billions | members | half, s | 90%, s | last, s | end, s | compute | network | disk | steal | idle: sending | idle: own tasks | idle: others | tail by its cause, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20–39 | 115.7 | 255 | 3.5 | 6.8 | 15.4 | 14.4 | 24% | 11% | 4% | 11% | 1% | 19% | 30% | steal 5.6, idle: sending 1.4, less lookahead 1.4 |
| 40–53 | 5632.2 | 255 | 43.0 | 61.4 | 103.6 | 91.2 | 34% | 18% | 9% | 11% | 7% | 4% | 18% | steal 30.0, more positions 5.4, disk 4.4 |
| replay | 25.6 | 255 | 12.0 | 13.8 | 18.5 | 19.0 | 19% | 12% | 1% | 7% | 0% | 2% | 59% | less lookahead 2.7, steal 1.5, idle: others 0.3 |
| 54–59 | 3728.3 | 255 | 22.9 | 34.2 | 60.6 | 59.5 | 33% | 18% | 10% | 10% | 3% | 4% | 23% | steal 26.4 |
| 60–79 | 959.7 | 255 | 6.0 | 14.5 | 34.7 | 27.1 | 21% | 14% | 1% | 11% | 10% | 5% | 38% | steal 17.9, idle: others 1.3, idle: sending 0.9 |
| all | 10461.4 | 255 | 87.5 | 130.9 | 233.0 | 211.4 | 30% | 17% | 7% | 10% | 5% | 4% | 26% | steal 81.5, more positions 5.4, disk 4.4 |

The tail is 102 s; it overlaps the next rounds, so *last* can exceed *end*. The last machines were slower ones: in depths 45 to 53, five of the six with the most tail lost
15 to 37 of 76 s to steal, against a mean of 7. The sixth had 1.5 times the mean positions. The loss cost 19 s, of which the replay of 31 depths took 7.7.

### `stairwell-piece` on 500 × 1: 216 s

| depths | billions | members | half, s | 90%, s | last, s | end, s | compute | network | disk | steal | idle: sending | idle: own tasks | idle: others | tail by its cause, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20–39 | 77.1 | 500 | 8.6 | 14.0 | 27.9 | 30.0 | 29% | 33% | 6% | 8% | 1% | 2% | 21% | less lookahead 11.1, network 1.9, steal 0.9 |
| 40–53 | 573.2 | 500 | 29.5 | 40.4 | 81.1 | 82.8 | 22% | 42% | 8% | 13% | 0% | 0% | 14% | network 33.0, less lookahead 7.6, steal 0.1 |
| replay | 0.0 | 500 | 0.5 | 0.6 | 12.1 | 12.2 | 0% | 36% | 0% | 8% | 0% | 0% | 55% | less lookahead 11.4, idle: others 0.1 |
| 53–59 | 291.4 | 499 | 16.6 | 26.4 | 57.9 | 58.8 | 18% | 40% | 17% | 13% | 0% | 0% | 12% | network 25.0, less lookahead 6.5 |
| 60–79 | 130.0 | 500 | 5.3 | 8.6 | 22.2 | 23.9 | 22% | 44% | 6% | 11% | 1% | 3% | 14% | less lookahead 9.8, network 2.4, steal 1.2 |
| 80–99 | 0.1 | 500 | 1.4 | 2.1 | 3.6 | 4.0 | 44% | 17% | 0% | 3% | 0% | 8% | 27% | steal 0.6, less lookahead 0.4, network 0.4 |
| all | 1071.8 | 500 | 63.0 | 94.4 | 208.3 | 215.5 | 22% | 39% | 10% | 11% | 0% | 1% | 15% | network 62.9, less lookahead 47.2, steal 3.4 |

The tail is 114 s. Up to the 90%, the cores are busy, and bytes take nearly twice as long as the search. The last members have more traffic, and a member that was last has had no
lookahead. The *replay* row is the retirement of one straggler, whose handover cost about 35 s with its continuation and checkpoint.
With the power loss, the recovery took 10 s (4.6%); two retirements took most of the rest, so the 16% is not the cost of the loss.

### `sliding-step-40g` on 500 × 1: 24 s

| depths | billions | members | half, s | 90%, s | last, s | end, s | compute | network | disk | steal | idle: sending | idle: own tasks | idle: others | tail by its cause, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 38.8 | 500 | 4.1 | 8.4 | 22.3 | 24.3 | 33% | 26% | 2% | 3% | 0% | 9% | 27% | steal 8.7, less lookahead 3.3, idle: others 0.9 |

A depth is 20 ms of work, and waits for whichever machine the hypervisor pauses. So 500 machines are no faster than one with 32 threads.

## What the runs changed

| `tiles-3x5-650g` on 8 × 8, in order | seconds |
| --- | --: |
| The start (166 with `perf` attached) | 144 |
| Send queues of 750 instead of 64 MiB, no trimming of the heap, huge pages | 137 |
| Those queues, and jemalloc with huge pages | 185 |
| Those queues, no trimming, and **frames decoded on compute threads** | 122 |
| The same with the usual trimming | 130 |
| Queues of 512 MiB, and [no reverse crossings](tiles-at-scale.md) | **113** |

The queues and the decoding stayed. The allocator did not change, because 8 s is within the noise; the queues were not measured alone.
**Wrong guess: a saturated event thread.** `top -H` shows the whole process in the main thread's row. By `perf`, that thread was 60% busy before and 25% after.
The limit is then one pair of machines per depth, whose link carries 50 to 100 MB/s while the others wait.

- **A driver ran out of memory.** After three retirements, the power loss made the driver read listings for 15 s, until the kernel killed it at 3.6 GiB. Its
  successor took 25 s and 2.9 GiB. Each interrupted step leaves 116 KB of intervals in the search state, and each of 500 members listed about eight states.
  A listing now has them once, or not at all if the driver knows them. On the second cluster, a recovery after two retirements was planned in 0.5 s. A new driver without them still gets one copy per member.
- **Retirements cost more than they saved.** Among 500 machines, dozens lose a third of their time to steal at any moment, and `sliding-step-40g` had seven handovers.
  The evidence now scales with the width beyond 100. That left one or two per run, but the hosts differed too, so the gain is not isolated.
  The retirements in wide depths of the second cluster all came from the detector within a step, which was scaled afterward. **That last change has not run on separate machines.**
- **Disk work** took 14% of a one-core member's time, and local snapshots made every second round 2 to 3 s longer. Their interval now grows with their cost per thread; the share was then 10%.

## What stands in the way of twice the limit

1. **The tail, half of the time.** Only one step can run ahead, and no other member can repeat a paused member's tasks, because it alone has their input.
2. **Bytes.** At 0.9 per position, `stairwell-piece` sends four times as much as `orchard-step` on 64 machines, and the balancer counts only search time.
3. **Handovers.** The leaving machine, which is the slow one, encodes and sends all its runs while the others wait 11 s, and a checkpoint follows.

The bursts were not profiled on these machines; [the simulator's causes](job-bursts.md) remain.
