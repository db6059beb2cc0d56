# A hardest start was refused beside its own goal

**Found by** a model that tested 0.5.0.

**Symptom and cause.** A design wrote its empty cell as `0`. Its hardest start has `.`, and the goal's `0` was empty only if the start's was.

**Fix.** A goal's `0` is empty whenever the start has no piece `0`. Beside a piece `O` it is still refused, because it can be a typo.

**Test.** `ResolverTest.ReadsAZeroInAGoalAsEmptyBesideAStartWithDots`.
