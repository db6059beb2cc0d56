# A few lots held every thread, despite a cancel or `max_seconds`

**Found by** models that submitted lots at the documented limits. After a few submissions, every other job stayed `queued` for hours.

**Cause.** A record of labels stands for any number of positions, and each loop over them had to remember its own stop check and its own limit. Few did.

| query | how it grew | fix |
| --- | --- | --- |
| Goal count | 4^k steps for k alternative goals: hours for a lot of 4 million positions | A combination that satisfies one goal in full leaves the dynamic program, and the others are merged by sorting. That lot takes milliseconds. |
| Depth count | All pairs of placements of two long lanes, times the square of the labels, at every step | The largest column comes last, as vectorized minima. A position found by coordinate ascent usually shows that the record is unfinished, without a count. |
| Hardest start | One map entry per deepest position: over 90 MB for 13 million positions | The largest column comes last and stores nothing. |
| An analysis's goals | Each page listed all 17^7 optimal goals again | The lookup multiplies the columns' counts first, and the job fails beyond 2^25. It also fails beyond 2^40 hashes in one record. |
| A bucket's candidates and goal labels | They were flushed only after the bucket | They are flushed within it, where its size is also checked. |

**Mechanism.** Each task runs in a `StopScope`, so the shared automaton, the layout and the queries see the stop request without a parameter. The intermediate results
of a query take a refusable reservation through `RecordMemory`. A refusal makes `auto` continue with single positions.

**Cost.** None was measurable in the CPU time of ordinary lots, trays and analyses (three alternating runs each, on a busy machine). An analysis beyond the two new limits
took about an hour or more, and now fails. `hardest_start` of two lanes of 20,475 placements with 64 goals takes 9 CPU seconds, and 41 with single positions.

**Tests.** `cli_extremes`, whose seeded test runs seven kinds of extreme puzzles with each option, and bounds the CPU time after a stop and the peak memory.
