# Faults on 499 machines

**Question.** No kill, pause or partition has run on separate machines since the rounds, the copies and the checkpoints changed. Hundreds of processes on one machine share their cores and have
no cold links, so they cannot show what a recovery costs there. On 499 one-core machines, with `stairwell-piece`:

1. Does a pause of ten adjacent machines for 45 s, at the widest depth, cost at most 60 s?
2. Does their loss take at most 1.5 times the undisturbed time?
3. Do two jobs that start a minute after a partition has healed have no recovery?

A first run asks only 1 and 2, early enough to fix what it shows.
