# Release 0.5.0 on separate machines

**The questions, written before the tests.** None fits in one machine's memory, and each depends on the network.

1. 8 × 8: does `tiles-3x5-650g` match its published histogram, where does its time go, and what does it predict for the fifteen puzzle?
2. 8 × 8: does `gatehouse-slide` survive a lost machine in 240 s, now that the driver waits for a silent node?
3. 64 × 1: a rehearsal of question 4, with its scripts, its power loss and the burst.
4. 600 × 1: how long do `stairwell-piece`, the same with a power loss, `sliding-step-40g` and a burst of 100 jobs take, and what limits each?
5. The smallest cluster that holds the fifteen puzzle: is its histogram the published one after a machine is destroyed, and how long does it take?
6. After the first run of question 4 had killed a driver: do the fixes hold on as many machines, and is `sliding-step-40g` slower there than with 0.4.1?
