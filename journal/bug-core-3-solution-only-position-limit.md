# `solution_only` failed at `max_positions` with labels, but not with positions

**Found by** a model that tested 0.4.0.

**Symptom.** A lot with a goal at depth 2, and under 2,000 positions within that depth, exceeded
`max_positions=1000000`.

**Cause.** Labels counted whole records toward the limit, including depths that such a search never reaches.

**Fix.** With `solution_only` and a limit of at most 2^30, `auto` starts with single positions. The first attempt made
labels count only retired records. The simulator's seed 673 then showed a job that completed beyond its limit.

**Cost.** Such jobs lose the speed of labels. With a greater limit or forced labels, the limit still includes positions
beyond the solution's depth.

**Tests.** `MemberLimitTest.AutoCountsNoDepthBeyondTheSolutionTowardThePositionLimit`.
