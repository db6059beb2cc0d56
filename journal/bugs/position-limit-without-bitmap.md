# `max_positions` was not checked within a depth that had filled the memory

**Found by** CI: `cli_limits` failed on a loaded machine.

**Symptom.** An open board of 32 × 32 cells with 255 pieces and `--memory 64MiB` reached `--max-positions 300000` either in 2 s, or after 87 s and 3.6 GB of spilled runs.
Once, the index of those runs exceeded the memory first, and the job failed with that cause. Five of six runs were slow, also with 8d3f729f.

**Cause.** `PositionLimit` requests its bitmap once per round, when the successors first exceed the limit. The runs have filled their memory by then, and the request of 75 KB
could not use the headroom. After a refusal, the round ran to its end.

**Fix.** A bitmap of up to a quarter of the headroom may use it: that is a limit of 8 million positions on the smallest node. Eight of eight runs then took under 2 s.

**Cost.** Requests have that much less headroom during the round. A larger bitmap can still be refused, which delays the same failure.

**Test.** `PositionLimitTest.DetectsSuccessorsWhileOnlyTheHeadroomIsFree`.
