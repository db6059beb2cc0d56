# Rented workers

**Problem.** Workers made jobs slower. With one of three replaced every 5 s or 2 s, `sliding-piece-2g` took 1.31 and 2.11 times as long as on the
three nodes alone. When nine vanished at 70% of the positions, 73% of the work was replayed, because each had copied its checkpoints to the next.
