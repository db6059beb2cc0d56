# `solution_only` failed at `max_positions` with labels, but not with positions

**Found by** a model that tested 0.4.0.

**Symptom.** A lot with a goal at depth 2, and under 2,000 positions within that depth, exceeded
`max_positions=1000000`.

**Cause.** Labels counted whole records toward the limit, including depths that such a search never reaches.

**Fix.** With `solution_only`, the limit applies to exactly the positions up to the current depth, in every
representation. Labels count their unretired records by depth in each step. Weighted positions omit their later depths,
and no step counts its successors, which single positions did too.

**Failed attempts.** Counting only retired records let the simulator's seed 673 complete beyond its limit. Starting with
single positions up to a limit of 2^30 left greater limits and forced labels wrong, as a second model showed.

**Cost.** With both options, a step of labels is slower, and a job that is about to fail first writes the successors
of one more depth.

**Tests.** `MemberLimitTest.AutoCountsNoDepthBeyondTheSolutionTowardThePositionLimit`. `RepresentationCheckTest` runs
every puzzle with the exact limit and with one less.
