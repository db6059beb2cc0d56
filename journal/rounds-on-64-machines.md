# Rounds on 64 cores of separate machines

**The questions, written before the tests.** Both need separate machines: on one host, processes share idle cores and have no tunnel.

1. `sliding-step-40g` takes 50.6 s on 64 × 1, although members are busy for 22 s. Where does the rest go, and which thresholds or
   priorities shorten it?
2. Does `gatehouse-slide` (392 billion positions) complete on 8 × 8 with one machine destroyed at the widest depth?

A temporary patch logged each member's clocks, CPU times and steal time (time that the hypervisor withheld) at each round's start, report
and end. The machines' network is a tunnel on their own cores, and their speeds differ by up to 2 times. All figures are single runs.

## 64 × 1: the host's load outweighs every threshold

These runs are in order, on one cluster within 12 minutes. All were exact. CPU and steal are seconds of the mean machine.

| variant | seconds | CPU | steal |
| --- | --: | --: | --: |
| **Unchanged** | **36.7** | 20.9 | 2.5 |
| Acknowledgements after 100 ms, hedging after 400 ms, no heap trimming: 15% fewer messages | 36.6 | 20.0 | 2.9 |
| No checkpoints or snapshots, a third of the balancer's plans, a higher `slot_cost` | 39.2 | 20.4 | 3.4 |
| Relays in every round, half the move budget: half the messages, 1.4 times the bytes | 38.3 | 19.8 | 3.3 |
| **The prototype** | **33.0** | 17.4 | 3.2 |
| Huge pages for the heap, no trimming, a higher `slot_cost` | 41.0 | 20.8 | 3.7 |
| A traffic weight of 3, speeds that adapt faster and count up to 200% | 40.5 | 21.0 | 3.6 |
| Four times the penalty for a varying speed, twice that for imbalance, at most two stages | 46.7 | 22.9 | 4.5 |
| **Unchanged** | **45.6** | 22.2 | 4.5 |
| Earlier narrowing, a lookahead in thin depths, more relays, that penalty for a varying speed | 42.7 | 21.9 | 4.1 |
| No pruning, merging or coding; compute threads at nice 0: twice the bytes | 43.0 | 21.3 | 4.7 |
| **The prototype** | **36.7** | 18.1 | 3.9 |

The two unchanged runs give 4.5 s per second of mean steal time. All variants but one lie within 2 s of that line, so **no threshold changed**.
The exception is the one without pruning, 3.5 s below it; one run does not justify twice the bytes and log, and an earlier pair had tied.
At equal steal time the prototype is 6 to 7 s faster, not 20. Its 28 to 31 s and our 50.6 s came from hosts with different loads.

## Where the 36.5 s of the first run go

The *last member* of a round is the one that reports last. Its CPU time includes the kernel and the tunnel.

| depths | seconds | last member: CPU | its steal | late starts and markers | mean member's CPU | prototype's seconds |
| --- | --: | --: | --: | --: | --: | --: |
| To 58: positions | 1.0 | 0.6 | 0.1 | 0.3 | 0.3 | 5.0, with its set-up and connections |
| 59 to 65: conversion | 1.4 | 0.9 | 0.3 | 0.2 | 0.8 | 0.6 |
| 66 to 114 | 8.8 | 4.2 | 2.9 | 1.6 | 4.9 | 6.1 |
| 115 to 164 | 16.7 | 11.7 | 3.0 | 2.0 | 11.9 | 12.0 |
| 165 to 239 | 6.5 | 2.6 | 2.2 | 1.8 | 2.9 | 6.0 |
| From 240: narrowed | 2.2 | 1.1 | 0.1 | 1.0 | 1.1 | 3.4 |
| All | 36.5 | 21.2 | 8.5 | 6.9 | 21.9 | 33.0 |

- **Wrong guess: imbalance.** The last member uses no more CPU than the mean one. It is last because of steal time: 8.5 s, and 15.6 s in the slow
  unchanged run. It has no lookahead, so its whole round is on the critical path.
- **Only half of the CPU time is search.** Steps take 11.4 s, of which about 2.5 are pruning and coding. The event thread takes 3.1, the tunnel and kernel threads
  5.2, routing and moves 0.5, tables and the conversion 0.5, and the rest, mostly the file thread, 1.2.
- **Messages cost more than bytes.** A member sends 11,300 messages and 220 MB. Twice the bytes added 1.5 s of system time. Half the messages saved 1 s,
  despite 40% more bytes. A wide round sends 63 markers per member; the prototype sends 26 messages per depth, and 0.14 instead of 0.36 bytes per position.
- **Small:** start-up 0.3 s, the driver's choice of matrices 0.3, its balancing under 0.1, checkpoints about 0.5 of CPU, two narrowings 0.5.
  The trace of a solution was not isolated; all rounds from depth 240 on take 2.2 s.

## Plan, by estimated gain

The first three estimates replay both unchanged runs' measured times for depths 66 to 234 (31.8 and 39.4 s). The replay ignores dependencies between bands.

| change | gain |
| --- | --- |
| 1. Halve the CPU time outside tasks: large products go directly, and markers and small products through relays, as in the prototype. Acknowledge with the next marker. | 4 to 5 s. Protocol change. |
| 2. A complete second open step, which sends its output at once. Today a lookahead holds it, and waits for all of a band's sources. | At most 3 to 4 s. Protocol change. |
| 3. A third and a fourth open step | At most 2 s more; any number, 3 to 3.5 s |
| 4. Prune only where a link's bytes cost more than the pruning. Repeat the pair of runs first. | 0 to 3 s |
| 5. Let members load tables while the driver chooses the matrices | 0.5 s |

Leaving out the 8 machines with the most steal time loses 0.6 to 1.3 s in the replay. Without any steal time, the replay is 6 to 10 s shorter. Compare variants only
at equal steal time. `hold-170g` was not run again.

## `gatehouse-slide` on 8 × 8

**The first run failed without any fault.** The cores were 70% idle. Two nodes left as starved, and the search replayed 31 depths on five.
I first blamed page faults and heap trimming. A profile of the second run showed the event thread in `create_step_tasks`: the sealed lookahead called it for
each of its tasks, and each call reads the indices of most runs. It now plans all sealed intervals in one call.

| run | seconds until depth 75 (60 billion positions) | event thread's CPU at depth 70, per node |
| --- | --: | --: |
| Unchanged; stopped at depth 76 | 117 | |
| Huge pages and no trimming; stopped at depth 75 | 95 | 1.9 to 5.3 s |
| One plan for all sealed intervals, default allocator | 58 | 1.1 to 2.4 s |

The change was not timed on 64 × 1 or with other designs.

In the third run, a machine was destroyed at depth 85, the widest (15.1 billion positions), after about 115 s. **The job completed in 385 s; the target is 240.** It has the earlier
result: 392,211,492,120 positions, 324 depths, 18,223,110,258 goal positions and 32 moves. It needed one recovery, and expanded 10% of the positions twice.

| fullest node, GiB | before the loss | peak |
| --- | --: | --: |
| Memory, of a limit of 23.6 | 12.5 | 20.3 |
| Disk; at least 4.2 stayed free | 5.1 | 17.9 |

| what limits it | seconds | possible remedy |
| --- | --- | --- |
| Depths 85 to 88 took 14 to 19 s each, instead of 5 to 10. One member had twice the others' step time at a similar modeled work, and the most memory. Most nodes held two or three log files of 3 to 5 GB, and 6.8 GB spilled. | About 70, up to depth 93 | Not diagnosed. Check whether that member spilled, and whether the checkpoint after a recovery can wait. |
| The replay covered 40 depths, from just after the conversion. | 37 | A checkpoint while the depths still grow. |
| The event thread still works for 2 to 7 s per wide depth, and up to 13 after the loss. | Unknown | Profile it again; `malloc` is its largest item. Fewer, larger runs would help. |

**Open.** The starvation check takes a busy event thread for a starved process. It did not fire in the third run, but a larger design can trigger it again.

## `gatehouse-slide` again

**The question, written before the test.** The slow member after the loss did not reproduce on one host. Do the [streamed replay](streamed-replay.md), the earlier checkpoints and the
storage limits bring the run with a destroyed machine from 385 s to 240?

**The first run found another fault, and was stopped.** The hosts withheld more time from two machines than those used. The new [detection of stragglers](leaving-within-a-step.md#stragglers)
retired them at depths 66 and 67, and a third machine at depth 76. The handovers took 8, 9 and 22 s, and five machines then filled 21 GiB of memory and of disk each. Depth 85 began after 177 s instead of 115.
After the loss, it retired a machine without steal time, 2 s after the replay.

| cause | change |
| --- | --- |
| Any net delay retired a member after 0.6 s, although a handover takes about two rounds. | The delays must add up to two rounds. Meanwhile the balancer can end them. |
| The whole wait for the exchange counted as the member's delay. | At most 1 s beyond its own tasks counts. |
| Probably, tasks that wait for a spill have a low share of processor time. Each retirement then causes more spills. | That share and the polls are ignored once a search has spilled. |

**The second question.** Does the run keep its members with these changes?

It did. Depth 85 began after 98 s. The machine was destroyed in depth 86, and **the job took 485 s**, with the earlier totals.

| event | seconds |
| --- | ---: |
| The replay of 32 depths, on seven machines | 21 |
| Depths 86 to 100 | 90; none took over 10 |
| At depth 101, a live machine did not answer a ping. The disks, with about 22 GB each, had no newer checkpoint than that of depth 55, and too few output entries. The search returned there at once, although the machine rejoined it. | About 170 |

Without that rollback, the run would have taken about 310 s. The fullest node had 20.1 GiB of memory and 19 GiB of disk. The slow member of the first measurement did not recur, and I did not find why this one was silent.

The driver now waits for an absent node if over half of the search would otherwise be lost: an eighth of that time, from 2 to 15 s, and not while a node stops. In the simulator, a pause of 3 s beside full disks
then repeats nothing, instead of a replay of 98%. That change has not run on separate machines. The silence timeout still does not grow after a false suspicion.
