# The fallback to positions went wrong on unequal nodes

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** With a full disk on the one large node, an `auto` job failed with "3 of 3 nodes cannot store". And a node that
could not hold the labels stayed out after the search had fallen back to positions.

**Cause.** A node with less memory than the driver reports a limit of the representation as a storage failure. A small
successor measured itself against the large node although that could not spill, so it never fell back. And nothing
cleared such a failure at the fallback.

**Fix.** Under `auto`, a successor ignores the memory of nodes that have had a storage failure. The search that follows a
fallback clears the members' failures.

**Cost.** A small successor can fall back although the large node's disk works again.

**Tests.** `MemberLimitTest.AutoFallsBackIfTheOnlyLargeNodeCannotSpill` and
`AMemberThatCouldNotHoldThePlanReturnsAfterTheFallback`.
