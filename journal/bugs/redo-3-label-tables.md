# A search with labels started again when its tables were full

**Found by** a model that tested 0.4.0.

**Symptom.** A lot of 32 x 4 cells exceeded 65,536 column states. Without a fault, `auto` started again at depth 0 with
single positions, and forced labels failed.

**Cause.** A node numbered all column states of a search in one automaton, with IDs of 16 bits. Its memory had the same
lifetime.

**Fix.** Payloads already define their own IDs, so the automaton is only a cache. At two thirds of its IDs, transitions or
memory, the node replaces it, and each step changes over between two buckets.

**Rejected.** Converting labels to positions: retired records no longer have the positions of the last depths.

**Cost.** Transitions are computed again. That lot now takes 9 to 37 s of CPU by memory, against 46 s with positions, but
the automaton's lock limits its use of threads. A lot that ended between two thirds of a limit and the limit is slower.

**Still open.** One bucket can exceed the last third, as with that lot and `--memory 64MiB`.

**Test.** `LabelSearchTest.ReplacesFullTablesWithoutANewSearch`.
