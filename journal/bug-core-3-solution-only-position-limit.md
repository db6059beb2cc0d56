# `solution_only` failed at `max_positions` with labels, but not with positions

**Found by** a model that tested 0.4.0.

**Symptom.** A lot with a goal at depth 2, and under 2,000 positions within that depth, exceeded
`max_positions=1000000`.

**Cause.** Labels counted whole records toward the limit, including depths that such a search never reaches.

**Fix.** With `solution_only`, only counted positions count toward the limit.

**Cost.** Such a job notices its limit some depths later.

**Tests.** `MemberLimitTest.LabelsCountNoDepthBeyondTheSolutionTowardThePositionLimit`.
