# Direct frames beside the grid

**The questions, written before the tests.** They need separate machines, whose network costs processor time.

1. Where does the processor time of `hold-170g` go on 64 × 1, where it takes 122 s and the prototype 79?
2. What do the first depths of `stairwell-piece` cost per position and member there, in time, bytes and memory?
3. How is the work of `stairwell-piece` and of trays beyond one machine's memory spread over bands and depths, and what does the event thread of an 8-core node do?
4. What do fewer pings and acknowledgements, direct frames and the balancer's changes each gain on 64 × 1?
5. Does a search of matrices run on 600 members, as 75 processes on each of 8 machines, and what do the changes gain on 8 × 8?
