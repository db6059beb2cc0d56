# Peer health

## Problem

One of 600 machines lost its power during a search whose depths took 20 s. Four further attempts then ended with "no
answer to a ping" from healthy nodes. A ping was a frame of the search, so it waited behind megabytes of data, and only a
frame in sequence counted as an answer. Copies for a recovery had a fixed timeout of 3 s. The simulator found neither,
because nothing in it took time by its size.

## Reproduction

The simulator got a time per byte for links, disks and the event thread, and stalls of that thread. At commit `d3e7afe`,
which has these and the old engine:

| scenario | result |
| --- | --- |
| 24 nodes, 1.5 ms per byte on the links | The job did not end within two simulated hours. |
| 72 nodes, 3 ms per byte on the disks, frequent checkpoints, one crash | 4 recoveries, then depth 0 |
| The same with 8-byte blocks | 1 recovery, but from depth 51 back to depth 3 |
| 24 nodes whose event threads stall for up to 1 s | No failure |

`tests/simulation/overload_test.cc` applies the first two loads to a few depths around a power loss, which now costs one
recovery. So does a power loss in a depth of two minutes on 1,000 nodes; that test takes 6 minutes.

## Decisions

- **Any byte is a sign of life**, and pings have a stream of their own that overtakes search data.
- **Pings also go through a third node.** A node that fills a hole in the grid opens new links, which can take seconds.
- **The timeout grows with the round and with the wait**, by an eighth of each, because a false suspicion repeats a round.
- **The base stayed at 1.3 s.** The machines stop for up to a second, and the first ping leaves after 0.2 s. On one
  machine, a paused member was found after 1.3 to 1.4 s, and a paused driver was replaced after 1.5 s. A killed process
  is found within 0.1 s.
- Large rounds are planned, and large inputs and tables freed, on a compute thread.

The service replaced the members' pings, the link checker, the join timer and the gatherer's table of suspects. The timeouts
of transfers left with the checkpoints. The coordinator's heartbeats remain, because they also carry the view, as do the
detectors of stragglers and of deadlocks, which judge live nodes.

## Wrong guesses

- A fixed 5 s for a frame's delivery failed the saturated scenario: one frame took longer. The limit now grows with the
  bytes in transit.
- The deadlock detector then ended every attempt, because members that only transfer looked idle.
- A node whose disk hangs answers every ping, so it must detect that itself.
- So does a node that runs for 10 ms in every 710 ms, since the timeout grows with the wait. The straggler detector needs
  three whole rounds, which took 60 to 90 s each: `sliding-step-2g` on 9 local nodes took over 300 s instead of 35. Fewer
  rounds would still cost a whole one, and two more for the handover. The node now leaves when all its ticks have been
  overdue for 5 s, and the job takes 37 to 53 s (four runs on a loaded machine). It first tries to hand its snapshot
  over, which wastes about 6 s.

## Rules of the coordinator

For 30 s after a dead process has answered again, only the heartbeat timeout applies to it. The coordinator steps down when no majority accepts a heartbeat, or when repeated pauses of its own keep it from timing a silent node out.
