# A conversion to matrices delayed a solution from 1 s to over 100 s

**Found by** a model that tested 0.4.0.

**Symptom.** A 3x5 tile puzzle converted three depths before its goal, and then built tables for minutes.

**Cause.** The choice weighed the tables against the whole remaining search, and ignored the solution that the user
awaits.

**Fix.** Until the goal is found, a search converts only if the tables cost less than 2^28 positions, or than four
times its positions so far.

**Cost.** A puzzle with very large tables and a deep goal converts later, when the conversion costs more.

**Tests.** `RepresentationCatalogTest.ConvertsOnlyIfNoMemberOrPendingGoalSuffers`.
