# The trace of one puzzle crashed every driver in turn

**Found by** a model that submitted puzzles at the documented limits. A `carry` puzzle of 16 carriers with 8 distinct tiles each has a solution of one move,
and its search stayed within `--memory 512MiB`. Its trace did not: the driver ran out of address space, the next driver repeated that, and the majority was gone.
255 distinct tiles under the metric `piece` exceeded 256 MiB in the same way.

**Cause.** Only the depth step gave its move generator a sink. The trace, the solution counter and the hints called `expand_keys` on whole batches and kept
the result, and one position of that puzzle has millions of successors of about 200 bytes. The trace also relied on holding all neighbors of one position.

**Fix.** They generate neighbors through `NeighborScanner`, whose sink has a constant size and checks the stop request. Where the candidates are in memory, as for the
start or a hint, it filters in the sink. Otherwise it returns parts of a bounded size: one that overflows keeps its smallest keys, and the next expands the same
positions again for the keys above those. The trace keeps the smallest predecessor across the parts. The first moves of an analysis count toward its memory and the result's limit.

**Cost.** A position whose neighbors fill n parts is expanded n times per move of the solution. Skipping a count of successors would halve that, but would depend on the generator's order.

**Tests.** `SparseTraceTest` and `NeighborScannerTest`.
