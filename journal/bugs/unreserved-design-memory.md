# An attempt of `generate`, and an analysis, exceeded `--memory`

**Found by** a model that submitted puzzles at the documented limits. One attempt on a ring of 253 distinct tiles took 552 of 256 MiB. The analysis of a lot with long lanes and 112 pairs of cars took 121 of 64.

**Cause.** `LocalSearch` reserved its compressed successors, but the generator decoded all goal positions and each depth into arrays, and kept one key per depth.
The hasher of labels had a table of placements times classes in each thread.

**Fix.** The goals stay in compressed runs, which become the candidates of the second search, and a depth is visited one chunk at a time. The search asks the accountant for
all its runs, for a merge's output and for the decoded chunks, and the generator for its keys. A refusal rejects that design. The hasher adds a placement's cars directly, and has no table.
The two cases take 80 and 30 MiB.

**Cost.** A local search reaches its limit earlier, by up to the size of its unmerged candidates: one test needs 10 MiB instead of 8. The times are unchanged.

**Tests.** `cli_extremes`: `test_generation_with_wide_keys_keeps_the_memory_limit` and `test_analysis_of_many_classes_keeps_the_memory_limit`.
